package read

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/wait"
)

// slowSockets is the Load of a replica whose reads wait that long before it takes them.
type slowSockets struct {
	calm
	delay time.Duration
}

func (s slowSockets) SocketDelay() time.Duration { return s.delay }

// farAhead is a cluster that has left the replica behind, and has no helper for it.
type farAhead struct{}

func (farAhead) ReadIndex(context.Context, int, batch.Pace) (uint64, error) {
	return math.MaxUint32, nil
}

func (farAhead) ReadIndexThrough(context.Context, peer.Address) (uint64, error) { return 0, ErrBehind }

func (farAhead) Helper(uint64, int) (peer.Address, bool) { return peer.Address{}, false }
func (farAhead) Following() bool                         { return false }
func (farAhead) RoundTrip() time.Duration                { return 0 }

func TestTheWaitInASocketCountsAgainstAReadsLimit(t *testing.T) {
	for _, waited := range []time.Duration{0, localLimit, 150 * time.Millisecond, 280 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			r := testReader(t, filledDisk(t).Store)
			r.load, r.upstream = slowSockets{delay: waited}, farAhead{}
			read, arrived := &testRead{request: &pb.RangeRequest{Key: []byte("key")}}, time.Now().Add(-waited)
			r.ReadKey(batch.Prompt, Linearizable, read)
			r.rounds.Wait()
			storetest.Equal(t, "the refusal", read.err, ErrBehind)
			if took := time.Since(arrived); took < answerLimit || took > 500*time.Millisecond-slack+helperPause {
				t.Errorf("after %v in its socket, a read was refused at %v", waited, took)
			}
		})
	}
}

// slowLeader gives an index just in time for a read that has not waited.
type slowLeader struct{ farAhead }

func (slowLeader) ReadIndex(ctx context.Context, _ int, _ batch.Pace) (uint64, error) {
	wait.Sleep(ctx, indexLimit-10*roundSpacing)
	return 1, ctx.Err()
}

func TestSlowSocketsTakeNoTimeFromADownstreamsReadIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := testReader(t, filledDisk(t).Store)
		r.load, r.upstream = slowSockets{delay: answerLimit}, slowLeader{}
		read := &testRead{request: &pb.RangeRequest{Key: []byte("key")}}
		var indexErr error
		r.Gather(func() { // into one round
			r.ReadKey(batch.Relaxed, Linearizable, read)
			go func() { _, indexErr = r.AwaitIndex(batch.Relaxed) }()
			synctest.Wait()
		})
		r.rounds.Wait()
		synctest.Wait()
		storetest.Must(t, indexErr)
		if read.err == nil {
			t.Error("the read that had waited in its socket got as much time")
		}
	})
}

type lateGreeting struct{ slowSockets }

func (l lateGreeting) Absence() time.Duration { return l.delay }

// silentLeader is so far away, and does not answer.
type silentLeader struct {
	farAhead
	distance time.Duration
}

func (s silentLeader) RoundTrip() time.Duration { return s.distance }

func (silentLeader) ReadIndex(ctx context.Context, _ int, _ batch.Pace) (uint64, error) {
	<-ctx.Done()
	return 0, ErrBehind
}

func TestAReadOfAClientThatWasSentAwayIsRefusedInTimeAtAnyDistance(t *testing.T) {
	const absence = 350 * time.Millisecond
	for _, distance := range []time.Duration{0, 60 * time.Millisecond, 200 * time.Millisecond, ceilingRoom} {
		synctest.Test(t, func(t *testing.T) {
			r := testReader(t, filledDisk(t).Store)
			r.load, r.upstream = lateGreeting{slowSockets{delay: absence}}, silentLeader{distance: distance}
			read, sent := &testRead{request: &pb.RangeRequest{Key: []byte("key")}}, time.Now().Add(-absence)
			r.ReadKey(batch.Prompt, Linearizable, read)
			r.rounds.Wait()
			if took := time.Since(sent); read.err == nil || took > ceiling {
				t.Errorf("at a distance of %v, a read got %v after %v", distance, read.err, took)
			}
		})
	}
}
