package client

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/clientwire/rules"
	"github.com/swapline/swapline/internal/wait"
)

// ErrLeaseLost says that the store has ended a registration's lease, or has refused to renew it for a whole
// TTL, or no longer has its keys on it. Another may hold its keys now.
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

	// keys are sorted. claimedIn is the cluster in which they were last seen on the lease, or zero before the claim.
	keys      []string
	claimedIn atomic.Uint64

	// These belong to whoever renews. ttl is what the store has last granted, and filedIn the cluster in the file.
	ttl     time.Duration
	file    leaseFile
	purpose uint32
	filedIn uint64
	// failingSince is zero unless the last looks at the keys have failed.
	failingSince time.Time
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
	r := &Registration{
		client: c, stopped: make(chan struct{}),
		keys: slices.Sorted(maps.Keys(options.Keys)), file: file, purpose: options.purpose(),
	}
	if err := r.takeLease(ctx, options.TTL); err != nil {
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
	return r.lose()
}

func (r *Registration) lose() error {
	r.end(ErrLeaseLost)
	return ErrLeaseLost
}

func (r *Registration) noteRenewal(sent time.Time, seconds int64) {
	r.ttl = time.Duration(seconds) * time.Second
	r.heldUntil.Store(new(sent.Add(r.ttl)))
}

// takeLease renews the lease in the file, or else is granted a new one.
func (r *Registration) takeLease(ctx context.Context, ttl time.Duration) error {
	if resumed, err := r.resumeLease(ctx); resumed || err != nil && !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		return err
	}
	sent := time.Now()
	grant, err := r.client.Grant(ctx, int64((ttl+time.Second-1)/time.Second))
	if err != nil {
		return err
	}
	r.lease, r.filedIn = grant.ID, 0
	r.noteRenewal(sent, grant.TTL)
	return r.saveLease(grant.GetClusterId())
}

// resumeLease takes up the lease in the file, or revokes it if it had another purpose.
func (r *Registration) resumeLease(ctx context.Context) (resumed bool, _ error) {
	var purpose uint32
	r.filedIn, r.lease, purpose = r.file.read()
	if r.lease == 0 {
		return false, nil
	}
	sent := time.Now()
	reply, err := r.client.KeepAliveOnce(ctx, r.lease)
	if err != nil {
		return false, err
	}
	if reply.GetClusterId() != r.filedIn { // after a restore, only the keys tell the lease from a stranger's
		if held, err := r.holdsKeys(ctx); err != nil || !held || len(r.keys) == 0 {
			return false, err
		}
	}
	if purpose != r.purpose {
		_, err = r.client.Revoke(ctx, r.lease)
		return false, err
	}
	r.noteRenewal(sent, reply.TTL)
	return true, r.saveLease(reply.GetClusterId())
}

// saveLease brings the file up to date.
func (r *Registration) saveLease(cluster uint64) error {
	if cluster == r.filedIn {
		return nil
	}
	if err := r.file.write(cluster, r.lease, r.purpose); err != nil {
		return err
	}
	r.filedIn = cluster
	return nil
}

func (r *Registration) keepAlive() {
	var refusedSince time.Time
	for failures := 1; ; failures++ {
		before := r.HeldUntil()
		err := r.renewOnOneStream()
		if r.life.Err() != nil {
			return
		}
		if errors.Is(err, errUnanswered) { // as in an outage, which is no reason to give up
			failures, refusedSince = 0, time.Time{}
			continue
		}
		// The stream outlasts failures by itself. So this is the store's refusal, which an operator may yet mend.
		if refusedSince.IsZero() || r.HeldUntil().After(before) {
			failures, refusedSince = 1, time.Now()
		}
		if time.Since(refusedSince) >= r.ttl {
			r.end(fmt.Errorf("%w, since it could not be renewed: %w", ErrLeaseLost, rpctypes.Error(err)))
			return
		}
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
			return r.lose()
		}
		if err := r.takeRenewal(ctx, sent, reply); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// look is holdsKeys. After each whole TTL in which that has failed, it asks once for the lease's keys instead.
func (r *Registration) look(ctx context.Context) (bool, error) {
	if !r.failingSince.IsZero() && time.Since(r.failingSince) >= r.ttl {
		r.failingSince = time.Time{}
		return r.listsKeys(ctx)
	}
	held, err := r.holdsKeys(ctx)
	if err == nil {
		r.failingSince = time.Time{}
	} else if r.failingSince.IsZero() {
		r.failingSince = time.Now()
	}
	return held, err
}

// takeRenewal moves HeldUntil, and looks whether the keys are still on the lease.
func (r *Registration) takeRenewal(ctx context.Context, sent time.Time, reply *pb.LeaseKeepAliveResponse) error {
	cluster, claimedIn := reply.Header.GetClusterId(), r.claimedIn.Load()
	if claimedIn == 0 || claimedIn == cluster {
		r.noteRenewal(sent, reply.TTL)
	}
	if claimedIn == 0 {
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, r.ttl/4) // which must not hold up the next renewal
	defer cancel()
	held, err := r.look(brief)
	switch {
	case err == nil && !held:
		return r.lose()
	case err != nil && claimedIn == cluster:
		return nil // the next renewal looks again
	case err != nil && brief.Err() != nil:
		return errUnanswered
	case err != nil: // a backup can have the lease from before its claim, so there the renewal counts only with the keys
		return err
	}
	r.claimedIn.Store(cluster)
	r.noteRenewal(sent, reply.TTL)
	if err := r.saveLease(cluster); err != nil {
		r.client.conn.pool.config.Logger.Warn("swapline: a lease's file is out of date", "error", err)
	}
	return nil
}
