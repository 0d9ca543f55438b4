package state

import (
	"bytes"
	"cmp"
	"context"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A hasher digests logical state: what can be read, not how it is stored.
type hasher struct {
	*query
	digest  *xxhash.Digest
	scratch []byte
}

// Hash digests all replicated state. Replicas at one index have equal hashes,
// however far their sweeps have got, and whatever their builds: one that differs
// stops serving, so another way of hashing needs a new cluster version.
func Hash(ctx context.Context, r backend.Reader) (uint64, error) {
	h := hasher{query: &query{keyspace: keyspaceOf(r), ctx: ctx}, digest: xxhash.New()}
	h.add(nil, nil, h.revision, h.floor)
	if err := h.addHistory(h.revision); err != nil {
		return 0, err
	}
	err := h.eachLive(schema.Span{}, h.revision, func(v *version) (bool, error) {
		h.addVersion(v, nil)
		return true, nil
	})
	if err != nil {
		return 0, err
	}
	for _, b := range schema.PlainBuckets {
		if err := h.addBucket(b); err != nil {
			return 0, err
		}
	}
	return h.digest.Sum64(), nil
}

// HashChanges digests the changes after a revision that is not below the floor, through another.
// It stops at the end of an earlier one once it has read so many bytes, and returns the last that it covers.
func HashChanges(ctx context.Context, r backend.Reader, after, through int64, bytes int) (hash uint64, last int64, err error) {
	h := hasher{query: &query{keyspace: keyspaceOf(r), ctx: ctx}, digest: xxhash.New()}
	turn := cores.Turn{Rank: cores.Deferrable}
	err = h.records(locator{revision: after + 1}, func(v *version) (bool, error) {
		if v.at.revision > through {
			return false, nil
		}
		h.addVersion(v, v.value)
		if bytes -= len(h.scratch) + len(v.value); bytes <= 0 {
			through = v.at.revision
		}
		turn.Step()
		return true, h.step()
	})
	return h.digest.Sum64(), through, err
}

func (q *query) hashKV(req *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	revision, err := q.resolve(req.Revision)
	if err != nil {
		return nil, err
	}
	h := hasher{query: q, digest: xxhash.New()}
	if err := h.addHistory(revision); err != nil {
		return nil, err
	}
	last, err := q.lastCompaction()
	return &pb.HashKVResponse{Header: q.header(), Hash: uint32(h.digest.Sum64()), CompactRevision: last, HashRevision: revision}, err
}

func (h *hasher) add(key, value []byte, numbers ...int64) {
	h.scratch = schema.AppendInt(schema.AppendBytes(h.scratch[:0], key), int64(len(value)))
	for _, n := range numbers {
		h.scratch = schema.AppendInt(h.scratch, n)
	}
	_, _ = h.digest.Write(h.scratch) // a digest never fails
	_, _ = h.digest.Write(value)
}

func (h *hasher) addVersion(v *version, value []byte) {
	h.add(v.key, value, v.at.revision, int64(v.at.sub), v.number, v.created, v.lease)
}

// addHistory digests the records up to a revision that a finished sweep leaves.
func (h *hasher) addHistory(revision int64) error {
	cursor, err := loadSweepCursor(h.keyspace)
	if err != nil {
		return err
	}
	return h.records(locator{}, func(v *version) (bool, error) {
		if v.at.revision > revision {
			return false, nil
		}
		if !cursor.done() {
			if compacted, err := h.compacted(v); err != nil || compacted {
				return true, cmp.Or(err, h.step())
			}
		}
		h.addVersion(v, v.value)
		return true, h.step()
	})
}

func (h *hasher) addBucket(b backend.Bucket) error {
	return schema.Scan(h.r, b, schema.Span{}, func(key, value []byte) (bool, error) {
		if b != schema.MetaBucket || !bytes.Equal(key, schema.SweepKey) && !bytes.HasPrefix(key, schema.ClosedDigests.From) {
			h.add(key, value, int64(b))
		}
		return true, h.step()
	})
}
