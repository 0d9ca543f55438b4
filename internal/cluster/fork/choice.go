package fork

// `swapline resume` leaves a request in a voter's data directory, with the histories that it has shown to the operator.
// That voter has its leader commit the choice.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

var errOtherLeader = errors.New("the leader has another history")

// An order asks a leader to choose the history that it shares with a follower.
type order struct {
	From    Side
	GivenUp []epoch.Name
}

// attendToOperator carries out a request, if there is one. With no leader, that is left to the wait for absent voters.
func (e *Examiner) attendToOperator(ctx context.Context) {
	if e.Raft == nil {
		return
	}
	leader, self, ok := e.Raft.Leader()
	if !ok {
		e.takeRequest = nil
		return
	}
	if e.takeRequest == nil { // a request from before now may be a killed command's, and a live one renews its own
		e.takeRequest = e.Store.Dir.ChoiceRequests()
	}
	shown, ok := e.takeRequest()
	if !ok {
		return
	}
	o := order{From: e.Side(), GivenUp: shown}
	ctx, cancel := context.WithTimeout(ctx, e.Network.Stretch(leader, choiceTimeout, 2*exchangeTrips))
	defer cancel()
	var err error
	if self {
		err = e.choose(ctx, o)
	} else {
		body, _ := json.Marshal(o) // strings and numbers cannot fail
		_, err = e.Network.Call(ctx, leader, peer.CallChoose, body)
	}
	if err != nil {
		e.refusal.Store(&err)
		e.Logger.Warn("cannot choose this history", "error", err)
	}
}

func (e *Examiner) serveChoice(ctx context.Context, from peer.Identity, body []byte) ([]byte, error) {
	if e.Raft == nil || from.Cluster == 0 || from.Cluster != e.Store.Identity().Cluster {
		return nil, peer.ErrNoService
	}
	var o order
	if err := json.Unmarshal(body, &o); err != nil {
		return nil, err
	}
	if e.Meet(o.From).Conflict {
		return nil, errOtherLeader
	}
	return nil, e.choose(ctx, o)
}

// choose commits the choice on the leader, unless it would close no mark.
func (e *Examiner) choose(ctx context.Context, o order) error {
	if err := e.Store.ReviewMarks(); err != nil {
		return err
	}
	own := e.Side()
	givenUp := append(slices.Clone(o.GivenUp), own.ownNames()...)
	if !slices.ContainsFunc(own.Marks, func(m datadir.Mark) bool { return slices.Contains(givenUp, m.Name) }) {
		return nil
	}
	if err := e.raiseVersion(ctx, own); err != nil {
		return err
	}
	return e.Raft.Commit(ctx, state.Choose(datadir.NewID(), givenUp, revisionPast(own)))
}

// ownNames returns those of this history that are marked, or may be before a choice after its last entry is committed.
// A new leader's epoch is among them, though its first entry is not committed yet.
func (s Side) ownNames() []epoch.Name {
	names := []epoch.Name{s.name()}
	for _, e := range s.History.Epochs {
		if e.First > s.History.Committed {
			names = append(names, s.nameAt(e.First))
		}
	}
	for _, m := range s.Marks {
		if !m.Foreign {
			names = append(names, m.Name)
		}
	}
	return names
}

// raiseVersion ends an upgrade from release 5, which cannot apply a choice. A member that is down does not hold
// that back.
func (e *Examiner) raiseVersion(ctx context.Context, own Side) error {
	if e.Store.Version() >= state.ChoicesSince {
		return nil
	}
	peers := e.Peers()
	failures := make(chan error, len(peers))
	for _, to := range peers {
		go func() {
			if _, err := e.exchange(ctx, to, own); peer.CallHistories.Lacked(err) {
				failures <- fmt.Errorf("the member at %s runs release 5: upgrade or stop it first", to.URL)
			} else {
				failures <- nil
			}
		}()
	}
	var outdated error
	for range peers {
		outdated = errors.Join(outdated, <-failures)
	}
	if outdated != nil {
		return outdated
	}
	return e.Raft.Commit(ctx, state.RaiseVersion(state.ChoicesSince))
}

// revisionPast returns one that no marked history has reached. It is the time
// in microseconds, as after a restore, unless a history is ahead of that.
func revisionPast(own Side) int64 {
	const blindRaise = 1_000_000_000
	highest := own.Revision
	for _, m := range own.Marks {
		highest = max(highest, m.Revision)
	}
	if clock := time.Now().UnixMicro(); clock > highest {
		return clock
	}
	return highest + blindRaise
}
