package watch

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/statetest"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	returnGroups, returnShared = 50_000, 2500 // prefixes: of one watcher each, and of many
	returnWrites               = 100_000
)

// BenchmarkReturn times the stages of making up missed events: the lender's, and the borrower's
// with one watcher of everything, or with 100,000 watchers of prefixes on 200 streams.
func BenchmarkReturn(b *testing.B) {
	store, rng := statetest.New(b), rand.New(rand.NewPCG(1, 1))
	write := func(count int, group func(int) int) {
		var puts []proto.Message
		for i := range count {
			value := strings.Repeat("v", 250+rng.IntN(1300))
			if puts = append(puts, put(fmt.Sprintf("/fleet/%06d/%d", group(i), i%3), value)); len(puts) == 1000 {
				store.Do(puts...)
				puts = nil
			}
		}
	}
	write(3*returnGroups, func(i int) int { return i / 3 })
	file := store.Pin()
	defer file.Release()
	write(returnWrites, func(i int) int { return rng.IntN([]int{returnShared, returnGroups}[i%2]) })
	time.Sleep(5 * time.Second) // for the flusher
	lender := newLender(store.Pin)
	lend := func(b *testing.B, previous bool, line Line) {
		asked, _ := encode(request{Want: Want{From: file.Mark().Revision + 1, PrevKV: previous}})
		if err := lender.Lender.Lend(context.Background(), line, asked); err != nil {
			b.Fatal(err)
		}
	}
	perWrite := func(b *testing.B) { b.ReportMetric(float64(b.Elapsed())/float64(b.N*returnWrites), "ns/write") }
	for _, everything := range []bool{true, false} {
		b.Run(fmt.Sprint("lend/previous=", everything), func(b *testing.B) {
			for b.Loop() {
				lend(b, everything, &recordedLine{discard: true})
			}
			perWrite(b)
		})
		b.Run(fmt.Sprint("borrow/everything=", everything), func(b *testing.B) {
			var line recordedLine
			lend(b, everything, &line)
			for b.Loop() {
				timeBorrowing(b, file, line, everything)
			}
			perWrite(b)
		})
	}
}

// timeBorrowing runs the benchmark's timer from a new hub's first request until its watchers are current.
func timeBorrowing(b *testing.B, file *backend.View, line recordedLine, everything bool) {
	b.StopTimer()
	h := NewHub(Options{
		Pin: func() *backend.View { file.Retain(); return file }, Ready: func() bool { return true },
		Revision: func() int64 { return file.Mark().Revision }, Index: func() uint64 { return file.Mark().Index },
		MayRead: func(context.Context, state.Credential, []byte, []byte, bool) error { return nil },
		Memory:  memory.NewPool(memory.ClientBytes), Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	ctx, stop := context.WithCancel(b.Context())
	var running sync.WaitGroup
	running.Go(func() { h.Run(ctx) })
	var sent atomic.Int64
	watch := func(s *Stream, prefix string) {
		create := &pb.WatchCreateRequest{Key: []byte(prefix + "/"), RangeEnd: []byte(prefix + "0"), PrevKv: everything}
		s.Handle(ctx, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	}
	if everything {
		watch(h.Open(weighingSink{bytes: &sent}), "/fleet")
	}
	for stream := 0; stream < 200 && !everything; stream++ {
		s := h.Open(weighingSink{bytes: &sent})
		for group := stream; group < returnGroups; group += 200 {
			watch(s, fmt.Sprintf("/fleet/%06d", group))
			watch(s, fmt.Sprintf("/fleet/%06d", group%returnShared))
		}
	}
	h.await(func() {})
	b.StartTimer()
	source := func(asked request, rule func(ruling), take func(*excerpt) bool) error {
		return streamed(&line, asked, rule, take)
	}
	if _, err := h.borrow(source, refuseHuge, noReprieve, noReprieve); err != nil {
		b.Fatal(err)
	}
	for current := false; !current; time.Sleep(time.Millisecond) {
		h.await(func() {
			current = h.head() == file.Mark().Revision+returnWrites && h.countBehind() == 0 && h.ledger.bytes.Load() == 0
		})
	}
	b.StopTimer()
	b.ReportMetric(float64(sent.Load()>>20), "MiB-sent")
	stop()
	running.Wait()
	b.StartTimer()
}

// A recordedLine gives back the frames that a lender has written to it.
type recordedLine struct {
	frames  [][]byte
	discard bool
}

func (l *recordedLine) WriteFrames(frames ...[]byte) error {
	for i := 0; i < len(frames) && !l.discard; i++ {
		l.frames = append(l.frames, slices.Clone(frames[i]))
	}
	return nil
}

func (l *recordedLine) ReadFrame() (frame []byte, _ error) {
	frame, l.frames = append(peer.Borrow(len(l.frames[0])), l.frames[0]...), l.frames[1:]
	return frame, nil
}

// weighingSink adds up the bytes of its events.
type weighingSink struct {
	partless
	bytes *atomic.Int64
}

func (s weighingSink) Send(_ *pb.WatchResponse, events [][]byte) error {
	s.bytes.Add(int64(SizeOf(events)))
	return nil
}

func (s weighingSink) Offer(responses []Response) int {
	size := 0
	for _, r := range responses {
		size += SizeOf(r.Events)
	}
	s.bytes.Add(int64(size))
	return len(responses)
}

func (weighingSink) End(error) {}
