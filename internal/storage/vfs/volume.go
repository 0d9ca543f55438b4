//go:build volume

package vfs

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A build with the tag volume is for benchmarks. With VOLUME="250 3000" in its environment, the process writes no
// faster than a cloud volume of that many MB and requests a second, so that replicas on one machine seem to have a
// disk each. A path after the numbers has all processes that name it share one disk instead.
// The volume serves requests in order. Reads cost nothing.
const (
	// volumeLatency is added to each request, and delays no other.
	volumeLatency = 600 * time.Microsecond
	// volumeRequest is the most bytes that count as one request.
	volumeRequest = 256 << 10
	volumeBlock   = 4096
)

var volume struct {
	bytesPerSecond, requestsPerSecond float64

	free *atomic.Int64 // the Unix time, in nanoseconds, when all that has been submitted is served
}

func init() {
	setting := os.Getenv("VOLUME")
	if setting == "" {
		return
	}
	var shared string
	if n, err := fmt.Sscan(setting, &volume.bytesPerSecond, &volume.requestsPerSecond, &shared); n < 2 {
		panic(fmt.Sprintf("VOLUME is %q, and not MB a second and requests a second: %v", setting, err))
	}
	volume.bytesPerSecond *= 1e6
	volume.free = new(atomic.Int64)
	if shared != "" {
		volume.free = sharedNumber(shared)
	}
}

// sharedNumber returns one that lives in a file, for all processes that map it.
func sharedNumber(path string) *atomic.Int64 {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, fileMode)
	if err == nil {
		defer f.Close()
		err = f.Truncate(volumeBlock)
	}
	var page []byte
	if err == nil {
		page, err = unix.Mmap(int(f.Fd()), 0, volumeBlock, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		panic(fmt.Sprintf("share the volume: %v", err))
	}
	return (*atomic.Int64)(unsafe.Pointer(&page[0]))
}

// submit queues a write, and returns when it will be answered.
func submit(bytes int64) time.Time {
	if volume.bytesPerSecond == 0 || bytes == 0 {
		return time.Time{}
	}
	requests := (bytes + volumeRequest - 1) / volumeRequest
	forBytes := time.Duration(float64(bytes) / volume.bytesPerSecond * float64(time.Second))
	forRequests := time.Duration(float64(requests) / volume.requestsPerSecond * float64(time.Second))

	for {
		free := volume.free.Load()
		begins := max(time.Now().UnixNano(), free)
		if volume.free.CompareAndSwap(free, begins+int64(max(forBytes, forRequests))) {
			return time.Unix(0, begins).Add(forBytes + volumeLatency)
		}
	}
}

// blockUntil holds the thread, as a sync does. Go's timers are too coarse.
func blockUntil(answer time.Time) {
	const timerSlack = 50 * time.Microsecond
	for left := time.Until(answer); left > timerSlack; left = time.Until(answer) {
		pause := unix.NsecToTimespec(int64(left - timerSlack))
		_ = unix.Nanosleep(&pause, nil) // the loop makes up for a signal
	}
}

// onVolume is what the volume has yet to do for one open file.
type onVolume struct {
	mu       sync.Mutex
	dirty    int64
	end      int64 // of the blocks that the file is known to have
	grown    bool
	answers  map[int64]time.Time // of the ranges on their way, by offset
	finished time.Time           // when all of those will be answered
}

func (v *onVolume) opened(f *kernelFile) { v.end, _ = f.Size() }

func (v *onVolume) wrote(offset int64, size int) {
	end := offset + int64(size)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.dirty += (end+volumeBlock-1)&^(volumeBlock-1) - offset&^(volumeBlock-1)
	if end > v.end {
		v.end, v.grown = end, true
	}
}

func (v *onVolume) startWriteBack(offset, size int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	size = min(size, v.dirty)
	v.dirty -= size
	v.finished = submit(size)
	if v.answers == nil {
		v.answers = map[int64]time.Time{}
	}
	v.answers[offset] = v.finished
}

func (v *onVolume) awaitWriteBack(offset int64) {
	v.mu.Lock()
	answer := v.answers[offset]
	delete(v.answers, offset)
	v.mu.Unlock()
	blockUntil(answer)
}

// sync takes two more requests if the file has grown, one after the other, for the file system's own records.
func (v *onVolume) sync() {
	v.mu.Lock()
	if v.dirty > 0 {
		v.finished = submit(v.dirty)
	}
	answer, grown := v.finished, v.grown
	v.dirty, v.grown = 0, false
	v.mu.Unlock()

	blockUntil(answer)
	if grown {
		blockUntil(submit(2 * volumeBlock))
		blockUntil(submit(volumeBlock))
	}
}
