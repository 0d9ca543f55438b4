package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// etcd's bounds on a TTL, in seconds, at its default election timeout.
const (
	minTTL = 2
	maxTTL = 9_000_000_000
)

const leaseIDBytes = 8

// A LeaseStamp names one renewal of one lease.
type LeaseStamp struct {
	ID      int64
	Renewed uint64 // the log index of the grant or the last renewal
}

// A LeaseChange is a lease as a grant, a renewal or its end left it.
type LeaseChange struct {
	LeaseStamp
	TTL int64 // seconds; 0 if the lease has ended
	// Client is that of the last [KeepAlive], or zero.
	Client uint32
	// Owner stands for the user who was granted it: see ownerOf. It is zero if no cap counts the lease.
	Owner uint64
}

// LeaseEnds counts leases that expired or were revoked while they had keys.
type LeaseEnds struct {
	Leases, Keys int64
	Revision     int64 // at which the first lease's keys were deleted
}

// Add counts in ends that came later.
func (e *LeaseEnds) Add(later LeaseEnds) {
	e.Leases, e.Keys, e.Revision = e.Leases+later.Leases, e.Keys+later.Keys, cmp.Or(e.Revision, later.Revision)
}

// leaseKey is a key of schema.LeaseKeysBucket or, with a nil key, of schema.LeaseBucket.
func leaseKey(id int64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, leaseIDBytes+len(key)), uint64(id)), key...)
}

func decodeLease(key, value []byte) (LeaseChange, error) {
	d := schema.Decoder{Rest: value}
	l := LeaseChange{TTL: d.Int()}
	if l.Renewed = d.Uint(); len(d.Rest) > 0 {
		l.Client, l.Owner = uint32(d.Uint()), d.Uint()
	}
	if d.Bad || len(key) != leaseIDBytes {
		return LeaseChange{}, schema.Damaged("malformed lease")
	}
	l.ID = int64(binary.BigEndian.Uint64(key))
	return l, nil
}

func storeLease(b *backend.Batch, l LeaseChange) {
	entry := binary.BigEndian.AppendUint64(make([]byte, 0, 32), uint64(l.ID))
	entry = schema.AppendInt(schema.AppendInt(entry, l.TTL), int64(l.Renewed))
	if l.Client != 0 || l.Owner != 0 { // only guarded commands set these
		entry = schema.AppendInt(schema.AppendInt(entry, int64(l.Client)), int64(l.Owner))
	}
	b.Put(schema.LeaseBucket, entry[:leaseIDBytes:leaseIDBytes], entry[leaseIDBytes:])
}

// findLease returns a TTL of 0 for an unknown lease.
func findLease(r backend.Reader, id int64) (LeaseChange, error) {
	key := leaseKey(id, nil)
	value, err := r.Get(schema.LeaseBucket, key)
	if value == nil {
		return LeaseChange{}, err
	}
	return decodeLease(key, value)
}

func requireLease(r backend.Reader, id int64) (LeaseChange, error) {
	l, err := findLease(r, id)
	if err == nil && l.TTL == 0 {
		err = rpctypes.ErrGRPCLeaseNotFound
	}
	return l, err
}

// Leases visits every lease.
func Leases(r backend.Reader, visit func(LeaseChange)) error {
	return schema.Scan(r, schema.LeaseBucket, schema.Span{}, func(key, value []byte) (bool, error) {
		l, err := decodeLease(key, value)
		if err == nil {
			visit(l)
		}
		return true, err
	})
}

// attachedKeys visits a lease's keys from a key on, in order. They are borrowed.
func attachedKeys(r backend.Reader, id int64, from []byte, visit func(key []byte) (more bool, err error)) error {
	start := leaseKey(id, from)
	return schema.Scan(r, schema.LeaseKeysBucket, schema.Span{From: start}, func(key, _ []byte) (bool, error) {
		if !bytes.HasPrefix(key, start[:leaseIDBytes]) {
			return false, nil
		}
		return visit(key[leaseIDBytes:])
	})
}

// LeaseHasKeys reports whether at least n keys are attached to a lease.
func LeaseHasKeys(r backend.Reader, id int64, n int) (bool, error) {
	err := attachedKeys(r, id, nil, func([]byte) (bool, error) { n--; return n > 0, nil })
	return n <= 0, err
}

func (u *update) grant(req *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	if req.TTL > maxTTL {
		return nil, rpctypes.ErrGRPCLeaseTTLTooLarge
	}
	id, err := u.freeLeaseID(req.ID)
	if err != nil {
		return nil, err
	}
	owner, err := u.admitLease()
	if err != nil {
		return nil, err
	}
	ttl := max(req.TTL, minTTL)
	u.stamp(LeaseChange{LeaseStamp: LeaseStamp{ID: id}, TTL: ttl, Owner: owner})
	return &pb.LeaseGrantResponse{Header: u.header(), ID: id, TTL: ttl}, nil
}

