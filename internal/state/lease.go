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
	Renewed uint64 // the log index of the grant, the last renewal or a [StampLeases]; or Unstamped
}

// A LeaseChange is a lease as a grant, a renewal or its end left it.
type LeaseChange struct {
	LeaseStamp
	TTL int64 // seconds; 0 if the lease has ended
	// OnlyStamped is set if the change is a [StampLeases], which gives the lease no more time.
	OnlyStamped bool
	// Client is that of the [KeepAlive]. The file has that of the last one which took a stamp away.
	Client uint32
	// Owner stands for the user who was granted it: see ownerOf. It is zero if no cap counts the lease.
	Owner uint64
}

// leaseKey is a key of leaseKeysBucket or, with a nil key, of leaseBucket.
func leaseKey(id int64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, leaseIDBytes+len(key)), uint64(id)), key...)
}

func decodeLease(key, value []byte) (LeaseChange, error) {
	d := schema.Decoder{Rest: value}
	ttl, renewed := d.Int(), d.Uint()
	var owner, client uint64
	if len(d.Rest) > 0 {
		owner = d.Uint()
	}
	if len(d.Rest) > 0 {
		client = d.Uint()
	}
	if d.Bad || len(key) != leaseIDBytes {
		return LeaseChange{}, schema.Damaged("malformed lease")
	}
	return LeaseChange{LeaseStamp: LeaseStamp{int64(binary.BigEndian.Uint64(key)), renewed}, TTL: ttl, Client: uint32(client), Owner: owner}, nil
}

func storeLease(b *backend.Batch, l LeaseChange) {
	entry := binary.BigEndian.AppendUint64(make([]byte, 0, 48), uint64(l.ID))
	entry = schema.AppendInt(schema.AppendInt(entry, l.TTL), int64(l.Renewed))
	if l.Owner != 0 || l.Client != 0 { // neither before cluster version 4
		entry = schema.AppendInt(entry, int64(l.Owner))
	}
	if l.Client != 0 {
		entry = schema.AppendInt(entry, int64(l.Client))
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
	return eachLease(r, func(l LeaseChange) error {
		visit(l)
		return nil
	})
}

func eachLease(r backend.Reader, visit func(LeaseChange) error) error {
	return schema.Scan(r, schema.LeaseBucket, schema.Span{}, func(key, value []byte) (bool, error) {
		l, err := decodeLease(key, value)
		if err == nil {
			err = visit(l)
		}
		return true, err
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
	if job, err := loadJobCursor(u.r); err != nil {
		return nil, err
	} else if job.expiring == id {
		return nil, ErrBehindJob
	}
	owner, err := u.admitLease()
	if err != nil {
		return nil, err
	}
	ttl := max(req.TTL, minTTL)
	u.setLease(LeaseChange{LeaseStamp: LeaseStamp{id, u.index}, TTL: ttl, Owner: owner})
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

func (u *update) setLease(l LeaseChange) {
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

// renewLease returns a TTL of 0 for an unknown lease.
func (u *update) renewLease(s LeaseStamp, client uint32) (ttl int64, _ error) {
	value, err := u.batch.Recall(schema.LeaseBucket, uint64(s.ID), make([]byte, 0, 32))
	if value == nil {
		return 0, err
	}
	l, err := decodeLease(leaseKey(s.ID, nil), value)
	switch l.Client = client; {
	case l.TTL == 0:
	case l.Renewed == s.Renewed:
		u.effects.Leases = append(u.effects.Leases, l)
	default:
		u.setLease(LeaseChange{LeaseStamp: s, TTL: l.TTL, Client: client, Owner: l.Owner})
	}
	return l.TTL, err
}

func (u *update) revoke(req *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	if err := u.once(0, func() error { _, err := requireLease(u.r, req.ID); return err }); err != nil {
		return nil, err
	}
	if err := u.scan(func(from []byte) error { return u.deleteKeysOf(req.ID, listOf(u.r, req.ID), from) }); err != nil {
		return nil, err
	}
	err := u.once(writeWork, func() error { u.dropLease(req.ID); return u.show() })
	return &pb.LeaseRevokeResponse{Header: u.header()}, err
}

// deleteKeysOf deletes a lease's keys from a key on. They have their revision to themselves.
func (u *update) deleteKeysOf(id int64, keys keySource, from []byte) error {
	return u.deleteAll(0, from, func(from []byte, visit func(*version) (bool, error)) error {
		return keys.eachFrom(from, func(key []byte) (bool, error) {
			if err := u.reach(key, true); err != nil {
				return false, err
			}
			if u.guessing {
				return true, u.exertForDeletion(key)
			}
			v, err := u.newest(key)
			if err != nil {
				return false, err
			}
			if v.lease != id {
				return false, schema.Damaged("a lease lists a key that is not attached to it")
			}
			return visit(&v)
		})
	})
}

func (u *update) dropLease(id int64) {
	u.releaseLease(id)
	u.batch.Delete(schema.LeaseBucket, leaseKey(id, nil))
	u.batch.DropNote(schema.LeaseKeysBucket, uint64(id))
	u.effects.Leases = append(u.effects.Leases, LeaseChange{LeaseStamp: LeaseStamp{id, u.index}})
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
	const leaseStatusBytes = 48
	reply := &pb.LeaseLeasesResponse{Header: q.header()}
	err := eachLease(q.r, func(l LeaseChange) error {
		reply.Leases = append(reply.Leases, &pb.LeaseStatus{ID: l.ID})
		return cmp.Or(q.hold(len(reply.Leases)*leaseStatusBytes), q.step())
	})
	return reply, err
}
