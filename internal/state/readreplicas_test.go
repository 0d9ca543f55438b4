package state_test

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/statetest"
)

// Accepted disks wait for every listed read replica, and would so wait for themselves.
func TestReadReplicaIsNotListedWhileItIsAMember(t *testing.T) {
	s := statetest.New(t)
	s.Apply(state.Enrol(state.ReadReplica{Name: "w1", URL: "http://w1:2380", Enrolled: time.Unix(1, 0)}))
	for want, change := range []state.MemberChange{
		{Kind: state.MemberAdd, Member: state.Member{ID: 2, Name: "w1", PeerURLs: []string{"http://w1:2380"}}},
		{Kind: state.MemberRemove, ID: 2},
	} {
		s.Apply(state.ChangeMembers(state.Server, change))
		view := s.Pin()
		listed, err := state.ReadReplicas(view)
		if view.Release(); err != nil || len(listed) != want {
			t.Errorf("after %+v, the list is %v, %v", change, listed, err)
		}
	}
}
