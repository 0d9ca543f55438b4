package read

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

type testRead struct {
	request *pb.RangeRequest
	reply   *pb.RangeResponse
	err     error
	answers int
}

func (r *testRead) Request() (state.Credential, *pb.RangeRequest) { return state.Server, r.request }
func (r *testRead) Deliver()                                      {}

func (r *testRead) Answer(reply *pb.RangeResponse, err error) {
	r.reply, r.err, r.answers = proto.CloneOf(reply), err, r.answers+1
}

func testNetwork(t *testing.T) *peer.Network {
	n := peer.New(peer.Options{
		Identity: func() peer.Identity { return peer.Identity{Cluster: storetest.Cluster} },
		Logger:   slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	t.Cleanup(n.Close)
	return n
}

// calm is the Load of a replica with time to spare.
type calm struct{}

func (calm) NoteRound(time.Duration, bool)        {}
func (calm) PeersCold() bool                      { return false }
func (calm) Congested() bool                      { return false }
func (calm) NoteDelay(time.Duration)              {}
func (calm) SocketDelay() time.Duration           { return 0 }
func (calm) Absence() time.Duration               { return 0 }
func (calm) RefusalPause(time.Time) time.Duration { return 0 }
func (calm) Refusal(why error, _ int) error       { return why }

// testReader has no upstream.
func testReader(t *testing.T, s *store.Store) *Reader {
	r := New(t.Context(), Options{
		Store: s, Verdict: func() *health.Verdict { return new(health.Verdict) }, Network: testNetwork(t), Load: calm{},
		Forwarded: prometheus.NewCounter(prometheus.CounterOpts{Name: "forwarded"}), Metrics: prometheus.NewRegistry(),
	})
	t.Cleanup(r.Drain)
	return r
}

// offerKeys returns how many of the reads a helper leaves unanswered.
func offerKeys(t *testing.T, helper peer.Address, index uint64, reads ...KeyRead) int {
	keys := keyReads{reader: testReader(t, nil), reads: reads}
	keys.offer(t.Context(), helper, index)
	return keys.unanswered()
}

// largeValue is the value of key i. Three of them fill a helper's reply.
func largeValue(i int) []byte { return bytes.Repeat([]byte{byte(i)}, keyRepliesBytes/3+100-i) }

// startHelper serves a file with that many keys by one method, and counts its calls.
func startHelper(t *testing.T, keys int, method peer.Method) (peer.Address, *atomic.Int64) {
	r := testReader(t, storetest.Found(t, store.Retention{}, state.Member{ID: 1}).Store)
	batch := r.file.store.Backend.Begin()
	for i := range keys {
		put, err := state.Internal(&pb.PutRequest{Key: fmt.Append(nil, i), Value: largeValue(i)})
		storetest.Must(t, err)
		_, err = state.Apply(batch, uint64(2+i), 1, put, false, new(state.Effects))
		storetest.Must(t, err)
	}
	batch.Publish()

	network, calls := testNetwork(t), new(atomic.Int64)
	handler := map[peer.Method]func(context.Context, []byte) ([]byte, error){peer.CallRead: r.ServeRead, peer.CallReadKeys: r.ServeKeyReads}[method]
	network.HandleCall(method, func(ctx context.Context, _ peer.Identity, body []byte) ([]byte, error) {
		calls.Add(1)
		return handler(ctx, body)
	})
	listener, err := network.Listen("http://127.0.0.1:0")
	storetest.Must(t, err)
	served := make(chan error)
	go func() { served <- network.Serve(t.Context(), listener) }()
	t.Cleanup(func() { storetest.Must(t, <-served) })
	return peer.Address{URL: "http://" + listener.Addr().String()}, calls
}

func TestForwardedKeysEachGetTheirOwnAnswer(t *testing.T) {
	const keys = 7
	helper, calls := startHelper(t, keys, peer.CallReadKeys)
	absent := &testRead{request: &pb.RangeRequest{Key: []byte("absent")}}
	failing := &testRead{request: &pb.RangeRequest{Key: []byte("0"), Revision: 1000}}
	reads := []KeyRead{failing}
	for i := range keys {
		reads = append(reads, &testRead{request: &pb.RangeRequest{Key: fmt.Append(nil, i)}})
	}
	storetest.Equal(t, "reads left", offerKeys(t, helper, 1, append(reads, absent)...), 0)
	storetest.Equal(t, "calls", calls.Load(), 3)
	storetest.Equal(t, "error", rpctypes.Error(failing.err), rpctypes.ErrFutureRev)
	storetest.Equal(t, "absent key", absent.answers == 1 && absent.err == nil && len(absent.reply.Kvs) == 0, true)
	for i, read := range reads[1:] {
		got := read.(*testRead)
		storetest.Must(t, got.err)
		storetest.Equal(t, fmt.Sprint("one right answer for key ", i), got.answers == 1 && bytes.Equal(got.reply.Kvs[0].Value, largeValue(i)), true)
	}
}

func TestAHelperThatIsBehindAnswersNoKey(t *testing.T) {
	helper, _ := startHelper(t, 1, peer.CallReadKeys)
	read := &testRead{request: &pb.RangeRequest{Key: []byte("0")}}
	storetest.Equal(t, "reads left", offerKeys(t, helper, 1000, read), 1)
	storetest.Equal(t, "answers", read.answers, 0)
}
