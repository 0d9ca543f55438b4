package raftnode

// A disk that is exposed by a peer which it does not list may have been given members in a history of its own.
// Those strays would go on without it, and nobody else knows of them. So it notes them, and its successor takes the note over.

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/datadir"
	"github.com/swapline/swapline/internal/wait"
)

// noteStrays adds this disk's other members to the note, unless the witness is one of them.
func (f *forks) noteStrays(witness uint64) {
	own := f.listed()
	if len(own) < 2 || state.Lists(own, witness) {
		return
	}
	f.updateStrays(func(strays []state.Member) []state.Member {
		for _, m := range own {
			if m.ID != f.node.id && !state.Lists(strays, m.ID) {
				strays = append(strays, m)
			}
		}
		return strays
	})
}

func (f *forks) strays() []state.Member { return f.node.Store.Identity().Strays }

func (f *forks) updateStrays(change func([]state.Member) []state.Member) {
	if err := f.node.Store.UpdateIdentity(func(id *datadir.Identity) { id.Strays = change(slices.Clone(id.Strays)) }); err != nil {
		f.node.Logger.Warn("cannot note the members that may go on with another history", "error", err)
	}
}

// followUp runs once a witness has stopped this node. It does not leave the strays to the next disk, which they might admit.
func (f *forks) followUp(ctx context.Context, witness peer.Address) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), f.patience())
	defer cancel()
	for again := len(f.strays()) > 0; again; again = wait.Sleep(ctx, redialPause) {
		if current, err := f.currentMembers(ctx, witness); err == nil {
			f.dismissStrays(context.WithoutCancel(ctx), current)
			return
		}
	}
}

// pursueStrays runs until none is left. Each try needs a read of its own, so a history that has lost its majority stops nobody.
func (f *forks) pursueStrays(ctx context.Context) {
	for len(f.strays()) > 0 && wait.Beat(ctx, consultInterval) {
		try, cancel := context.WithTimeout(ctx, f.patience())
		current, err := f.readMembers(try)
		cancel()
		if err == nil {
			f.dismissStrays(ctx, current)
		}
	}
}

// dismissStrays stops those that the current members lack, and keeps in the note only those that are out of reach.
func (f *forks) dismissStrays(ctx context.Context, current []state.Member) {
	var telling sync.WaitGroup
	for _, m := range f.strays() {
		telling.Go(func() {
			if state.Lists(current, m.ID) || slices.ContainsFunc(m.PeerURLs, func(url string) bool { return f.dismiss(ctx, m, url) }) {
				f.updateStrays(func(strays []state.Member) []state.Member {
					return slices.DeleteFunc(strays, func(other state.Member) bool { return other.ID == m.ID })
				})
			}
		})
	}
	telling.Wait()
}

// dismiss reports whether the stray has stopped, or another replica has its address.
func (f *forks) dismiss(ctx context.Context, stray state.Member, url string) bool {
	to := peer.Address{URL: url, Member: stray.ID}
	ctx, cancel := context.WithTimeout(ctx, f.node.Network.Stretch(to, f.patience(), proofTrips))
	defer cancel()
	_, err := f.node.Network.Call(ctx, to, peer.CallForked, nil)
	if err == nil || errors.Is(err, peer.ErrOtherMember) || errors.Is(err, peer.ErrOtherCluster) {
		return true
	}
	if _, warned := f.warned.LoadOrStore(stray.ID, true); !warned {
		f.node.Logger.Warn("a member that the cluster does not list may go on with another history: stop it", "name", stray.Name, "url", url, "error", err)
	}
	return false
}
