package census

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/census/censuspb"
)

// Encode returns cards as a peer gets them.
func Encode(cards []Card) []byte { return encode(cards, nil) }

func encode(cards, gone []Card) []byte {
	toMessage := func(c Card) *censuspb.Card {
		return &censuspb.Card{
			Id: c.ID, Name: text(c.Name), Zone: text(c.Zone), PeerUrls: each(c.PeerURLs, text), ClientUrls: each(c.ClientURLs, text),
			ReadReplica: c.ReadReplica, Prefixes: each(c.Prefixes, func(p string) []byte { return []byte(p) }), Fit: c.Fit, Watches: int64(c.Watches),
			Started: c.Started, Starting: c.Starting, Stopping: c.Stopping, Reserved: c.Reserved, Region: text(c.Region),
		}
	}
	encoded, _ := proto.Marshal(&censuspb.Cards{Cards: each(cards, toMessage), Gone: each(gone, toMessage)}) // only invalid text could fail
	return encoded
}

// Decode is the inverse of Encode.
func Decode(encoded []byte) ([]Card, error) {
	cards, _, err := decode(encoded)
	return cards, err
}

func decode(encoded []byte) (cards, gone []Card, _ error) {
	var message censuspb.Cards
	if err := proto.Unmarshal(encoded, &message); err != nil {
		return nil, nil, err
	}
	toCard := func(c *censuspb.Card) Card {
		return Card{
			ID: c.Id, Name: c.Name, Zone: c.Zone, PeerURLs: c.PeerUrls, ClientURLs: c.ClientUrls,
			ReadReplica: c.ReadReplica, Prefixes: each(c.Prefixes, func(p []byte) string { return string(p) }), Fit: c.Fit, Watches: int(c.Watches),
			Started: c.Started, Starting: c.Starting, Stopping: c.Stopping, Reserved: c.Reserved, Region: c.Region,
		}
	}
	return each(message.Cards, toCard), each(message.Gone, toCard), nil
}

// text keeps one replica's odd setting from spoiling the message that has all cards.
func text(s string) string { return strings.ToValidUTF8(s, "\uFFFD") }

func each[From, To any](items []From, convert func(From) To) (converted []To) {
	for _, item := range items {
		converted = append(converted, convert(item))
	}
	return converted
}
