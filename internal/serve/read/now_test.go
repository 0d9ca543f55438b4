package read

import (
	"errors"
	"os"
	"runtime"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait/waittest"
)

func put(t *testing.T, d storetest.Disk, key string, value []byte) {
	b := d.Backend.Begin()
	command, err := state.Internal(&pb.PutRequest{Key: []byte(key), Value: value})
	storetest.Must(t, err)
	_, err = state.Apply(b, b.Mark().Index+1, 1, command, false, new(state.Effects))
	storetest.Must(t, err)
	b.Publish()
}

func TestOnlyAQuickReadOfACurrentFileIsAnsweredAtOnce(t *testing.T) {
	d := filledDisk(t)
	put(t, d, "small", []byte("value"))
	put(t, d, "large", make([]byte, quickValue+1))
	r := testReader(t, d.Store)
	expect := func(what, key string, revision int64, want bool) *testRead {
		t.Helper()
		read := &testRead{request: &pb.RangeRequest{Key: []byte(key), Revision: revision}}
		storetest.Equal(t, what, r.AnswerNow(read), want)
		storetest.Equal(t, "its answers", read.answers == 1, want)
		return read
	}
	expect("before the file is found current", "small", 0, false)
	r.highWater.found.Store(true)
	storetest.Equal(t, "the value", string(expect("a small value", "small", 0, true).reply.Kvs[0].Value), "value")
	storetest.Equal(t, "keys", len(expect("before the key was written", "small", 2, true).reply.Kvs), 0)
	expect("a large value", "large", 0, false)
	expect("a large value in the file", "\x01", 0, false)
	expect("a revision that another replica may have", "small", 1000, false)
	r.ShowRevision(1000)
	expect("behind what the replica has shown", "small", 0, false)
}

func TestAValueOnTheDiskIsNotWaitedForAtOnce(t *testing.T) {
	d := filledDisk(t)
	put(t, d, "small", []byte("value"))
	storetest.Must(t, d.Backend.Flush(t.Context()))
	r := testReader(t, d.Store)
	r.highWater.found.Store(true)
	path, err := backend.NewestFile(d.Dir.Live().State())
	storetest.Must(t, err)
	file, err := os.Open(path)
	storetest.Must(t, err)
	defer file.Close()
	request, tries := &pb.RangeRequest{Key: []byte("small")}, 0
	waittest.Until(t, "the value is out of memory", func() bool {
		if tries++; tries > 100 {
			t.Skip("this file system keeps files in memory, or cannot say what it keeps")
		}
		storetest.Must(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		view := d.Backend.Pin()
		defer view.Release()
		_, err := new(state.KeyReply).Query(view.InMemory(), state.Server, request)
		return errors.Is(err, backend.ErrOnDisk)
	})
	storetest.Must(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	read := &testRead{request: request}
	r.ReadKey(batch.Prompt, Serializable, read)
	r.Drain()
	storetest.Must(t, read.err)
	storetest.Equal(t, "the value, the slow way", string(read.reply.Kvs[0].Value), "value")
}

func TestLookingForALargeValueInMemoryTakesNoRoomForIt(t *testing.T) {
	const size, looks = 1 << 20, 100
	d := filledDisk(t)
	put(t, d, "large", make([]byte, size))
	storetest.Must(t, d.Backend.Flush(t.Context()))
	view := d.Backend.Pin()
	defer view.Release()
	var before, after runtime.MemStats
	var reply state.KeyReply
	runtime.ReadMemStats(&before)
	for range looks {
		if _, err := reply.Query(view.InMemory(), state.Server, &pb.RangeRequest{Key: []byte("large")}); err == nil {
			t.Fatal("the value was read")
		}
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > looks*size/2 {
		t.Errorf("%d looks took %d MiB", looks, (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}
