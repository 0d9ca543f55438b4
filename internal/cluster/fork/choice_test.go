package fork

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// soleVoter is the raft of a replica that commits alone, once it leads.
type soleVoter struct {
	*replica
	leads bool
}

func (v *soleVoter) History() (epoch.History, uint64)        { return v.Store.History(), 0 }
func (v *soleVoter) Leader() (_ peer.Address, self, ok bool) { return peer.Address{}, v.leads, v.leads }
func (v *soleVoter) Sever(uint64)                            {}

func (v *soleVoter) Commit(_ context.Context, command state.Command) error {
	v.commit(command)
	return nil
}

// The operator has seen no success, and may have chosen the other side by the time that this one has a leader.
//
// Promises: fork-5.
func TestTheRequestOfAKilledCommandChoosesNothing(t *testing.T) {
	a, b := forked(t)
	voter := &soleVoter{replica: a, leads: true}
	a.Raft = voter
	a.Network = peer.New(peer.Options{Logger: a.Logger, Metrics: prometheus.NewRegistry()})
	t.Cleanup(a.Network.Close)
	request := func(name string) {
		body, _ := json.Marshal([]epoch.Name{b.Side().name()})
		storetest.Must(t, os.WriteFile(filepath.Join(a.Store.Dir.Path(), name), body, 0o600))
	}
	attend := func(leads bool) {
		voter.leads = leads
		a.attendToOperator(t.Context())
		storetest.Must(t, a.Store.ReviewMarks())
	}
	attend(true)
	attend(false)
	request("resume-1.request")
	attend(false)
	attend(true)
	attend(true)
	a.expect(stopped)
	request("resume-2.request")
	attend(true)
	a.expect(serves)
}
