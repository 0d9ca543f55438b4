package migrate

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/state"
)

// copySnapshot brings the mirror up to a new snapshot, from wherever it has got to, and then through the changes that came meanwhile.
func (k *keyCopier) copySnapshot(ctx context.Context) error {
	defer k.progress.fetched(0, 0)
	asking, cancel := context.WithTimeout(ctx, lookLimit)
	defer cancel()
	revision, err := k.etcd.Revision(asking)
	if k.progress.sawRevision(revision); err != nil {
		return err
	}
	doubts, running := k.etcd.Doubts(), k.etcd.Processes(ctx)
	later, err := k.beginSpool(ctx, revision+1)
	if err != nil {
		return err
	}
	defer later.close()
	var origin int64
	err = k.withSnapshot(ctx, k.progress.fetched, func(s snapshot) error {
		origin = s.Origin()
		if err := k.vetSnapshot(ctx, s); err != nil {
			return err
		}
		if err := k.accounts.storeAccountsOf(ctx, s, doubts); err != nil { // first, since they protect the keys
			return err
		}
		if err := k.copyCompacted(ctx, s); err != nil {
			return err
		}
		return k.copyHistory(ctx, func(from state.Position, visit func(state.Change) error) error {
			return s.Changes(from, math.MaxInt64, visit)
		})
	})
	if err != nil {
		return err
	}
	if err := k.copyHistory(ctx, later.replay); err != nil {
		return err
	}
	if k.Blank() && k.accounts.mayAuthenticate() { // no key has waited for its rights so far
		if err := k.accounts.copyPermissions(ctx); err != nil {
			return err
		}
	}
	k.cleared.Store(doubts)
	k.trust(ctx, running)
	k.opts.Logger.Info("copied a snapshot of etcd, and following it", "revision", k.mark().Revision)
	return k.update(ctx, func(r *state.Migration) error { r.Phase, r.Revision = state.Following, origin; return nil })
}

// copyCompacted copies what is left of the revisions up to the snapshot's floor, if the mirror lacks any.
// They have gaps, in early etcd 3.5 even the last, so none shows until the mirror can be compacted there too.
func (k *keyCopier) copyCompacted(ctx context.Context, s snapshot) error {
	floor := s.Floor()
	err := k.update(ctx, func(r *state.Migration) error {
		if floor < r.Floor {
			return errors.New("the snapshot is older than one that was copied from before")
		}
		r.Floor = floor
		return nil
	})
	shown := k.mark().Revision
	if err != nil || floor <= shown {
		return err
	}
	// Across a gap, a key's version may link to a deletion that it does not follow. A later compaction must not sweep that away.
	if err := k.compact(ctx, shown); err != nil {
		return err
	}
	next, err := k.next()
	if err != nil {
		return err
	}
	hidden := loader{keys: k}
	add := func(c state.Change) error { return hidden.add(ctx, c) }
	if err := cmp.Or(s.Changes(next, next.Revision, add), hidden.flush(ctx, 0)); err != nil {
		return err
	}
	if next.Revision <= floor { // or an earlier try has done this
		if err := k.deleteOutdated(ctx, s); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.Changes(state.Position{Revision: next.Revision + 1}, floor, add), hidden.flush(ctx, 0)); err != nil {
		return err
	}
	if next, err = k.next(); err != nil {
		return err
	}
	return k.opts.Propose(ctx, state.Mirrored{From: next, Show: floor, Compact: true}.Encode())
}

// deleteOutdated deletes, below the snapshot's floor, each key whose last put the snapshot no longer has.
// If that key was deleted, the deletion is gone too. If it was put again, that is still to come.
func (k *keyCopier) deleteOutdated(ctx context.Context, s snapshot) error {
	view := k.pin()
	next, _, nextErr := state.NextMirrored(view)
	var deletions []state.Change
	err := state.EachMirrored(view, func(key []byte, last state.Position) error {
		if !s.HasPut(last) {
			deletion := &mvccpb.KeyValue{Key: bytes.Clone(key), ModRevision: next.Revision}
			deletions = append(deletions, state.Change{KeyValue: deletion, Place: next.Place + uint32(len(deletions))})
		}
		return ctx.Err()
	})
	if view.Release(); cmp.Or(nextErr, err) != nil {
		return cmp.Or(nextErr, err)
	}
	return k.store(ctx, deletions, 0)
}

// copyHistory copies and shows the changes that the mirror lacks, of a source that has whole revisions.
func (k *keyCopier) copyHistory(ctx context.Context, source func(from state.Position, visit func(state.Change) error) error) error {
	next, err := k.next()
	if err != nil {
		return err
	}
	shown := loader{keys: k, shows: true}
	err = source(next, func(c state.Change) error {
		if at := c.Position(); at != next && (next.Place == 0 || at != state.Position{Revision: next.Revision + 1}) {
			return fmt.Errorf("etcd's history has a gap at revision %d: compact etcd past that one", next.Revision)
		}
		next = state.Position{Revision: c.ModRevision, Place: c.Place + 1}
		return shown.add(ctx, c)
	})
	if err != nil {
		return errors.Join(err, shown.settle())
	}
	return shown.flush(ctx, next.Revision)
}

// A loader gathers a commit's worth of changes while it stores the last.
type loader struct {
	keys    *keyCopier
	shows   bool
	changes []state.Change
	bytes   int
	storing chan error // nil unless some are being stored
}

func (l *loader) add(ctx context.Context, c state.Change) (err error) {
	if l.bytes >= entriesAtOnce*entryBytes {
		err = l.start(ctx, c.ModRevision-1)
	}
	if err == nil {
		l.changes, l.bytes = append(l.changes, c), l.bytes+etcd.SizeOf(c)
	}
	return err
}

// start begins to store what has been gathered, unless the changes before it could not be stored.
func (l *loader) start(ctx context.Context, whole int64) error {
	changes, storing := l.changes, make(chan error, 1)
	if l.changes, l.bytes = nil, 0; !l.shows {
		whole = 0
	}
	err := l.settle()
	if err == nil {
		l.storing = storing
		go func() { storing <- l.keys.store(ctx, changes, whole) }()
	}
	return err
}

func (l *loader) settle() (err error) {
	if l.storing != nil {
		err, l.storing = <-l.storing, nil
	}
	return err
}

func (l *loader) flush(ctx context.Context, whole int64) error {
	return cmp.Or(l.start(ctx, whole), l.settle())
}