// freeLeaseID checks the ID that a client asked for, or picks one from the
// cluster ID and the log index. Picked IDs do not repeat, and a client that
// outlives a restore is unlikely to find its old ID given to another.
func (u *update) freeLeaseID(wanted int64) (int64, error) {
	if wanted != 0 {
		l, err := findLease(u.r, wanted)
		if l.TTL != 0 {
			err = rpctypes.ErrGRPCLeaseExist
		}
		return wanted, err
	}
	cluster, err := ClusterID(u.r)
	if err != nil {
		return 0, err
	}
	const stride = 1 << 40 // more entries than a log will ever have
	for n := cluster*stride + u.index; ; n += stride + 1 {
		id := max(int64(n&math.MaxInt64), 1)
		if l, err := findLease(u.r, id); l.TTL == 0 {
			return id, err
		}
	}
}

// stamp records that a lease was granted or renewed by this command.
func (u *update) stamp(l LeaseChange) {
	l.Renewed = u.index
	storeLease(u.batch, l)
	u.effects.Leases = append(u.effects.Leases, l)
}

func decodeInts(body []byte) ([]int64, error) {
	ints := make([]int64, 0, len(body)/8)
	d := schema.Decoder{Rest: body}
	for len(d.Rest) > 0 {
		ints = append(ints, d.Int())
	}
	if d.Bad {
		return nil, schema.ErrMalformed
	}
	return ints, nil
}

func (u *update) renew(body []byte) (ttls []int64, err error) {
	ids, err := decodeInts(body)
	if err != nil {
		return nil, err
	}
	ttls = make([]int64, len(ids))
	for i, id := range ids {
		l, err := findLease(u.r, id)
		if err != nil {
			return nil, err
		}
		if ttls[i] = l.TTL; l.TTL != 0 {
			u.stamp(l)
		}
	}
	return ttls, nil
}

func (u *update) expire(body []byte) error {
	pairs, err := decodeInts(body)
	if err != nil || len(pairs)%2 != 0 {
		return schema.ErrMalformed
	}
	if u.guarded {
		if hold, err := LeaseHold(u.r); err != nil || hold.Held() {
			return err
		}
	}
	for ; len(pairs) > 0; pairs = pairs[2:] {
		l, err := findLease(u.r, pairs[0])
		if err == nil && l.TTL != 0 && l.Renewed == uint64(pairs[1]) {
			err = u.endLease(l)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (u *update) revoke(req *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	l, err := requireLease(u.r, req.ID)
	if err != nil {
		return nil, err
	}
	if err := u.endLease(l); err != nil {
		return nil, err
	}
	return &pb.LeaseRevokeResponse{Header: u.header()}, nil
}

// endLease removes a lease, and deletes its keys in a revision of their own.
func (u *update) endLease(l LeaseChange) error {
	id := l.ID
	u.base, u.changes = u.revision, 0
	deleted, err := u.deleteAll(nil, func(from []byte, visit func(*version) (bool, error)) error {
		return attachedKeys(u.r, id, from, func(key []byte) (bool, error) {
			v, err := u.replaced(key)
			if err != nil {
				return false, err
			}
			if v.lease != id {
				return false, schema.Damaged("a lease lists a key that is not attached to it")
			}
			return visit(&v)
		})
	})
	if err != nil {
		return err
	}
	if deleted > 0 {
		u.effects.LeaseEnds.Add(LeaseEnds{Leases: 1, Keys: deleted, Revision: u.revision})
	}
	u.releaseLease(l)
	u.batch.Delete(schema.LeaseBucket, leaseKey(id, nil))
	u.effects.Leases = append(u.effects.Leases, LeaseChange{LeaseStamp: LeaseStamp{id, u.index}})
	return nil
}

func (q *query) timeToLive(req *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	l, err := findLease(q.r, req.ID)
	reply := &pb.LeaseTimeToLiveResponse{Header: q.header(), ID: req.ID, TTL: l.TTL, GrantedTTL: l.TTL}
	if l.TTL == 0 {
		reply.TTL = -1
	} else if req.Keys {
		err = attachedKeys(q.r, req.ID, nil, func(key []byte) (bool, error) {
			reply.Keys = append(reply.Keys, bytes.Clone(key))
			return true, q.spend(len(key))
		})
	}
	return reply, err
}

func (q *query) listLeases() (*pb.LeaseLeasesResponse, error) {
	reply := &pb.LeaseLeasesResponse{Header: q.header()}
	err := Leases(q.r, func(l LeaseChange) {
		reply.Leases = append(reply.Leases, &pb.LeaseStatus{ID: l.ID})
	})
	return reply, err
}
