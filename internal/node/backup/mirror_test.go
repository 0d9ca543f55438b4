package backup

import (
	"errors"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"

	nodestore "github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestAMirrorBecomesAStoreOnlyOnceEtcdIsGone(t *testing.T) {
	disk := storetest.Found(t, nodestore.Retention{}, state.Member{ID: 1})
	leased := func(key string, revision, lease int64) state.Change {
		return state.Change{KeyValue: &mvccpb.KeyValue{Key: []byte(key), Version: 1, CreateRevision: revision, ModRevision: revision, Lease: lease}}
	}
	b := disk.Backend.Begin()
	for _, command := range []state.Command{
		state.Migrate(state.Migration{}, state.Migration{Phase: state.Following}),
		state.Mirrored{From: state.Position{Revision: 2}, Changes: []state.Change{leased("copied", 2, 7), leased("late", 3, 8)}, Show: 3}.Encode(),
		state.MirrorLeases([]state.LeaseChange{{LeaseStamp: state.LeaseStamp{ID: 7}, TTL: 600}}),
	} {
		result, err := state.Apply(b, b.Mark().Index+1, b.Mark().Term, command, true, new(state.Effects))
		check(t, errors.Join(err, result.Err))
	}
	b.Publish()
	path := saved(t, restored{t: t, Handle: disk.Backend}.backup())
	if status, err := Inspect(t.Context(), path, false); err != nil || !status.Mirror {
		t.Errorf("its status is %+v and %v", status, err)
	}

	target := filepath.Join(t.TempDir(), "etcd.db")
	_, restoring := Restore(t.Context(), path, t.TempDir(), Options{})
	_, _, exporting := Export(t.Context(), path, target, Options{})
	founding := state.Found(disk.Backend.Begin(), 2, []state.Member{{ID: 1}})
	for what, err := range map[string]error{"a restore": restoring, "an export": exporting, "a bootstrap": founding} {
		if !errors.Is(err, state.ErrBeforeTheCut) || !strings.Contains(err.Error(), "If the cut has been made since") {
			t.Errorf("%s gave %v", what, err)
		}
	}

	_, _, err := Export(t.Context(), path, target+".2", Options{EtcdIsGone: true})
	check(t, err)
	for _, r := range []restored{restore(t, path, Options{EtcdIsGone: true}), restore(t, target+".2", Options{})} {
		view, ttls := r.Pin(), map[int64]int64{}
		err := errors.Join(state.RequireOwnStore(view), state.Leases(view, func(l state.LeaseChange) { ttls[l.ID] = l.TTL }))
		if view.Release(); err != nil || !maps.Equal(ttls, map[int64]int64{7: 600, 8: 10}) {
			t.Errorf("the store has the leases %v, and %v", ttls, err)
		}
	}
}
