package vfs

import "time"

// A sync of a log is three to five requests, one after the other, and each waits for all that the disk has queued.
// So large writes go in pieces, two at a time, and the pieces shrink while they find a queue. That needs no word
// from the logs, which may be other processes'. See journal/decisions/storage/sharing-the-disk.md.
const (
	// smallestPiece is what cloud volumes count as one request.
	smallestPiece = 256 << 10
	// LargestPiece is what a writer sends at a time if it finds no queue, or does not give way.
	LargestPiece = 2 << 20
	// pieceUnit keeps pieces to whole pages.
	pieceUnit = 64 << 10
	// leastBulkRate, in bytes a second, is not given up for any queue, so the work ends on a disk that others fill.
	leastBulkRate = 100 << 20
)

// These are the waits for a piece that a writer puts up with. The one that accepts more takes the disk from the other.
const (
	BackgroundDelay = 1500 * time.Microsecond // staging, cleaning, and a log that catches up
	FlushDelay      = 4 * time.Millisecond
)

// A writer that insists on nothing rests restFactor times as long as it has waited, up to longestRest.
const (
	restFactor  = 6
	longestRest = 100 * time.Millisecond
)

// A governor sizes a writer's pieces by how long they wait, as LEDBAT sizes a connection's window.
type governor struct {
	target   time.Duration
	size     float64
	waived   float64       // the share of its claim on the disk that the writer can do without
	quickest time.Duration // of all pieces, from start to end: the disk's own latency, or more
	usual    time.Duration // the mean of the last waits
}

// Piece returns how many bytes to send at a time.
func (g *governor) Piece() int { return max(int(g.size)&^(pieceUnit-1), smallestPiece) }

// note takes a piece that was found to be done so long after its start, and how much of that the writer waited.
func (g *governor) note(took, waited time.Duration) {
	if g.quickest == 0 || took < g.quickest {
		g.quickest = took
	}
	g.usual += (waited - g.usual) / 8
	target := g.target - time.Duration(g.waived*float64(g.target-BackgroundDelay))
	if waited > g.quickest+target {
		g.size *= 0.75
	} else {
		g.size += pieceUnit
	}
	g.size = min(max(g.size, smallestPiece, (1-g.waived)*leastBulkRate*g.usual.Seconds()), LargestPiece)
}

// Rest returns how long to pause after a piece that had to wait so long. Even the smallest pieces of five
// writers make a queue on a slow disk, so one that can do without its claim keeps out of it for most of the time.
func (g *governor) Rest(waited time.Duration) time.Duration {
	if waited <= g.quickest+g.target {
		return 0
	}
	return min(time.Duration(g.waived*restFactor*float64(waited)), longestRest)
}

// Insist says what share of its claim the writer needs from now on. At first that is all of it.
// With none it has no least rate, puts up with only BackgroundDelay, and may Rest.
func (g *governor) Insist(share float64) { g.waived = 1 - share }

// A WriteBehind has at most two pieces of a file on their way to the disk at once.
type WriteBehind struct {
	governor
	offset, length int64
	sent           time.Time
}

// NewWriteBehind returns one whose pieces put up with this much delay.
func NewWriteBehind(delay time.Duration) WriteBehind {
	return WriteBehind{governor: governor{target: delay}}
}

// End returns where the last piece ended.
func (w *WriteBehind) End() int64 { return w.offset + w.length }

// Restart forgets the last piece, which has been synced, and goes on from an offset.
func (w *WriteBehind) Restart(offset int64) { w.offset, w.length = offset, 0 }

// Send starts a piece on its way, waits for the one before, and returns how long that took.
// An error counts as a failed sync.
func (w *WriteBehind) Send(f *File, offset, length int64) (time.Duration, error) {
	before := *w
	w.offset, w.length, w.sent = offset, length, time.Now()
	if err := f.StartWriteBack(offset, length); err != nil || before.length == 0 {
		return 0, err
	}
	err := f.AwaitWriteBack(before.offset, before.length)
	waited := time.Since(w.sent)
	w.note(time.Since(before.sent), waited)
	return waited, err
}

// Cut returns how many of so many bytes go in the next piece. It leaves no small remainder.
func Cut(bytes, piece int) int {
	if bytes < piece+smallestPiece/2 {
		return bytes
	}
	return piece
}
