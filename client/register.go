package client

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/clientwire/rules"
	"github.com/swapline/swapline/internal/wait"
)

// ErrLeaseLost says that the store has ended a registration's lease, or has refused to renew it until its time
// ran out, or was restored without its keys. Another may hold its keys now.
var ErrLeaseLost = errors.New("swapline: the lease is lost")

var errUnanswered = errors.New("swapline: a renewal has had no answer for a whole TTL")

// RegisterOptions describe a [Registration].
type RegisterOptions struct {
	// TTL is how long the keys outlast the program. It is rounded up to whole seconds.
	TTL time.Duration
	// Keys are written under the lease, all at once.
	Keys map[string]string
	// File, if set, remembers the lease, so that a program which restarts within the TTL keeps it.
	// One that restarts with another TTL or other keys revokes it, and takes a new one.
	File string
}

// purpose is a checksum of what a lease is taken for.
func (o RegisterOptions) purpose() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %q", o.TTL, slices.Sorted(maps.Keys(o.Keys))))
}

// A Registration is a lease that is being renewed, and its keys. Unlike etcd's session it does not give up in an
// outage, since the store ends no lease then. A holder that must stop when it cannot be sure goes by HeldUntil.
type Registration struct {
	client    *Client
	lease     clientv3.LeaseID
	token     int64
	heldUntil atomic.Pointer[time.Time]
	life      context.Context
	end       context.CancelCauseFunc
	stopped   chan struct{}

	// ttl is what the store has last granted. It belongs to whoever renews.
	ttl time.Duration

	// gets read the keys. claimedIn is the cluster in which they were last seen on the lease, or zero before the claim.
	gets      []clientv3.Op
	claimedIn atomic.Uint64
}

// Register takes a lease, waits until no other lease holds any of the keys, and writes them.
// ctx bounds only that. The lease is renewed until it is lost, or the registration or the client is closed.
func (c *Client) Register(ctx context.Context, options RegisterOptions) (*Registration, error) {
	if options.TTL <= 0 {
		return nil, errors.New("swapline: a registration needs a TTL")
	}
	if hasToken(ctx) {
		return nil, errTokenInContext
	}
	file, err := openLeaseFile(options.File)
	if err != nil {
		return nil, err
	}
	r := &Registration{client: c, stopped: make(chan struct{})}
	if err := r.takeLease(ctx, file, options); err != nil {
		file.close()
		return nil, err
	}
	r.life, r.end = context.WithCancelCause(c.Ctx())
	go func() {
		defer close(r.stopped)
		defer file.close()
		r.keepAlive()
	}()
	if err := r.claim(ctx, options.Keys); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Lease returns the lease's ID.
func (r *Registration) Lease() clientv3.LeaseID { return r.lease }

// Token is a fencing token: it is greater than that of any earlier holder of the keys.
func (r *Registration) Token() int64 { return r.token }

// HeldUntil returns the time before which the lease cannot expire. Past it, the lease may or may not have.
func (r *Registration) HeldUntil() time.Time { return *r.heldUntil.Load() }

// Done is closed once the lease is no longer renewed, and Err then says why: [ErrLeaseLost], or that it was closed.
func (r *Registration) Done() <-chan struct{} { return r.life.Done() }

// Err is nil until Done is closed.
func (r *Registration) Err() error { return context.Cause(r.life) }

// Put writes a key under the lease.
// The store refuses that once the lease has ended, so it cannot overwrite a successor's.
func (r *Registration) Put(ctx context.Context, key, value string) error {
	_, err := r.client.Put(ctx, key, value, clientv3.WithLease(r.lease))
	return r.noteLoss(err)
}

// Close stops renewing. The keys stay for the rest of the TTL, in which a restart can take them up.
func (r *Registration) Close() {
	r.end(ErrClosed)
	<-r.stopped
}

// Revoke is Close, and deletes the keys at once.
func (r *Registration) Revoke(ctx context.Context) error {
	r.Close()
	_, err := r.client.Revoke(ctx, r.lease)
	if errors.Is(err, rpctypes.ErrLeaseNotFound) {
		return nil
	}
	return err
}

func (r *Registration) noteLoss(err error) error {
	if !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		return err
	}
	r.end(ErrLeaseLost)
	return ErrLeaseLost
}

func (r *Registration) noteRenewal(sent time.Time, seconds int64) {
	r.ttl = time.Duration(seconds) * time.Second
	r.heldUntil.Store(new(sent.Add(r.ttl)))
}

// takeLease renews the lease in the file, or else is granted a new one.
func (r *Registration) takeLease(ctx context.Context, file leaseFile, options RegisterOptions) error {
	seconds := int64((options.TTL + time.Second - 1) / time.Second)
	if cluster, id, purpose := file.read(); id != 0 {
		sent := time.Now()
		reply, err := r.client.KeepAliveOnce(ctx, id)
		if err == nil && reply.GetClusterId() == cluster {
			if purpose == options.purpose() {
				r.lease = id
				r.noteRenewal(sent, reply.TTL)
				return nil
			}
			_, err = r.client.Revoke(ctx, id)
		}
		if err != nil && !errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return err
		}
	}
	sent := time.Now()
	grant, err := r.client.Grant(ctx, seconds)
	if err != nil {
		return err
	}
	r.lease = grant.ID
	r.noteRenewal(sent, grant.TTL)
	return file.write(grant.GetClusterId(), grant.ID, options.purpose())
}

