package fork

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/fork/forkpb"
	"github.com/swapline/swapline/internal/cluster/memberpb"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

func (s side) encode() ([]byte, error) {
	return proto.Marshal(&forkpb.Side{
		Name: strings.ToValidUTF8(s.Name, "\uFFFD"), Member: s.Member, Since: s.Since, History: s.History.Append(nil), Members: memberpb.FromState(s.Members),
		Former:   &forkpb.Former{Since: s.Former.Since, Through: s.Former.Through, Ids: s.Former.IDs},
		Searched: s.Searched, Working: s.Working, Fellows: s.Fellows, Rivals: s.Rivals,
		LossShown: s.Loss.Shown, LossAccepted: s.Loss.Accepted, LossPast: s.Loss.Past,
	})
}

func (s *side) decode(body []byte) error {
	var m forkpb.Side
	if err := proto.Unmarshal(body, &m); err != nil {
		return err
	}
	history, err := epoch.Decode(m.History)
	*s = side{
		Name: m.Name, Member: m.Member, Since: m.Since, History: history, Members: memberpb.ToState(m.Members),
		Former:   state.Former{Since: m.Former.GetSince(), Through: m.Former.GetThrough(), IDs: m.Former.GetIds()},
		Searched: m.Searched, Working: m.Working, Fellows: m.Fellows, Rivals: m.Rivals,
		Loss: datadir.Loss{Shown: m.LossShown, Accepted: m.LossAccepted, Past: m.LossPast},
	}
	return err
}
