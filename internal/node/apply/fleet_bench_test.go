package apply

import (
	"cmp"
	"context"
	"encoding/hex"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

var (
	fleetMachines = flag.Int("machines", 250_000, "machines in BenchmarkFleet, each with a heartbeat among the keys")
	coldKeys      = flag.Int("cold", 0, "further keys, with small values, over which its waves of writes go evenly")
	fleetHistory  = flag.Duration("keep", 10*time.Second, "how often it compacts, and how much history that leaves")
	fleetPhases   = flag.Int("phases", 4, "how many times it writes flat out, and reports")
	flatOutWrites = flag.Int("writes", 4_000_000, "writes in each of those phases")
	steadyTime    = flag.Duration("steady", 30*time.Second, "how long it then writes at the fleet's rate")
	realValues    = flag.Bool("real", false, "whether its values are text, of which a write changes little")
	readsPrevious = flag.Bool("previous", false, "whether it reads each previous value, as a watch of everything does")
)

// Each second, a thousand machines of the scene kubernetes make so many writes, averaged over its waves.
const heartbeatWrites, objectWrites, waveWrites = 100, 60, 18

// A kubernetes makes that scene's writes. Its keys are numbered: the heartbeats, then the objects, then the cold keys.
type kubernetes struct {
	*machine
	random             *rand.Rand
	noise, text, value []byte
	revision           int64
	compacted          int64 // the revision at the last compaction
	beats              int
}

func (*kubernetes) rate() float64 {
	return float64(*fleetMachines) * (heartbeatWrites + objectWrites + waveWrites) / 1000
}

// period returns the revisions between two compactions.
func (k *kubernetes) period() int64 { return int64(k.rate() * fleetHistory.Seconds()) }

// put writes a key. Keys are in the order of their numbers, and each keeps its size.
func (k *kubernetes) put(number int) Entry {
	const perPrefix = 100
	name := uint32(number%perPrefix)*(math.MaxUint32/perPrefix) + uint32(number)*2654435761>>12
	key := fmt.Appendf(nil, "/registry/objects/namespace-%06d/%08x", number/perPrefix, name)
	sizes := rand.New(rand.NewPCG(uint64(number), 1))
	size := 575
	switch {
	case number >= *benchKeys:
		size = 200 + sizes.IntN(500)
	case number >= *fleetMachines:
		size = min(max(int(700*math.Exp(1.2*sizes.NormFloat64())), 100), len(k.noise))
	}
	k.revision++
	if *realValues {
		return k.entry(&pb.PutRequest{Key: key, Value: k.realValue(number, size)})
	}
	return k.entry(&pb.PutRequest{Key: key, Value: k.noise[:size]})
}

// realValue is like the scene's: a new stamp, and new bytes in the middle, which are a tenth of an object.
func (k *kubernetes) realValue(number, size int) []byte {
	changed := size / 10
	if number < *fleetMachines || number >= *benchKeys {
		changed = 8
	}
	k.value = append(k.value[:0], k.text[number%(len(k.text)-size+1):][:size]...)
	copy(k.value, fmt.Sprintf("%016x%016x%016x", number, k.random.Uint64(), k.revision))
	copy(k.value[size/2:][:changed], k.noise[k.random.IntN(len(k.noise)-changed):])
	return k.value
}

// load writes the next key that does not exist yet.
func (k *kubernetes) load() Entry { return k.put(int(k.revision - 1)) }

// next is the fleet's next write, or a compaction.
func (k *kubernetes) next() Entry {
	const skew, prime = 0.7, 2654435761
	if k.revision >= k.compacted+k.period() {
		floor := k.compacted
		k.compacted = k.revision
		return k.entry(&pb.CompactionRequest{Revision: floor})
	}
	drawn := k.random.IntN(heartbeatWrites + objectWrites + waveWrites)
	if drawn < heartbeatWrites {
		k.beats++
		return k.put(k.beats * 7919 % *fleetMachines)
	}
	if drawn < heartbeatWrites+waveWrites && *coldKeys > 0 {
		return k.put(*benchKeys + k.random.IntN(*coldKeys))
	}
	objects := *benchKeys - *fleetMachines
	rank := int(float64(objects) * math.Pow(k.random.Float64(), 1/(1-skew)))
	return k.put(*fleetMachines + rank*prime%objects)
}

// A previousReader reads previous values beside the applier, which waits once the reader is far behind.
type previousReader struct {
	Unobserved
	t    testing.TB
	busy chan struct{}
}

func (r previousReader) Applied(view *backend.View, effects state.Effects) {
	view.Retain()
	r.busy <- struct{}{}
	go func() {
		var encoder state.EventEncoder
		for events := range slices.Chunk(effects.Events, backend.MostExpected) {
			state.ExpectPrevious(view, events)
			for _, event := range events {
				if _, err := encoder.Measure(event, view); err != nil {
					r.t.Error(err)
				}
			}
		}
		view.Release()
		<-r.busy
	}()
}

// write applies so many entries at a rate, or flat out if that is zero. It returns how late each run of them was.
func (k *kubernetes) write(count int, rate float64, next func() Entry) (delays []time.Duration) {
	const runSize, mostWaiting = 256, 20
	var observer Observer = Unobserved{}
	if *readsPrevious {
		observer = previousReader{t: k.t, busy: make(chan struct{}, 32)}
	}
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- k.Run(ctx, observer) }()
	waiting, began := make(chan struct{}, mostWaiting), time.Now()
	for done := 0; done < count; done += runSize {
		entries := make([]Entry, min(runSize, count-done))
		for i := range entries {
			entries[i] = next()
		}
		due := time.Now()
		if rate > 0 {
			due = began.Add(time.Duration(float64(done) / rate * float64(time.Second)))
			time.Sleep(time.Until(due))
		}
		waiting <- struct{}{}
		k.Enqueue(entries, func([]state.Member) {
			delays = append(delays, time.Since(due))
			<-waiting
		})
	}
	for range mostWaiting {
		waiting <- struct{}{}
	}
	stop()
	check(k.t, <-ended)
	return delays
}

