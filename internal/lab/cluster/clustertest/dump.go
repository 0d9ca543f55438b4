package clustertest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A Dump describes a store through its API alone, so that two stores can be compared line by line.
type Dump struct {
	T     testing.TB
	Lines []string
}

// Add adds one line.
func (d *Dump) Add(parts ...any) { d.Lines = append(d.Lines, fmt.Sprintln(parts...)) }

func (d *Dump) must(err error) {
	if d.T.Helper(); err != nil {
		d.T.Fatal(err)
	}
}

func describe(kv *mvccpb.KeyValue) string {
	return fmt.Sprintf("%q %.40q %x %d %d %d %d", kv.Key, kv.Value, sha256.Sum256(kv.Value), kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease)
}

// Keys adds the keys under a prefix at a revision, or the error. It returns the store's revision, or zero after an error.
func (d *Dump) Keys(ctx context.Context, c *clientv3.Client, prefix string, revision int64) (newest int64) {
	all, err := c.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(revision))
	if d.Add(revision, err); err != nil {
		return 0
	}
	d.Add(all.Header.Revision, all.Count)
	for _, kv := range all.Kvs {
		d.Add(describe(kv))
	}
	return all.Header.Revision
}

// Events adds the events under a prefix, from one revision through another that has some.
func (d *Dump) Events(ctx context.Context, c *clientv3.Client, prefix string, from, through int64, options ...clientv3.OpOption) {
	d.T.Helper()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for events := range c.Watch(ctx, prefix, append(options, clientv3.WithPrefix(), clientv3.WithRev(from))...) {
		d.must(events.Err())
		for _, e := range events.Events {
			d.Add(e.Type, describe(e.Kv), e.PrevKv.GetModRevision())
		}
		if events.Events[len(events.Events)-1].Kv.ModRevision == through {
			return
		}
	}
	d.T.Fatalf("the watch ended before revision %d", through)
}

// Leases adds each lease, with its TTL and its keys.
func (d *Dump) Leases(ctx context.Context, c *clientv3.Client) {
	d.T.Helper()
	leases, err := c.Leases(ctx)
	d.must(err)
	slices.SortFunc(leases.Leases, func(a, b clientv3.LeaseStatus) int { return cmp.Compare(a.ID, b.ID) })
	for _, lease := range leases.Leases {
		held, err := c.TimeToLive(ctx, lease.ID, clientv3.WithAttachedKeys())
		d.must(err)
		slices.SortFunc(held.Keys, slices.Compare)
		d.Add(lease.ID, held.GrantedTTL, held.Keys)
	}
}
