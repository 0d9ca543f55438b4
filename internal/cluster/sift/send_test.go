package sift

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

const patience = 20 * time.Second

var (
	member    = state.Member{ID: 1}
	errEnough = errors.New("the link broke")
)

type upstream struct {
	*Sifter
	t    *testing.T
	disk storetest.Disk
	pool *memory.Pool
	// empty is the milestone before the first key.
	empty state.Milestone
}

// newUpstream has two values of 1 MiB.
func newUpstream(t *testing.T) *upstream {
	u := &upstream{t: t, disk: storetest.Found(t, store.Retention{}, member), pool: memory.NewPool(memory.ClientBytes)}
	u.Sifter = New(u.disk.Store, prometheus.NewRegistry())
	u.Memory, u.Lists, u.Logger = u.pool.NewAccount(), u.pool.NewAccount(), slog.New(slog.DiscardHandler)
	t.Cleanup(u.Close)
	view := u.disk.Backend.Pin()
	defer view.Release()
	var err error
	u.empty, err = state.MilestoneOf(view)
	storetest.Must(t, err)
	for index := uint64(2); index <= 3; index++ {
		put, err := state.Internal(&pb.PutRequest{Key: fmt.Append(nil, "key", index), Value: bytes.Repeat([]byte("v"), 1<<20)})
		storetest.Must(t, err)
		u.disk.Applier.Enqueue([]apply.Entry{{Index: index, Term: 1, Command: put}}, func([]state.Member) {})
		storetest.Must(t, u.disk.Applier.Await(t.Context(), index))
	}
	return u
}

// firstDelta runs a feed whose link breaks after one delta. It calls sending while that is being written.
func (u *upstream) firstDelta(feed Feed, limit time.Duration, sending func()) (first state.Delta, _ error) {
	ctx, cancel := context.WithTimeout(u.t.Context(), limit)
	defer cancel()
	feed.Replica, feed.Prefixes = 9, state.NewPrefixes("key")
	feed.Write = func(frames ...[]byte) (err error) {
		first, err = state.DecodeDelta(frames[0][1:])
		storetest.Must(u.t, err)
		sending()
		return errEnough
	}
	if err := u.Send(ctx, feed); !errors.Is(err, errEnough) {
		return first, err
	}
	return first, nil
}

func TestFileWhoseViewHasExpiredIsBegunAgain(t *testing.T) {
	u := newUpstream(t)
	first, err := u.firstDelta(Feed{}, patience, func() {})
	storetest.Must(t, err)
	resumed := Feed{Unfinished: Unfinished{Index: first.Index, Pieces: 1}}
	second, err := u.firstDelta(resumed, patience, func() {})
	storetest.Must(t, err)
	storetest.Equal(t, "the piece after a break", second.Piece, 1)

	twin := newUpstream(t)
	twin.disk.Stop()
	expired := twin.disk.Backend.Pin()
	defer expired.Release()
	u.lend(9, expired)
	again, err := u.firstDelta(resumed, patience, func() {})
	storetest.Must(t, err)
	storetest.Equal(t, "the piece after the expiry", again.Piece, 0)
}

func TestLargeLeapWaitsForThePool(t *testing.T) {
	u := newUpstream(t)
	others := u.pool.NewAccount()
	others.Add(memory.ClientBytes)
	if _, err := u.firstDelta(Feed{Have: u.empty}, 200*time.Millisecond, func() {}); err == nil {
		t.Fatal("a large delta was sent with no room")
	}
	others.Add(-memory.ClientBytes)
	var held int64
	leap, err := u.firstDelta(Feed{Have: u.empty}, patience, func() { held = u.pool.Used() })
	storetest.Must(t, err)
	storetest.Equal(t, "the kind", leap.Kind, state.DeltaLeap)
	if held < 1<<20 || u.pool.Used() != 0 {
		t.Errorf("it was charged %d bytes, and %d afterwards", held, u.pool.Used())
	}
}

// Promises: read-8.
func TestFileWaitsItsTurnAndIsChargedWithItsList(t *testing.T) {
	u := newUpstream(t)
	u.files.Add(int32(cores.Most()/2 + 1))
	if _, err := u.firstDelta(Feed{}, 200*time.Millisecond, func() {}); err == nil {
		t.Error("a file was begun while enough were being sent")
	}
	u.files.Add(-1)
	var held int64
	_, err := u.firstDelta(Feed{}, patience, func() { held = u.pool.Used() })
	storetest.Must(t, err)
	if held == 0 || u.pool.Used() != 0 || u.Busy(1) {
		t.Errorf("it was charged %d bytes, and %d afterwards; busy: %t", held, u.pool.Used(), u.Busy(1))
	}
}
