package backend

import (
	"errors"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

// A backlog of up to shortBacklog is sent in a moment, so a sync may as well wait for it.
const shortBacklog = 8 << 20

// A span is a range of a file.
type span struct{ offset, size int64 }

// A backlog is the large writes of a file that are in the kernel's memory, and have yet to be sent to the disk.
// They go in order, in pieces that give way to other writers. With no limit the writer sends each
// piece at once. With one it runs ahead, and a goroutine sends them. lag.go says when that is allowed.
type backlog struct {
	// sending is held while a piece is sent, and guards behind.
	sending wait.Mutex
	behind  vfs.WriteBehind
	send    func(offset, size int64) (waited time.Duration, err error)
	sender  sync.WaitGroup

	mu        sync.Mutex
	spans     []span
	unsent    int64
	unsynced  int64 // all that has been added since the last sync
	limit     int64 // on unsynced
	piece     int   // the governor's last choice
	hasSender bool
	shortened chan struct{} // nil unless somebody waits for that
	err       error         // which is final
}

func newBacklog(f *vfs.File, behind vfs.WriteBehind) *backlog {
	b := &backlog{behind: behind, piece: behind.Piece()}
	b.send = func(offset, size int64) (time.Duration, error) { return b.behind.Send(f, offset, size) }
	return b
}

// setLimit says how much may be written between two syncs, if the writer is to run ahead of the disk.
func (b *backlog) setLimit(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.limit = bytes
}

// allowanceLocked returns how much may be unsent. It shrinks to nothing as the limit comes near, so the
// writer goes at half of the disk's pace while the disk catches up. It never has to stop for the whole backlog.
func (b *backlog) allowanceLocked() int64 { return max(b.limit-b.unsynced, 0) }

// cut returns the part of p to write next. The kernel sends whole what it was given in one write.
func (b *backlog) cut(p []byte) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return p[:vfs.Cut(len(p), b.piece)]
}

// add takes a range that has just been written, and returns once the backlog is within its allowance.
// If the writer is pressed, what it has to send for that does not give way.
func (b *backlog) add(written span, pressed bool) error {
	b.mu.Lock()
	if last := len(b.spans) - 1; last >= 0 && b.spans[last].offset+b.spans[last].size == written.offset {
		b.spans[last].size += written.size
	} else {
		b.spans = append(b.spans, written)
	}
	b.unsent += written.size
	b.unsynced += written.size
	allowance := b.allowanceLocked()
	if allowance > 0 && !b.hasSender {
		b.hasSender = true
		b.sender.Go(b.sendInBackground)
	}
	b.mu.Unlock()
	return b.sendDownTo(allowance, pressed)
}

// sendInBackground ends with the backlog, or at an error. The writer hears of that at its next step.
func (b *backlog) sendInBackground() {
	for more := true; more; {
		time.Sleep(b.sendPiece(0, false))
		b.mu.Lock()
		more = b.err == nil && b.unsent > 0
		b.hasSender = more
		b.mu.Unlock()
	}
}

// sendDownTo returns once no more than so many bytes are unsent, or with any error that there has been.
func (b *backlog) sendDownTo(bytes int64, pressed bool) error {
	for {
		b.mu.Lock()
		unsent, err := b.unsent, b.err
		b.mu.Unlock()
		if err != nil || unsent <= bytes {
			return err
		}
		b.sendPiece(bytes, pressed)
	}
}

// sendPiece sends the oldest piece, if more than so many bytes are still unsent when its turn comes.
// It returns how long a sender that nobody waits for should then rest.
func (b *backlog) sendPiece(over int64, pressed bool) (rest time.Duration) {
	b.sending.Lock()
	defer b.sending.Unlock()
	piece, urgency := b.nextPiece(over, pressed)
	if piece.size == 0 {
		return 0
	}
	b.behind.Insist(urgency)
	waited, err := b.send(piece.offset, piece.size)
	if err != nil {
		// An earlier write may have been dropped, and no sync will say so again. The cause is
		// kept as text alone, or the cleaner would take a full disk for a refusal of its own write, and go on.
		b.fail(errors.New("write back the storage file: " + err.Error()))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unsent -= piece.size // only now, so that no sync overtakes the piece's error
	b.piece = b.behind.Piece()
	b.announceLocked()
	return b.behind.Rest(waited)
}

// nextPiece takes a piece off the list. Its urgency rises from 0 to 1 over the last quarter of the allowance.
func (b *backlog) nextPiece(over int64, pressed bool) (piece span, urgency float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.unsent <= over || b.err != nil {
		return span{}, 0
	}
	size := b.piece
	if pressed {
		size = vfs.LargestPiece
	}
	oldest := &b.spans[0]
	piece = span{oldest.offset, int64(vfs.Cut(int(oldest.size), size))}
	*oldest = span{piece.offset + piece.size, oldest.size - piece.size}
	if oldest.size == 0 {
		b.spans = b.spans[1:]
	}
	used := float64(b.unsent) / float64(max(b.allowanceLocked(), b.unsent))
	return piece, max(4*used-3, 0)
}

// short returns a channel that is closed once the backlog is short, or has failed.
func (b *backlog) short() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.shortened == nil {
		b.shortened = make(chan struct{})
	}
	shortened := b.shortened
	b.announceLocked()
	return shortened
}

func (b *backlog) announceLocked() {
	if b.shortened != nil && (b.unsent <= shortBacklog || b.err != nil) {
		close(b.shortened)
		b.shortened = nil
	}
}

// drain sends all that is left, ahead of a sync.
func (b *backlog) drain(pressed bool) error {
	b.mu.Lock()
	limit := b.limit
	b.limit = 0
	b.mu.Unlock()
	err := b.sendDownTo(0, pressed)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.limit, b.unsynced = limit, 0
	return err
}

// size returns the bytes that are unsent, and the error that has ended the sending, if any.
func (b *backlog) size() (int64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.unsent, b.err
}

func (b *backlog) fail(err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.err == nil {
		b.err = err
	}
	b.announceLocked()
}

// abandon leaves the rest unsent, for a file that takes no more commits. It returns once the goroutine has ended.
func (b *backlog) abandon() {
	b.fail(ErrClosed)
	b.sender.Wait()
}