// measure reports what a write costs. The processor's time leaves out the thread that makes the entries.
func (k *kubernetes) measure(b *testing.B, count int, rate float64) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	spent := func() time.Duration { return cpuTime(unix.RUSAGE_SELF) - cpuTime(unix.RUSAGE_THREAD) }
	spentBefore, before, began := spent(), k.backend.Usage(), time.Now()
	delays := k.write(count, rate, k.next)
	after := k.backend.Usage()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(count)/time.Since(began).Seconds(), "writes/s")
	b.ReportMetric((spent()-spentBefore).Seconds()*1e6/float64(count), "cpu-us/write")
	for part, bytes := range after.Written {
		b.ReportMetric(float64(bytes-before.Written[part])/float64(count), "B/"+backend.Part(part).String())
	}
	slices.Sort(delays)
	b.ReportMetric(float64(delays[len(delays)*99/100].Milliseconds()), "delay-p99-ms")
	b.ReportMetric(float64(delays[len(delays)-1].Milliseconds()), "delay-max-ms")
	b.ReportMetric(float64(after.File)/1e9, "file-GB")
	b.ReportMetric(float64(after.Live)/1e9, "file-live-GB")
	b.ReportMetric(float64(after.Garbage)/1e9, "file-garbage-GB")
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(heap)
	b.ReportMetric(float64(heap[0].Value.Uint64())/1e6, "heap-MB")
}

// BenchmarkFleet gives one replica's applier, flusher, sweep and cleaner the writes of a Kubernetes fleet, with
// no log. Values are encrypted, without -real. The first phases age the file, which -dir keeps for the next run.
// Give it -benchtime 1x. For 10 GB, add -machines 500000 -keys 6000000, or -cold 19000000.
func BenchmarkFleet(b *testing.B) {
	m := newMachineIn(b, cmp.Or(*keptDir, b.TempDir()))
	k := &kubernetes{machine: m, random: rand.New(rand.NewPCG(m.last, 1)), noise: make([]byte, 48_000)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(k.noise) // it never fails
	k.text = hex.AppendEncode(nil, k.noise)
	k.revision = max(m.mark().Revision, 1)
	k.write(*benchKeys+*coldKeys+1-int(k.revision), 0, k.load)
	k.compacted = k.revision
	if floor := m.mark().Floor; floor > 0 { // an earlier run has left the file
		k.compacted = min(floor+k.period(), k.revision)
	}
	for range *fleetPhases {
		b.Run("flat-out", func(b *testing.B) { k.measure(b, *flatOutWrites, 0) })
	}
	if *steadyTime > 0 {
		b.Run("steady", func(b *testing.B) { k.measure(b, int(k.rate()*steadyTime.Seconds()), k.rate()) })
	}
}