func (r *Registration) keepAlive() {
	for failures := 1; ; failures++ {
		before := r.HeldUntil()
		err := r.renewOnOneStream()
		for errors.Is(err, errUnanswered) { // as in an outage, which is no reason to give up
			err = r.renewOnOneStream()
		}
		if r.HeldUntil().After(before) {
			failures = 1
		}
		if failures >= mostMishaps && time.Now().After(r.HeldUntil()) {
			r.end(fmt.Errorf("%w, since it could not be renewed: %w", ErrLeaseLost, rpctypes.Error(err)))
		}
		if r.life.Err() != nil {
			return
		}
		// The stream outlasts failures by itself. So this is a refusal, which an operator may yet mend.
		r.client.conn.pool.config.Logger.Warn("swapline: a lease could not be renewed", "error", err)
		wait.Sleep(r.life, rules.BackOff(failures, rules.FirstRetry, rules.LongestRetry))
	}
}

func (r *Registration) renewOnOneStream() error {
	ctx, cancel := context.WithCancel(asGoClient(r.life))
	defer cancel()
	stream, err := pb.NewLeaseClient(r.client.conn).LeaseKeepAlive(ctx)
	if err != nil {
		return err
	}
	for wait.Sleep(ctx, rules.Spread(max(time.Until(r.HeldUntil())/3, 0))) {
		sent := time.Now()
		// A later answer could not move HeldUntil past the present, and a lost one would hide the lease's end for good.
		overdue := time.AfterFunc(r.ttl, cancel)
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(r.lease)}) // Recv says why it failed
		reply, err := stream.Recv()
		if !overdue.Stop() {
			return errUnanswered
		}
		if err != nil {
			return err
		}
		if reply.TTL <= 0 {
			return r.noteLoss(rpctypes.ErrLeaseNotFound)
		}
		if err := r.confirmClaim(ctx, reply.Header.GetClusterId()); err != nil {
			return r.noteLoss(err)
		}
		r.noteRenewal(sent, reply.TTL)
	}
	return ctx.Err()
}

// confirmClaim reads the keys if the cluster has been replaced. A backup can have the lease from before its claim.
func (r *Registration) confirmClaim(ctx context.Context, cluster uint64) error {
	if last := r.claimedIn.Load(); last == 0 || last == cluster {
		return nil
	}
	found, err := r.client.Txn(ctx).Then(r.gets...).Commit()
	if err != nil {
		return err
	}
	for _, response := range found.Responses {
		if kvs := response.GetResponseRange().Kvs; len(kvs) == 0 || kvs[0].Lease != int64(r.lease) {
			return rpctypes.ErrLeaseNotFound
		}
	}
	r.claimedIn.Store(cluster)
	return nil
}

// claim writes the keys once no other lease has any.
func (r *Registration) claim(ctx context.Context, keys map[string]string) error {
	var gets, puts []clientv3.Op
	names := slices.Sorted(maps.Keys(keys))
	for _, key := range names {
		gets = append(gets, clientv3.OpGet(key))
		puts = append(puts, clientv3.OpPut(key, keys[key], clientv3.WithLease(r.lease)))
	}
	for {
		found, err := r.client.Txn(ctx).Then(gets...).Commit()
		if err != nil {
			return err
		}
		unchanged, taken := r.examine(names, found)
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
			r.token, r.gets = claimed.Header.Revision, gets
			r.claimedIn.Store(claimed.Header.ClusterId)
			return nil
		}
	}
}

// examine returns comparisons that hold while the keys are as they were found, or else a key that another lease has.
func (r *Registration) examine(keys []string, found *clientv3.TxnResponse) (unchanged []clientv3.Cmp, taken string) {
	for i, key := range keys {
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

// A leaseFile is locked while its lease is renewed, since two programs with one
// lease would both take the keys for theirs.
// The zero value stands for no file.
type leaseFile struct{ *fileutil.LockedFile }

const leaseFileFormat = "cluster %016x lease %016x purpose %08x\n"

func openLeaseFile(path string) (leaseFile, error) {
	if path == "" {
		return leaseFile{}, nil
	}
	file, err := fileutil.TryLockFile(path, os.O_RDWR|os.O_CREATE, fileutil.PrivateFileMode)
	if err != nil {
		return leaseFile{}, fmt.Errorf("swapline: open %s: %w", path, err)
	}
	return leaseFile{file}, nil
}

// read gives no lease for a file that is empty or torn. The keys then come free within a TTL.
func (f leaseFile) read() (cluster uint64, lease clientv3.LeaseID, purpose uint32) {
	if f.LockedFile == nil {
		return 0, 0, 0
	}
	_, err := fmt.Fscanf(io.LimitReader(f, 100), "cluster %x lease %x purpose %x\n", &cluster, &lease, &purpose)
	if err != nil {
		return 0, 0, 0
	}
	return cluster, lease, purpose
}

func (f leaseFile) write(cluster uint64, lease clientv3.LeaseID, purpose uint32) error {
	if f.LockedFile == nil {
		return nil
	}
	if _, err := f.WriteAt(fmt.Appendf(nil, leaseFileFormat, cluster, int64(lease), purpose), 0); err != nil {
		return err
	}
	return f.Sync()
}

func (f leaseFile) close() {
	if f.LockedFile != nil {
		unlock(f.File)
		_ = f.Close() // all that it holds is synced
	}
}
