package migrate

// This file takes clients' keep-alives to etcd, until the cut.

import (
	"cmp"
	"context"

	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/state"
)

// Renew answers keep-alives. commit puts them through this cluster's log, which decides who may renew.
// Unless the cut came before that, etcd decides which leases there are. The mirror's timers stand still until the cut.
func (p *proxy) Renew(ctx context.Context, all []state.KeepAlive, commit func() state.Result) state.Result {
	active := p.Active()
	result := commit()
	if result.Err != nil || !active {
		return result
	}
	asking, cancel := p.untilCut(ctx) // a fenced etcd never answers for a lease that is due
	defer cancel()
	err := p.renewAtEtcd(asking, all, &result)
	switch {
	case !p.Active():
		return commit()
	case err != nil:
		return state.Result{Err: route.ErrUnknown}
	}
	return result
}

// fewUnknown is how many keep-alives of a batch go to etcd one by one, though the mirror lacks their leases.
const fewUnknown = 32

// renewAtEtcd replaces the mirror's answers by etcd's.
func (p *proxy) renewAtEtcd(ctx context.Context, all []state.KeepAlive, result *state.Result) error {
	var known, unknown []int
	for i, ttl := range result.TTLs {
		if ttl > 0 {
			known = append(known, i)
		} else if ttl == 0 {
			unknown = append(unknown, i)
		}
		result.TTLs[i] = state.Unsettled
	}
	if len(unknown) <= fewUnknown {
		return p.renewEach(ctx, all, append(known, unknown...), result)
	}
	if err := p.renewEach(ctx, all, known, result); err != nil {
		return err
	}
	return p.renewListed(ctx, all, unknown, result)
}

// renewListed is renewEach for leases that have probably ended. The whole batch waits, so one list stands in for two calls each.
func (p *proxy) renewListed(ctx context.Context, all []state.KeepAlive, places []int, result *state.Result) error {
	var listed, ended []int
	if live, revision, err := p.etcd.LiveLeases(ctx); err == nil {
		for _, i := range places {
			if live[all[i].ID] {
				listed = append(listed, i)
			} else {
				ended = append(ended, i)
			}
		}
		p.confirmEnds(ctx, revision, ended, result)
	}
	return p.renewEach(ctx, all, listed, result)
}

// renewEach takes the keep-alives at some places of a batch to etcd, and settles those that it can.
func (p *proxy) renewEach(ctx context.Context, all []state.KeepAlive, places []int, result *state.Result) error {
	ttls, err := p.etcd.Renew(ctx, idsAt(all, places))
	if err != nil {
		return err
	}
	for n, i := range places {
		result.TTLs[i] = cmp.Or(ttls[n], state.Unsettled)
	}
	if refused := withoutTTL(places, ttls); len(refused) > 0 && !p.lags() {
		if ttls, revision, err := p.etcd.GrantedTTLs(ctx, idsAt(all, refused)); err == nil {
			p.confirmEnds(ctx, revision, withoutTTL(refused, ttls), result)
		}
	}
	return nil
}

func idsAt(all []state.KeepAlive, places []int) []int64 {
	ids := make([]int64, len(places))
	for n, i := range places {
		ids[n] = all[i].ID
	}
	return ids
}

func withoutTTL(places []int, ttls []int64) (without []int) {
	for n, i := range places {
		if ttls[n] == 0 {
			without = append(without, i)
		}
	}
	return without
}

// lags reports whether the mirror still lacks what keep-alives last waited for.
func (p *proxy) lags() bool { return p.mark().Revision < p.missed.Load() }

// confirmEnds answers the keep-alives of leases that had ended by a revision, if the mirror soon has that, and so lacks their keys.
// Renewals wait with it, so it gives up at once while the mirror lags.
func (p *proxy) confirmEnds(ctx context.Context, revision int64, places []int, result *state.Result) {
	if len(places) == 0 || p.lags() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, deletionsLimit)
	defer cancel()
	mark, err := p.awaitRevision(ctx, revision)
	if err != nil {
		p.missed.Store(revision)
		return
	}
	for _, i := range places {
		result.TTLs[i], result.Index, result.Revision = 0, mark.Index, mark.Revision
	}
}
