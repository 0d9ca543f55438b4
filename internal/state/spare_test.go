package state

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/storage/backend"
)

// A sparingNode is busy when the test says so.
type sparingNode struct {
	*node
	busy atomic.Bool
	// crawling takes one step in each flush.
	crawling atomic.Bool
	// crashing loses the cursor of each step, as a crash before the last of a
	// flush's commits does, and keeps its removals.
	crashing atomic.Bool
}

func newSparingNode(t tester, stepRecords int) *sparingNode {
	n := new(sparingNode)
	n.busy.Store(true)
	n.node = newNodeSweeping(t, func(s *backend.Sweep) (bool, error) {
		stored, err := loadSweepCursor(keyspaceOf(s.Committed()))
		if err != nil {
			return false, err
		}
		more, err := (&sweeper{keyspace: keyspaceOf(s), file: s, maxRecords: stepRecords, busy: n.busy.Load()}).step()
		if n.crashing.Load() {
			s.Put(metaBucket, sweepKey, stored.encode())
			s.Unfinished()
			return false, err
		}
		return more && !n.crawling.Load(), err
	})
	return n
}

func (n *node) sweepCursor() sweepCursor {
	return read(n, func(r backend.Reader) (sweepCursor, error) { return loadSweepCursor(keyspaceOf(r)) })
}

// nudge causes a flush, and so a step of the sweep, without changing a key.
func nudge(nodes ...*node) {
	for _, n := range nodes {
		n.do(&pb.LeaseGrantRequest{ID: 1}, &pb.LeaseRevokeRequest{ID: 1})
		n.flush()
	}
}

func sameEntries(t tester, got, want *node) {
	t.Helper()
	same(t, "records", got.entries(recordBucket), want.entries(recordBucket))
	same(t, "index entries", got.entries(indexBucket), want.entries(indexBucket))
}

// A pair is a node that spares, and one with the same log that never does.
type pair struct {
	spares *sparingNode
	plain  *node
}

func newPair(t tester, stepRecords int) pair {
	plain := newSparingNode(t, sweepStepRecords)
	plain.busy.Store(false)
	return pair{newSparingNode(t, stepRecords), plain.node}
}

func (p pair) do(reqs ...proto.Message) {
	p.spares.do(reqs...)
	p.plain.do(reqs...)
}

func (p pair) agree(t tester) {
	t.Helper()
	same(t, "hash", p.spares.hash(), p.plain.hash())
	floor := p.plain.mark().Floor
	sameMessages(t, "history", p.spares.history(floor), p.plain.history(floor))
	atFloor := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: floor}
	sameMessages(t, "keys at the floor", p.spares.get(atFloor).Kvs, p.plain.get(atFloor).Kvs)
}

// catchUp lets the cursor reach the floor, whatever it spares.
func (p pair) catchUp() {
	for nudge(p.spares.node, p.plain); !p.spares.sweepCursor().done(); {
		nudge(p.spares.node, p.plain)
	}
	p.plain.awaitSweep()
}

func TestSparedRecordsAreUnseenAndGoInTheEnd(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			p, mostSpared := newPair(t, 64), 0
			for round := range 40 {
				for range 60 {
					p.do(randomChange(random))
				}
				mark := p.plain.mark()
				p.do(compact(max(mark.Floor+1, mark.Revision-random.Int64N(30))))
				p.disturb(random)
				p.agree(t)
				if round%4 == 3 {
					p.spares.busy.Store(true)
					p.catchUp()
					p.agree(t)
					mostSpared = max(mostSpared, p.spares.entries(recordBucket)-p.plain.entries(recordBucket))
				}
			}
			if mostSpared < 20 {
				t.Fatalf("at most %d records were spared", mostSpared)
			}
			p.spares.busy.Store(false)
			p.spares.awaitSweep()
			p.agree(t)
			sameEntries(t, p.spares.node, p.plain)
			same(t, "a lap is owed", p.spares.sweepCursor().lap.owed(), false)
		})
	}
}

// randomChange writes values from a few bytes to over a page, and deletes keys
// that later come back.
func randomChange(random *rand.Rand) proto.Message {
	i := random.IntN(1 + random.IntN(300))
	value := strings.Repeat("v", random.IntN([]int{20, 2000, 2000, 3000, 3000, 20_000}[random.IntN(6)]))
	switch random.IntN(12) {
	case 0:
		return del(numbered(i), numbered(i+3))
	case 1:
		return txn(put(numbered(i), value), put(numbered(i+1), value), del(numbered(i+2), ""))
	}
	return put(numbered(i), value)
}

