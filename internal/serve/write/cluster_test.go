package write

import (
	"errors"
	"testing"

	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// Every command is checked against version 5, so one that came before the raise would apply by older rules.
func TestLeaderBelowVersion5ProposesNoWriteBeforeTheRaise(t *testing.T) {
	disk := storetest.FoundAt(t, compat.Fourth, store.Retention{}, state.Member{ID: 1})
	c := &Cluster{Store: disk.Store} // with no raft node, a command that passed would panic
	commands := []state.Command{state.RaiseVersion(compat.Oldest), storetest.Put(1)}
	if _, err := c.Propose(t.Context(), commands); !errors.Is(err, raftnode.ErrNotLeader) {
		t.Errorf("got %v", err)
	}
}
