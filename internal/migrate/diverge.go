package migrate

// An etcd that is restored from a backup keeps its cluster ID, and uses its revisions again. No call tells of that.
// So each member must show that it has what the mirror has, whenever it has been out of touch, and so must each snapshot.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// comparedRevisions is how many of the mirror's last revisions are looked for in etcd.
const comparedRevisions = 32

// vet returns why a member of etcd must not be used.
func (m *mirror) vet(ctx context.Context, requireHistory func(context.Context, etcd.History) error) error {
	if m.diverged() {
		return ErrDiverged
	}
	own, err := m.history(ctx)
	if err != nil {
		return err
	}
	return m.noteDivergence(ctx, requireHistory(ctx, own))
}

// history has, for each of the mirror's last revisions, the key that it changed first, as it left that.
func (m *mirror) history(ctx context.Context) (etcd.History, error) {
	view := m.pin()
	defer view.Release()
	mark := view.Mark()
	h := etcd.History{Revision: mark.Revision, Stamp: m.record.Load().Rights}
	for revision := mark.Revision; revision > max(mark.Revision-comparedRevisions, mark.Floor); revision-- {
		err := state.History(view, revision, revision+1, func(e state.Event) bool {
			h.Changes = append(h.Changes, &mvccpb.KeyValue{Key: bytes.Clone(e.Kv.Key), ModRevision: revision})
			return false
		})
		if err != nil {
			return h, err
		}
	}
	for i, deletion := range h.Changes {
		left, err := keyAt(ctx, view, deletion.Key, deletion.ModRevision)
		if err != nil {
			return h, err
		}
		h.Changes[i] = cmp.Or(left, deletion)
	}
	return h, nil
}

// keyAt returns nil if the mirror had no such key at that revision.
func keyAt(ctx context.Context, view *backend.View, key []byte, revision int64) (*mvccpb.KeyValue, error) {
	reply, err := state.Query(ctx, view, state.Server, &pb.RangeRequest{Key: key, Revision: revision})
	if err != nil || len(reply.(*pb.RangeResponse).Kvs) == 0 {
		return nil, err
	}
	return proto.CloneOf(reply.(*pb.RangeResponse).Kvs[0]), nil
}

// vetSnapshot compares all that a snapshot has of the mirror's revisions. It can tell where etcd has compacted them too.
func (m *mirror) vetSnapshot(ctx context.Context, s snapshot) error {
	view := m.pin()
	shown := view.Mark().Revision
	err := requirePuts(ctx, view, s)
	switch {
	case err != nil:
	case s.Floor() <= shown || m.restoredSince(s, shown):
		err = eachLostPut(ctx, view, s, func(_ []byte, revision int64) error { return otherRevision(revision) })
	case s.mayBeRestored && !m.Blank(): // no client has seen a blank mirror, so that may follow any history
		err = requireNoVanishedKey(ctx, view, s)
	}
	view.Release()
	return m.noteDivergence(ctx, err)
}

// eachLostPut visits the mirror's keys whose last put a snapshot lacks.
func eachLostPut(
	ctx context.Context, view *backend.View, s snapshot, visit func(key []byte, revision int64) error,
) error {
	shown := view.Mark().Revision
	return state.EachMirrored(view, func(key []byte, last state.Position) error {
		if last.Revision <= shown && !s.HasPut(last) {
			return visit(key, last.Revision)
		}
		return ctx.Err()
	})
}

// requireNoVanishedKey fails if a snapshot has no trace of one of the mirror's keys. etcd may have deleted the key
// and compacted the deletion, or a restore may have lost it. Nothing tells which, so the mirror does not guess.
func requireNoVanishedKey(ctx context.Context, view *backend.View, s snapshot) error {
	vanished := map[string]bool{}
	err := eachLostPut(ctx, view, s, func(key []byte, _ int64) error {
		vanished[string(key)] = true
		return nil
	})
	if err != nil || len(vanished) == 0 {
		return err
	}
	err = s.Changes(state.Position{Revision: view.Mark().Revision + 1}, math.MaxInt64, func(c state.Change) error {
		delete(vanished, string(c.Key))
		return ctx.Err()
	})
	if err != nil || len(vanished) == 0 {
		return err
	}
	return fmt.Errorf("%w, or may have: its process may have changed in a gap, and %d keys went with no trace",
		etcd.ErrGoneBack, len(vanished))
}

// restoredSince reports whether a snapshot bears the traces of a restore that the mirror has not followed.
func (m *mirror) restoredSince(s snapshot, shown int64) bool {
	const ahead = 1 // by which early etcd 3.5 can store its index before that entry's changes
	origin := m.record.Load().Revision
	return origin != 0 && s.Origin() > origin+ahead || s.BumpedPast(shown)
}

// requirePuts fails if a snapshot has a key, at the mirror's revision, that the mirror has otherwise or not at all.
func requirePuts(ctx context.Context, view *backend.View, s snapshot) error {
	shown, differing := view.Mark().Revision, map[string]int64{} // unless a later change mends that
	err := s.Changes(state.Position{}, shown, func(c state.Change) error {
		if delete(differing, string(c.Key)); c.Version == 0 {
			return nil
		}
		own, err := keyAt(ctx, view, c.Key, shown)
		if !proto.Equal(own, c.KeyValue) {
			differing[string(c.Key)] = c.ModRevision
		}
		return cmp.Or(err, ctx.Err())
	})
	for _, revision := range differing {
		return cmp.Or(err, otherRevision(revision))
	}
	return err
}

func otherRevision(revision int64) error {
	return fmt.Errorf("%w: its revision %d is another", etcd.ErrGoneBack, revision)
}

// noteDivergence ends the migration if an error says that etcd has gone back. It returns the error.
func (m *mirror) noteDivergence(ctx context.Context, why error) error {
	if !errors.Is(why, etcd.ErrGoneBack) {
		return why
	}
	m.opts.Logger.Error("the migration cannot go on: move the clients to etcd, and begin again with empty replicas", "error", why)
	return cmp.Or(m.update(ctx, func(r *state.Migration) error {
		if r.Phase != state.Copying && r.Phase != state.Diverged {
			r.Revision = m.mark().Revision
		}
		r.Phase = state.Diverged
		return nil
	}), why)
}
