package migrate

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/state"
)

// copySnapshot brings the mirror up to a new snapshot, from wherever it has got to, and then through the changes that came meanwhile.
func (m *Migration) copySnapshot(ctx context.Context) error {
	defer m.progress.fetched(0, 0)
	asking, cancel := context.WithTimeout(ctx, lookLimit)
	defer cancel()
	revision, err := m.etcd.Revision(asking)
	if m.progress.sawRevision(revision); err != nil {
		return err
	}
	later, err := m.beginSpool(ctx, revision+1)
	if err != nil {
		return err
	}
	defer later.close()
	err = m.withSnapshot(ctx, m.progress.fetched, func(s backup.EtcdSnapshot) error {
		if err := m.storeAccountsOf(ctx, s); err != nil { // first, since they protect the keys
			return err
		}
		if err := m.copyCompacted(ctx, s); err != nil {
			return err
		}
		return m.copyHistory(ctx, func(from state.Position, visit func(state.Change) error) error {
			return s.Changes(from, math.MaxInt64, visit)
		})
	})
	if err != nil {
		return err
	}
	if err := m.copyHistory(ctx, later.replay); err != nil {
		return err
	}
	m.opts.Logger.Info("copied a snapshot of etcd, and following it", "revision", m.mark().Revision)
	return m.update(ctx, func(r *state.Migration) error { r.Phase = state.Following; return nil })
}

// scratchFile has no name, so no crash leaves it behind.
func (m *Migration) scratchFile() (*os.File, error) {
	file, err := os.CreateTemp(m.opts.Store.Dir.Path(), "etcd-*.tmp")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (m *Migration) withSnapshot(ctx context.Context, progress func(received, total int64), read func(backup.EtcdSnapshot) error) error {
	file, err := m.scratchFile()
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := bufio.NewWriterSize(file, entryBytes)
	if err := cmp.Or(m.etcd.Snapshot(ctx, buffer, progress), buffer.Flush()); err != nil {
		return fmt.Errorf("fetch a snapshot: %w", err)
	}
	return backup.ReadEtcd(ctx, fmt.Sprint("/proc/self/fd/", file.Fd()), read)
}

// copyCompacted copies what is left of the revisions up to the snapshot's floor, if the mirror lacks any before that one.
// They have gaps, so none shows until the mirror can be compacted there too.
func (m *Migration) copyCompacted(ctx context.Context, s backup.EtcdSnapshot) error {
	floor := s.Floor()
	err := m.update(ctx, func(r *state.Migration) error {
		if floor < r.Floor {
			return errors.New("the snapshot is older than one that was copied from before")
		}
		r.Floor = floor
		return nil
	})
	if err != nil || floor <= m.mark().Revision+1 {
		return err
	}
	next, err := m.next()
	if err != nil {
		return err
	}
	hidden := loader{m: m}
	add := func(c state.Change) error { return hidden.add(ctx, c) }
	if err := cmp.Or(s.Changes(next, next.Revision, add), hidden.flush(ctx, 0)); err != nil {
		return err
	}
	if next.Revision < floor { // or an earlier try has done this
		if err := m.deleteOutdated(ctx, s); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.Changes(state.Position{Revision: next.Revision + 1}, floor, add), hidden.flush(ctx, 0)); err != nil {
		return err
	}
	if next, err = m.next(); err != nil {
		return err
	}
	return m.opts.Propose(ctx, state.Mirrored{From: next, Show: floor, Compact: true}.Encode())
}

// deleteOutdated deletes, below the snapshot's floor, each key whose last put the snapshot no longer has.
// If that key was deleted, the deletion is gone too. If it was put again, that is still to come.
func (m *Migration) deleteOutdated(ctx context.Context, s backup.EtcdSnapshot) error {
	view := m.pin()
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
	return m.store(ctx, deletions, 0)
}

// copyHistory copies and shows the changes that the mirror lacks, of a source that has whole revisions.
func (m *Migration) copyHistory(ctx context.Context, source func(from state.Position, visit func(state.Change) error) error) error {
	next, err := m.next()
	if err != nil {
		return err
	}
	shown := loader{m: m, shows: true}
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
	m       *Migration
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
		go func() { storing <- l.m.store(ctx, changes, whole) }()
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
