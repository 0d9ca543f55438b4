//go:build faults

package scenarios

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/clientwire"
)

var pruneReplies = flag.Bool("prune-replies", false, "run the test of pruned replies, which takes minutes")

// Replies are kept for a fixed number of entries, so this is run by hand.
// See journal/reviews/features-drawn-together.md.
func TestAWriteWhoseReplyWasPrunedIsNotAppliedAgain(t *testing.T) {
	if !*pruneReplies {
		t.Skip("it needs -prune-replies")
	}
	const oldSlots, newSlots, keptReplies = 2000, 1000, 1 << 23
	s := startAlone(t, 3, "--auto-compaction-mode=revision", "--auto-compaction-retention=100000",
		"--quota-backend-bytes=8000000000")
	leader, followers := s.roles()
	old := s.putInNewSlots(leader, "old/", oldSlots)
	late := followers[0]
	late.Kill()
	s.advanceLog(leader, keptReplies)
	recent := s.putInNewSlots(leader, "new/", newSlots/2)
	s.run(late)
	s.whole(late)
	recent = append(recent, s.putInNewSlots(leader, "later/", newSlots/2)...)
	leader.Kill()
	s.run(leader)
	s.whole(s.Nodes()...)

	revision := s.put(late, "before the repeats", "")
	for _, n := range s.Nodes() {
		forgotten := s.repeatPuts(n, old)
		t.Logf("%s has forgotten %d of %d old replies", n.Name, forgotten, oldSlots)
		if forgotten == 0 {
			t.Errorf("%s has pruned nothing", n.Name)
		}
		if forgotten := s.repeatPuts(n, recent); forgotten > 0 {
			t.Errorf("%s has forgotten %d recent replies", n.Name, forgotten)
		}
	}
	if next := s.put(late, "after the repeats", ""); next != revision+1 {
		t.Errorf("repeats took the revision from %d to %d", revision, next-1)
	}
	s.converged(s.Nodes()...)
}

// A sentPut has an ID, and was applied at a revision.
type sentPut struct {
	request  *pb.PutRequest
	revision int64
}

func (s *stage) putInNewSlots(n *node, prefix string, count int) (sent []sentPut) {
	s.t.Helper()
	status := s.status(n)
	anchor := clientwire.Anchor{History: status.Header.ClusterId, Index: status.RaftAppliedIndex}
	id := clientwire.ID{Anchor: anchor, Number: 1}
	for i := range count {
		rand.Read(id.Slot[:])
		request := &pb.PutRequest{Key: fmt.Append(nil, prefix, i)}
		request.ProtoReflect().SetUnknown(clientwire.Attach(nil, id))
		revision, err := s.tryPut(n, request)
		s.must(err)
		sent = append(sent, sentPut{request, revision})
	}
	return sent
}

// repeatPuts requires each to get its first reply, or to be forgotten.
func (s *stage) repeatPuts(n *node, puts []sentPut) (forgotten int) {
	s.t.Helper()
	for _, put := range puts {
		revision, err := s.tryPut(n, put.request)
		if errors.Is(err, clientwire.ErrForgotten) {
			forgotten++
		} else if err != nil || revision != put.revision {
			s.t.Fatalf("%s repeats the put of revision %d with %d, and the error %v", n.Name, put.revision, revision, err)
		}
	}
	return forgotten
}

// advanceLog writes until the log is so many entries longer. Its writes may be refused.
func (s *stage) advanceLog(n *node, entries int64) {
	s.t.Helper()
	const writers = 512
	var written atomic.Int64
	group, ctx := errgroup.WithContext(s.t.Context())
	for i := range writers {
		group.Go(func() error {
			for written.Load() <= entries && n.Running() {
				call, cancel := context.WithTimeout(ctx, patience)
				if _, err := pb.NewKVClient(n.Conn()).Put(call, &pb.PutRequest{Key: fmt.Append(nil, "filler/", i)}); err == nil {
					written.Add(1)
				}
				cancel()
			}
			return n.Crashed()
		})
	}
	s.must(group.Wait())
}
