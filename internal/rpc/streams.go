package rpc

import (
	"math/bits"
	"math/rand/v2"
)

// A streamTable is a connection's open streams, by ID. It chains them through their own
// memory and starts with buckets inside the connection, so a call misses no cache for it.
// It must not be copied.
type streamTable struct {
	few   [4]*Stream
	many  []*Stream // nil, or more buckets in place of few
	count int
}

// bucketFactor is drawn at random, so that no client can choose IDs that share a bucket.
var bucketFactor = rand.Uint64() | 1

func (t *streamTable) buckets() []*Stream {
	if t.many == nil {
		return t.few[:]
	}
	return t.many
}

func (t *streamTable) bucket(id uint32) **Stream {
	const golden = 0x9E3779B97F4A7C15
	buckets, hash := t.buckets(), uint64(id)*bucketFactor
	bucket, _ := bits.Mul64((hash^hash>>32)*golden, uint64(len(buckets)))
	return &buckets[bucket]
}

// link returns what points to the stream with this ID, or else the end of its chain.
func (t *streamTable) link(id uint32) **Stream {
	link := t.bucket(id)
	for *link != nil && (*link).id != id {
		link = &(*link).next
	}
	return link
}

func (t *streamTable) get(id uint32) *Stream { return *t.link(id) }

// add needs a stream whose ID is new.
func (t *streamTable) add(s *Stream) {
	if old := t.buckets(); t.count == len(old) {
		t.many = make([]*Stream, 8*len(old))
		for moved := range chains(old) {
			t.push(moved)
		}
		clear(old)
	}
	t.push(s)
	t.count++
}

// push puts a stream first in its chain. So a short call ends without a look at the connection's lasting streams.
func (t *streamTable) push(s *Stream) {
	first := t.bucket(s.id)
	s.next, *first = *first, s
}

// remove does nothing if the stream is not there.
func (t *streamTable) remove(s *Stream) {
	if link := t.link(s.id); *link == s {
		*link, s.next = s.next, nil
		if t.count--; t.count == 0 {
			t.many = nil
		}
	}
}

// all visits every stream. The visitor may remove the one that it is given.
func (t *streamTable) all(visit func(*Stream) bool) { chains(t.buckets())(visit) }

func chains(buckets []*Stream) func(func(*Stream) bool) {
	return func(visit func(*Stream) bool) {
		for _, s := range buckets {
			for s != nil {
				next := s.next
				if !visit(s) {
					return
				}
				s = next
			}
		}
	}
}
