package rpc

// Only one reply at a time may outgrow the memory budget. So that its client cannot keep
// the next one waiting, such a reply is sent from a file that has no name.

import (
	"os"
	"sync/atomic"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"
)

// spareDisk is how many times their size the files leave free.
const spareDisk = 4

// spills are the replies that wait on the disk.
type spills struct {
	dir   string // empty for none
	bytes atomic.Int64
}

// A spill is one of them.
type spill struct {
	*os.File
	size int
	of   *spills
}

// write returns nil if the disk cannot take the message.
func (s *spills) write(message []byte) *spill {
	var disk unix.Statfs_t
	if s.dir == "" || unix.Statfs(s.dir, &disk) != nil {
		return nil
	}
	f := &spill{size: len(message), of: s}
	if total := s.bytes.Add(int64(f.size)); total <= int64(disk.Bavail)*disk.Frsize/(spareDisk+1) {
		f.File, _ = os.OpenFile(s.dir, os.O_RDWR|unix.O_TMPFILE, 0o600) // on failure, so does the write
	}
	if _, err := f.Write(message); err != nil {
		f.remove()
		return nil
	}
	return f
}

func (f *spill) remove() {
	f.Close()
	f.of.bytes.Add(-int64(f.size))
}

// spill moves a reply to the disk if it has the oversize claim and fits no other. Otherwise it returns nil.
func (s *Stream) spill(b *buffer) (f *spill) {
	if s.claim.Settle(int64(len(b.bytes))); s.claim.Oversize() {
		f = s.conn.server.spills.write(b.bytes[prefixSize:])
	}
	if f != nil {
		s.claim.Release()
	}
	return f
}

// sendSpill returns once the message has left, or the call is over.
func (s *Stream) sendSpill(f *spill) error {
	defer f.remove()
	err := s.BeginMessage(f.size, nil)
	for part, sent := make([]byte, writeSize), 0; err == nil && sent < f.size; sent += len(part) {
		part = part[:min(len(part), f.size-sent)]
		if _, err = f.ReadAt(part, int64(sent)); err == nil {
			err = s.SendPart(part)
			continue
		}
		s.conn.mu.Lock()
		if !s.gone {
			s.reset(http2.ErrCodeInternal) // ending it would count as a refusal, and the call may have had its effect
		}
		s.conn.unlock()
	}
	return err
}
