package migrate

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/state"
)

// leasesInEntry keep the applier for a few milliseconds.
const leasesInEntry = 2048

// A leaseCopier copies etcd's leases.
type leaseCopier struct {
	*mirror
	// mu is held while the mirror's are read and changed, and throughout a cut.
	mu sync.Mutex
}

func (lc *leaseCopier) tendLeases(ctx context.Context) error {
	lc.mu.Lock()
	defer lc.mu.Unlock()
	if lc.record.Load().Phase != state.Following { // another leader's cut may have counted them
		return nil
	}
	_, err := lc.copyLeases(ctx, false)
	return err
}

// copyLease stores a grant, or with no TTL a revocation, so that a backup has it. The next poll mends two that cross.
func (lc *leaseCopier) copyLease(ctx context.Context, id, ttl int64) error {
	for lc.awaitRecord(ctx, func(r state.Migration) bool { return r.Phase != state.Cutting }) && lc.Active() {
		lc.recording.RLock()
		if r := lc.record.Load(); r.Phase != state.Cutting && r.Mirrors() { // no poll follows a cut's own copy
			defer lc.recording.RUnlock()
			return lc.opts.Propose(ctx, state.MirrorLeases([]state.LeaseChange{{LeaseStamp: state.LeaseStamp{ID: id}, TTL: ttl}}))
		}
		lc.recording.RUnlock()
	}
	return ctx.Err()
}

// copyLeases gives the mirror the leases that etcd has, and counts them. Unless it is thorough,
// it does not ask again for the TTL of an ID that the mirror has. It needs lc.mu.
func (lc *leaseCopier) copyLeases(ctx context.Context, thorough bool) (count int, _ error) {
	own, view := map[int64]int64{}, lc.pin()
	err := state.Leases(view, func(l state.LeaseChange) { own[l.ID] = l.TTL })
	if view.Release(); err != nil {
		return 0, err
	}
	ids, err := lc.listLeases(ctx)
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
		if err := lc.storeLeases(ctx, own, some, make([]int64, len(some))); err != nil {
			return 0, err
		}
	}
	for some := range slices.Chunk(unsure, leasesInEntry) {
		asking, cancel := context.WithTimeout(ctx, lookLimit)
		ttls, _, err := lc.etcd.GrantedTTLs(asking, some)
		if cancel(); err == nil {
			err = lc.storeLeases(ctx, own, some, ttls)
		}
		if err != nil {
			return 0, err
		}
	}
	return len(ids), nil
}

// listLeases returns once the mirror has the deletions of the leases that are not listed.
func (lc *leaseCopier) listLeases(ctx context.Context) ([]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, lookLimit)
	defer cancel()
	ids, err := lc.etcd.Leases(ctx)
	if err == nil {
		_, err = lc.awaitEtcd(ctx)
	}
	return ids, err
}

func (lc *leaseCopier) storeLeases(ctx context.Context, own map[int64]int64, ids, ttls []int64) error {
	var changes []state.LeaseChange
	for i, id := range ids {
		if own[id] != ttls[i] {
			changes = append(changes, state.LeaseChange{LeaseStamp: state.LeaseStamp{ID: id}, TTL: ttls[i]})
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return lc.opts.Propose(ctx, state.MirrorLeases(changes))
}
