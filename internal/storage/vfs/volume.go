//go:build volume

package vfs

import (
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A build with the tag volume is for benchmarks. With VOLUME="250 3000" in its environment, the process writes no
// faster than a cloud volume of that many MB and requests a second, so that replicas on one machine seem to have a
// disk each. The volume serves requests in order. Reads cost nothing.
const (
	// volumeLatency is added to each request, and delays no other.
	volumeLatency = 600 * time.Microsecond
	// volumeRequest is the most bytes that count as one request.
	volumeRequest = 256 << 10
	volumeBlock   = 4096
)

var volume struct {
	bytesPerSecond, requestsPerSecond float64

	mu   sync.Mutex
	free time.Time // when all that has been submitted is served
}

func init() {
	setting := os.Getenv("VOLUME")
	if setting == "" {
		return
	}
	_, err := fmt.Sscan(setting, &volume.bytesPerSecond, &volume.requestsPerSecond)
	if err != nil {
		panic(fmt.Sprintf("VOLUME is %q, and not MB a second and requests a second: %v", setting, err))
	}
	volume.bytesPerSecond *= 1e6
}

// submit queues a write, and returns when it will be answered.
func submit(bytes int64) time.Time {
	if volume.bytesPerSecond == 0 || bytes == 0 {
		return time.Time{}
	}
	requests := (bytes + volumeRequest - 1) / volumeRequest
	forBytes := time.Duration(float64(bytes) / volume.bytesPerSecond * float64(time.Second))
	forRequests := time.Duration(float64(requests) / volume.requestsPerSecond * float64(time.Second))

	volume.mu.Lock()
	defer volume.mu.Unlock()
	begins := time.Now()
	if volume.free.After(begins) {
		begins = volume.free
	}
	volume.free = begins.Add(max(forBytes, forRequests))
	return begins.Add(forBytes + volumeLatency)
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
