package read

import (
	"bytes"
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// filledDisk has a few megabytes in its file, with largeValue(i) under the key of the one byte i.
func filledDisk(t *testing.T) storetest.Disk {
	d := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	batch := d.Backend.Begin()
	for i := range 20 {
		put, err := state.Internal(&pb.PutRequest{Key: []byte{byte(i)}, Value: largeValue(i)})
		storetest.Must(t, err)
		_, err = state.Apply(batch, uint64(2+i), 1, put, false, new(state.Effects))
		storetest.Must(t, err)
	}
	batch.Publish()
	storetest.Must(t, d.Backend.Flush(t.Context()))
	return d
}

// evict takes a disk's file out of memory.
func evict(t *testing.T, d storetest.Disk) {
	path, err := backend.NewestFile(d.Dir.Live().State())
	storetest.Must(t, err)
	file, err := os.Open(path)
	storetest.Must(t, err)
	defer file.Close()
	storetest.Must(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// rebooted opens a disk again with its file out of memory, and returns once it is disk-bound.
func rebooted(t *testing.T, d storetest.Disk) storetest.Disk {
	d.Stop()
	evict(t, d)
	d, err := storetest.Open(t, d.Dir.Path(), store.Retention{})
	storetest.Must(t, err)
	for began := time.Now(); !d.Backend.DiskBound(); time.Sleep(time.Millisecond) {
		if time.Since(began) > 5*time.Second {
			t.Skip("this file system keeps files in memory")
		}
	}
	return d
}

// readSince has a replica on d answer a read of key 1 that arrived then.
func readSince(t *testing.T, d storetest.Disk, arrived time.Time) *testRead {
	r := testReader(t, d.Store)
	r.highWater.found.Store(true)
	read := &testRead{request: &pb.RangeRequest{Key: []byte{1}}}
	r.runLocal([]KeyRead{read}, batch.Info{Opened: arrived})
	return read
}

// Promises: read-6.
func TestOnlyASlowDiskHasALateReadRefused(t *testing.T) {
	const cutOff = 300 * time.Millisecond
	answered := func(read *testRead) bool {
		return read.answers == 1 && read.err == nil && bytes.Equal(read.reply.Kvs[0].Value, largeValue(1))
	}
	d := filledDisk(t)
	var late, timely *testRead
	waittest.Until(t, "two reads fall within one spell of a slow disk", func() bool {
		d = rebooted(t, d)
		began := time.Now()
		timely, late = readSince(t, d, began), readSince(t, d, began.Add(-cutOff))
		return d.Backend.DiskBound() && time.Since(began) < cutOff/3
	})
	storetest.Equal(t, "a read that is in time is answered from a slow disk", answered(timely), true)
	storetest.Equal(t, "the error of a late one", late.err, ErrBehind)
	storetest.Equal(t, "its answers", late.answers, 1)

	waittest.Until(t, "the file is in memory", func() bool { return !d.Backend.DiskBound() })
	storetest.Equal(t, "a late read is answered from memory", answered(readSince(t, d, time.Now().Add(-cutOff))), true)
}

func TestAReadThatWaitsForTheDiskIsGivenUpAtItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const eachRead = answerLimit * 2 / 3
		var cold coldReads
		// try returns how many reads were given up, and how long that took.
		try := func(reads ...KeyRead) (int, time.Duration) {
			began := time.Now()
			late := cold.await(reads, began.Add(answerLimit), func(reads []KeyRead) {
				for _, read := range reads {
					time.Sleep(eachRead)
					read.Answer(&pb.RangeResponse{}, nil)
				}
			})
			return len(late), time.Since(began)
		}
		first, second, third := new(testRead), new(testRead), new(testRead)
		late, took := try(first, second)
		storetest.Equal(t, "reads given up", late, 1)
		storetest.Equal(t, "after", took, answerLimit)

		late, took = try(third)
		storetest.Equal(t, "reads given up while a lookup is overdue", late, 1)
		storetest.Equal(t, "after", took, 0)

		time.Sleep(eachRead)
		late, took = try(third)
		storetest.Equal(t, "reads given up once it has ended", late, 0)
		storetest.Equal(t, "after", took, eachRead)
		storetest.Equal(t, "answers from the lookups", [...]int{first.answers, second.answers, third.answers}, [...]int{1, 0, 1})
	})
}

func TestATransactionThatWaitsForTheDiskIsGivenUpWithItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		var cold coldReads
		pool := memory.NewPool(64 * size)
		claim := pool.NewAccount().Claim()
		try := func(wait time.Duration) bool {
			_, inTime := cold.awaitQuery(memory.WithClaim(t.Context(), &claim), time.Now().Add(answerLimit), func(ctx context.Context) state.Result {
				time.Sleep(wait)
				memory.ClaimOf(ctx).TryGrow(size)
				return state.Result{}
			})
			return inTime
		}
		began := time.Now()
		storetest.Equal(t, "a slow one is in time", try(time.Minute), false)
		storetest.Equal(t, "it took", time.Since(began), answerLimit)
		time.Sleep(time.Minute)
		storetest.Equal(t, "memory in use once it has ended", pool.Used(), 0)
		storetest.Equal(t, "a quick one is in time", try(answerLimit/2), true)
		storetest.Equal(t, "its call's claim", claim.Bytes(), size)
		storetest.Equal(t, "memory in use", pool.Used(), size)
	})
}

// Promises: read-6.
func TestOnlyASlowDiskHasALateTransactionRefused(t *testing.T) {
	d := filledDisk(t)
	get := &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte{1}}}
	answered := func(deadline time.Time) bool {
		q := query{reader: testReader(t, d.Store), credential: state.Server, request: &pb.TxnRequest{Success: []*pb.RequestOp{{Request: get}}}, isSmall: true}
		q.lookUp(t.Context(), deadline)
		return q.answered && q.result.Err == nil
	}
	var late, timely bool
	waittest.Until(t, "two reads fall within one spell of a slow disk", func() bool {
		d = rebooted(t, d)
		began := time.Now()
		late, timely = answered(began), answered(began.Add(time.Minute))
		return d.Backend.DiskBound() && time.Since(began) < answerLimit/3
	})
	storetest.Equal(t, "answered in time and late", [...]bool{timely, late}, [...]bool{true, false})
	waittest.Until(t, "the file is in memory", func() bool { return !d.Backend.DiskBound() })
	storetest.Equal(t, "a late one is answered from memory", answered(time.Now()), true)
}

func TestATransactionsLargeValueHasADeadlineOnADiskNotKnownToBeSlow(t *testing.T) {
	d := rebooted(t, filledDisk(t))
	get := &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte{1}}}
	answered := func(deadline time.Time) bool {
		q := query{reader: testReader(t, d.Store), credential: state.Server, request: &pb.TxnRequest{Success: []*pb.RequestOp{{Request: get}}}, isSmall: true}
		q.lookUp(t.Context(), deadline)
		return q.answered && q.result.Err == nil
	}
	waittest.Until(t, "a late one is given up, though only its value is on the disk", func() bool {
		if !answered(time.Now().Add(time.Minute)) || d.Backend.DiskBound() {
			return false
		}
		evict(t, d)
		return !answered(time.Now()) && !d.Backend.DiskBound()
	})
}
