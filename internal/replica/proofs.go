package replica

import (
	"context"
	"sync"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/serve/token"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

// Proofs makes and checks the proofs of passwords in tokens.
func (r *Replica) Proofs() *token.Proofs { return r.proofs }

func (r *Replica) wireProofs() {
	disk := r.store.Dir.Live()
	stored, _ := disk.ProofKeys() // or else the peers have them
	r.proofs = token.NewProofs(token.ProofOptions{
		Stored: stored, Store: disk.SaveProofKeys, Ask: r.askForProofKeys, Logger: r.config.Logger,
		Needed: func() bool {
			view := r.store.Backend.Pin()
			defer view.Release()
			enabled, _ := auth.Enabled(view)
			return enabled
		},
	})
}

func (r *Replica) askForProofKeys(ctx context.Context, own []byte, take func([]byte)) {
	var asked []state.Member
	if way, _ := r.routes.Get(); r.follower == nil {
		asked = r.peers.Others()
	} else if way.Upstream.URL != "" {
		asked = []state.Member{{ID: way.Upstream.Member, PeerURLs: []string{way.Upstream.URL}}}
	}
	var calls sync.WaitGroup
	for _, m := range asked {
		calls.Go(func() {
			if theirs, err := r.peers.Ask(ctx, m, peer.CallProofKeys, own); err == nil {
				take(theirs)
			}
		})
	}
	calls.Wait()
}
