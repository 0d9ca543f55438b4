package migrate

// An etcd that is restored from a backup keeps its cluster ID, and uses its revisions again. No call tells of that.
// So each member must show that it has what the mirror has, whenever it has been out of touch, and so must each snapshot.

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/node/backup"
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
	own, err := m.history()
	if err != nil {
		return err
	}
	return m.noteDivergence(ctx, requireHistory(ctx, own))
}

// history has the first change of each of the mirror's last revisions.
func (m *mirror) history() (etcd.History, error) {
	view := m.pin()
	defer view.Release()
	mark := view.Mark()
	h := etcd.History{Revision: mark.Revision, Stamp: m.record.Load().Rights}
	for revision := mark.Revision; revision > max(mark.Revision-comparedRevisions, mark.Floor); revision-- {
		err := state.History(view, revision, revision+1, func(e state.Event) bool {
			h.Changes = append(h.Changes, proto.CloneOf(e.Kv))
			return false
		})
		if err != nil {
			return h, err
		}
	}
	return h, nil
}

// vetSnapshot compares the last changes that a snapshot has of the mirror's revisions. It can tell where etcd has compacted them all.
func (m *mirror) vetSnapshot(ctx context.Context, s backup.EtcdSnapshot) (err error) {
	view := m.pin()
	last := view.Mark().Revision
	for compared, span := 0, int64(comparedRevisions); err == nil && last > 1 && compared < comparedRevisions; last, span = last-span, 2*span {
		err = s.Changes(state.Position{Revision: max(last-span, 0) + 1}, last, func(c state.Change) error {
			if c.Version == 0 {
				return nil
			}
			compared++
			return requirePut(ctx, view, c.KeyValue)
		})
	}
	view.Release()
	return m.noteDivergence(ctx, err)
}

// requirePut fails if the mirror has not had a put at one of its revisions.
func requirePut(ctx context.Context, view *backend.View, put *mvccpb.KeyValue) error {
	at := max(put.ModRevision, view.Mark().Floor)
	reply, err := state.Query(ctx, view, state.Server, &pb.RangeRequest{Key: put.Key, Revision: at})
	if err != nil {
		return err
	}
	own := reply.(*pb.RangeResponse).Kvs
	replaced := at > put.ModRevision && (len(own) == 0 || own[0].ModRevision > put.ModRevision)
	if replaced || len(own) == 1 && proto.Equal(own[0], put) {
		return nil
	}
	return fmt.Errorf("%w: its revision %d is another", etcd.ErrGoneBack, put.ModRevision)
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
