package migrate

// A restored etcd can have the same last changes as the mirror. So once a process of etcd is used
// that has not been known to have the mirror's history, all but keep-alives wait for a comparison of every key.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

var errInDoubt = errors.New("etcd may have been restored, so every key is being compared")

// awaitCertainty returns nil once all that etcd has answered so far is known to be of the mirror's history.
func (m *mirror) awaitCertainty(ctx context.Context) error {
	for doubts := m.etcd.Doubts(); m.cleared.Load() < doubts && m.Active(); {
		if m.doubted.Raise(); m.diverged() {
			return ErrDiverged
		} else if !wait.Sleep(ctx, doubtPause) {
			return errInDoubt
		}
	}
	return nil
}

// tendDoubts clears them until ctx ends.
func (cm *comparer) tendDoubts(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-cm.doubted:
		}
		if cm.progress.note(ctx, "comparing keys", cm.clearDoubts(ctx)) != nil {
			wait.Sleep(ctx, retryPause)
		}
	}
}

// clearDoubts leaves that to a new snapshot if etcd has compacted the mirror's revision.
func (cm *comparer) clearDoubts(ctx context.Context) (err error) {
	doubts, began := cm.etcd.Doubts(), time.Now()
	if phase := cm.record.Load().Phase; cm.cleared.Load() >= doubts || phase != state.Following && phase != state.Cutting {
		return nil
	}
	for from := []byte{0}; from != nil && err == nil; {
		_, from, err = cm.comparePage(ctx, from)
	}
	switch {
	case !cm.Active():
		return nil
	case errors.Is(err, rpctypes.ErrGRPCCompacted):
		return cm.recopy(ctx)
	case errors.Is(err, errStoresDiffer): // which names a key, as a report must not
		return cm.noteDivergence(ctx, fmt.Errorf("%w: it has other keys at revision %d", etcd.ErrGoneBack, cm.mark().Revision))
	case err == nil:
		cm.opts.Logger.Info("compared every key, since etcd might have been restored", "took", time.Since(began))
		cm.cleared.Store(doubts)
	}
	return err
}
