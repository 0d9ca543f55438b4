package replica

import (
	"context"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store"
)

// A member counts as unreachable after surveyLimit, and the round trips of a call on a new connection.
const (
	surveyLimit = 750 * time.Millisecond
	surveyTrips = 4
)

// A roster knows the cluster's members, and can ask them all a question.
type roster struct {
	store   *store.Store
	network *peer.Network
}

// members returns the last membership that this replica has heard of.
func (r roster) members() []state.Member {
	if members, _, _ := r.store.Members(); len(members) > 0 { // an unreadable file stops the replica anyway
		return members
	}
	return r.store.Identity().Members
}

type answer struct {
	from  state.Member
	reply []byte
	err   error
	at    time.Time // when it came
}

// askOthers makes the same call to all the other members that this replica knows of.
func (r roster) askOthers(ctx context.Context, method peer.Method) (answers []*answer) {
	var calls sync.WaitGroup
	for _, m := range r.members() {
		if m.ID == r.store.Identity().Member || len(m.PeerURLs) == 0 {
			continue
		}
		a := &answer{from: m}
		answers = append(answers, a)
		calls.Go(func() {
			to := peer.Address{URL: m.PeerURLs[0], Member: m.ID}
			ctx, cancel := context.WithTimeout(ctx, surveyLimit+surveyTrips*r.network.RoundTrip(to))
			defer cancel()
			a.reply, a.err = r.network.Call(ctx, to, method, nil)
			a.at = time.Now()
		})
	}
	calls.Wait()
	return answers
}