// disturb takes a few steps of the sweep, any of which may be quiet or cut short.
func (p pair) disturb(random *rand.Rand) {
	for range random.IntN(4) {
		p.spares.busy.Store(random.IntN(10) > 0)
		p.spares.crashing.Store(random.IntN(4) == 0)
		nudge(p.spares.node, p.plain)
	}
	p.spares.crashing.Store(false)
	if random.IntN(8) == 0 {
		p.spares.restart()
	}
}

// spareSecrets leaves one superseded secret in each of many full leaves.
func spareSecrets(t *testing.T) pair {
	const count = 400
	p, padding := newPair(t, 64), strings.Repeat(".", 1000)
	for i := range count {
		if i%16 == 0 {
			p.do(put(numbered(i), "secret"+padding))
		} else {
			p.do(put(numbered(i), padding))
		}
	}
	for i := 0; i < count; i += 16 {
		p.do(del(numbered(i), ""), put("hot", padding))
		p.do(compact(p.plain.mark().Revision))
		p.catchUp()
	}
	if p.spares.secrets() == 0 || p.plain.secrets() != 0 {
		t.Fatalf("%d secrets are left with sparing and %d without", p.spares.secrets(), p.plain.secrets())
	}
	return p
}

// secrets counts those in a backup.
func (n *node) secrets() int {
	image, err := n.Checkpoint(context.Background())
	n.check(err)
	defer image.Release()
	var b bytes.Buffer
	_, err = image.WriteTo(&b)
	n.check(err)
	return bytes.Count(b.Bytes(), []byte("secret"))
}

func TestSparedValuesAreRemoved(t *testing.T) {
	for name, remove := range map[string]func(pair){
		"by a physical compaction": func(p pair) { p.spares.busy.Store(false); p.spares.awaitSweep() },
		"by a defragmentation":     func(p pair) { p.spares.busy.Store(false); p.spares.defragment() },
		"after a restart":          func(p pair) { p.spares.restart(); p.spares.busy.Store(false); p.spares.defragment() },
		"while the store stays busy": func(p pair) {
			for range 250 { // two laps, at four records a step
				p.do(put("hot", ""))
				p.do(compact(p.plain.mark().Revision))
				nudge(p.spares.node, p.plain)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := spareSecrets(t)
			p.do(put(numbered(16), "back again"))
			p.agree(t)
			remove(p)
			same(t, "secrets", p.spares.secrets(), 0)
			p.agree(t)
		})
	}
}

// The first version of each key shares a leaf with live ones. The second is the
// only way to it, and fills leaves that are freed.
func TestCrashInASparingStepLeaksNothing(t *testing.T) {
	for _, owed := range []bool{false, true} {
		p, padding := newPair(t, sweepStepRecords), strings.Repeat(".", 1000)
		if owed {
			p.do(put("hot", "1"), put("hot", "2"), compact(3))
			p.catchUp()
		}
		p.spares.crashing.Store(true)
		for _, every := range []int{1, 8, 8} {
			for i := 0; i < 400; i += every {
				p.do(put(numbered(i), padding))
			}
		}
		nudge(p.spares.node, p.plain)
		p.do(compact(p.plain.mark().Revision))
		nudge(p.spares.node, p.plain)
		p.spares.busy.Store(false)
		p.spares.crashing.Store(false)
		p.spares.awaitSweep()
		p.plain.awaitSweep()
		sameEntries(t, p.spares.node, p.plain)
		p.agree(t)
	}
}

// Only the cursor removes an index entry, so it must find each deletion in place.
func TestNoDeletionIsRemovedAheadOfTheCursor(t *testing.T) {
	for _, busy := range []bool{true, false} {
		p := newPair(t, 5)
		p.spares.crawling.Store(true)
		for i := range 200 {
			p.do(put(numbered(i), strings.Repeat(".", 1000)), del(numbered(i), ""))
		}
		p.spares.flush()
		p.do(put("other", ""), compact(402))
		p.spares.flush() // a lap is owed from here on
		p.spares.busy.Store(busy)
		p.catchUp()
		same(t, "index entries", p.spares.entries(indexBucket), 1)
	}
}
