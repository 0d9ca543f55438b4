package client

// A registration's claim is its keys on its lease. The lease alone proves nothing: a key can be deleted, overwritten or
// lost in a restore while its lease lives.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// ErrKeyHeld refuses the Put of a key that is not among a registration's own, and is on another lease.
var ErrKeyHeld = errors.New("swapline: another lease holds the key")

// Put writes a key under the lease, if all of the registration's keys are still on that.
// So it cannot overwrite a successor's. If they are not, the registration ends with [ErrLeaseLost].
// Once it has ended, Put returns Err: a successor with the same file has the same lease.
func (r *Registration) Put(ctx context.Context, key, value string) error {
	if r.Err() != nil {
		return r.Err()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.life, cancel)()
	if err := r.put(ctx, key, value); err != nil {
		return cmp.Or(r.Err(), err)
	}
	return nil
}

func (r *Registration) put(ctx context.Context, key, value string) error {
	_, claimed := slices.BinarySearch(r.keys, key)
	for holder := r.lease; ; {
		conditions := r.onLease()
		if !claimed {
			conditions = append(conditions, clientv3.Compare(clientv3.LeaseValue(key), "=", holder))
		}
		put, err := r.client.Txn(ctx).If(conditions...).Then(clientv3.OpPut(key, value, clientv3.WithLease(r.lease))).Commit()
		switch {
		case err != nil || put.Succeeded:
			return r.noteLoss(err)
		case claimed:
			return r.lose()
		}
		if holder, err = r.holderOf(ctx, key); err != nil {
			return err
		}
	}
}

// holderOf returns the lease of a key beside the claim, which is the registration's own or none.
func (r *Registration) holderOf(ctx context.Context, key string) (clientv3.LeaseID, error) {
	found, err := r.client.Txn(ctx).If(r.onLease()...).Then(clientv3.OpGet(key)).Commit()
	if err != nil {
		return 0, err
	}
	if !found.Succeeded {
		return 0, r.lose()
	}
	kvs := found.Responses[0].GetResponseRange().Kvs
	if len(kvs) == 0 {
		return clientv3.NoLease, nil
	}
	if holder := clientv3.LeaseID(kvs[0].Lease); holder == clientv3.NoLease || holder == r.lease {
		return holder, nil
	}
	if own, err := r.client.TimeToLive(ctx, r.lease); err == nil && own.TTL < 0 { // with no keys, nothing else tells
		return 0, r.noteLoss(rpctypes.ErrLeaseNotFound)
	}
	return 0, ErrKeyHeld
}

// onLease returns comparisons that hold while the claim does.
func (r *Registration) onLease() []clientv3.Cmp {
	conditions := make([]clientv3.Cmp, len(r.keys), len(r.keys)+1)
	for i, key := range r.keys {
		conditions[i] = clientv3.Compare(clientv3.LeaseValue(key), "=", r.lease)
	}
	return conditions
}

// holdsKeys asks the store whether the claim holds.
func (r *Registration) holdsKeys(ctx context.Context) (bool, error) {
	if len(r.keys) == 0 {
		return true, nil
	}
	// With no read in it, a transaction may be answered from an old state.
	found, err := r.client.Txn(ctx).If(r.onLease()...).Then(clientv3.OpGet(r.keys[0], clientv3.WithCountOnly())).Commit()
	return err == nil && found.Succeeded, err
}

// listsKeys is holdsKeys by a call that no rate limit counts, and that needs no right to the keys which are gone.
// It costs the leader a question, and lists all that Put has added too.
func (r *Registration) listsKeys(ctx context.Context) (bool, error) {
	lease, err := r.client.TimeToLive(ctx, r.lease, clientv3.WithAttachedKeys())
	if err != nil {
		return false, err
	}
	listed := make(map[string]bool, len(lease.Keys))
	for _, key := range lease.Keys {
		listed[string(key)] = true
	}
	return !slices.ContainsFunc(r.keys, func(key string) bool { return !listed[key] }), nil
}

// claim writes the keys once no other lease has any.
func (r *Registration) claim(ctx context.Context, values map[string]string) error {
	var gets, puts []clientv3.Op
	for _, key := range r.keys {
		gets = append(gets, clientv3.OpGet(key))
		puts = append(puts, clientv3.OpPut(key, values[key], clientv3.WithLease(r.lease)))
	}
	for {
		found, err := r.client.Txn(ctx).Then(gets...).Commit()
		if err != nil {
			return err
		}
		unchanged, taken := r.examine(found)
		if taken != "" {
			if err := r.awaitChange(ctx, taken, found.Header.Revision); err != nil {
				return err
			}
			continue
		}
		claimed, err := r.client.Txn(ctx).If(unchanged...).Then(puts...).Commit()
		if err != nil {
			return r.noteLoss(err)
		}
		if claimed.Succeeded {
			r.token = claimed.Header.Revision
			r.claimedIn.Store(claimed.Header.ClusterId)
			return nil
		}
	}
}

// examine returns comparisons that hold while the keys are as they were found, or else a key that another lease has.
func (r *Registration) examine(found *clientv3.TxnResponse) (unchanged []clientv3.Cmp, taken string) {
	for i, key := range r.keys {
		var modified int64
		for _, kv := range found.Responses[i].GetResponseRange().Kvs {
			if kv.Lease != 0 && kv.Lease != int64(r.lease) {
				return nil, key
			}
			modified = kv.ModRevision
		}
		unchanged = append(unchanged, clientv3.Compare(clientv3.ModRevision(key), "=", modified))
	}
	return unchanged, ""
}

func (r *Registration) awaitChange(ctx context.Context, key string, after int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	select {
	case change := <-r.client.Watch(ctx, key, clientv3.WithRev(after+1)):
		if change.CompactRevision != 0 {
			return nil
		}
		return errors.Join(change.Err(), ctx.Err())
	case <-r.Done():
		return r.Err()
	}
}
