package migrate

import (
	"context"
	"maps"
	"slices"

	"github.com/swapline/swapline/internal/state"
)

// leasesInEntry keep the applier for a few milliseconds.
const leasesInEntry = 2048

func (m *Migration) tendLeases(ctx context.Context) error {
	m.leasing.Lock()
	defer m.leasing.Unlock()
	if m.record.Load().Phase != state.Following { // another leader's cut may have counted them
		return nil
	}
	_, err := m.copyLeases(ctx, false)
	return err
}

// copyLeases gives the mirror the leases that etcd has, and counts them. Unless it is thorough,
// it does not ask again for the TTL of an ID that the mirror has. It needs m.leasing.
func (m *Migration) copyLeases(ctx context.Context, thorough bool) (count int, _ error) {
	own, view := map[int64]int64{}, m.pin()
	err := state.Leases(view, func(l state.LeaseChange) { own[l.ID] = l.TTL })
	if view.Release(); err != nil {
		return 0, err
	}
	ids, err := m.listLeases(ctx)
	if err != nil {
		return 0, err
	}
	ended := maps.Clone(own)
	var unsure []int64
	for _, id := range ids {
		if delete(ended, id); thorough || own[id] == 0 {
			unsure = append(unsure, id)
		}
	}
	for some := range slices.Chunk(slices.Collect(maps.Keys(ended)), leasesInEntry) {
		if err := m.storeLeases(ctx, own, some, make([]int64, len(some))); err != nil {
			return 0, err
		}
	}
	for some := range slices.Chunk(unsure, leasesInEntry) {
		asking, cancel := context.WithTimeout(ctx, lookLimit)
		ttls, err := m.etcd.GrantedTTLs(asking, some)
		if cancel(); err == nil {
			err = m.storeLeases(ctx, own, some, ttls)
		}
		if err != nil {
			return 0, err
		}
	}
	return len(ids), nil
}

// listLeases returns once the mirror has the deletions of the leases that are not listed.
func (m *Migration) listLeases(ctx context.Context) ([]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, lookLimit)
	defer cancel()
	ids, err := m.etcd.Leases(ctx)
	if err == nil {
		_, err = m.awaitEtcd(ctx)
	}
	return ids, err
}

func (m *Migration) storeLeases(ctx context.Context, own map[int64]int64, ids, ttls []int64) error {
	var changes []state.LeaseChange
	for i, id := range ids {
		if own[id] != ttls[i] {
			changes = append(changes, state.LeaseChange{LeaseStamp: state.LeaseStamp{ID: id}, TTL: ttls[i]})
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return m.opts.Propose(ctx, state.MirrorLeases(changes))
}
