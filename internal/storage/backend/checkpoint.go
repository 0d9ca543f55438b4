package backend

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/storage/btree"
)

// MaxPiece is the most bytes that Checkpoint.Pieces passes at once.
const MaxPiece = 256 << 10

// A Checkpoint is the image of a whole state file at one Mark: what a snapshot
// or a backup is made from. It has no dead records and no free space.
// It stays the same through flushes and swaps.
//
// Its pin is bounded even if whoever takes the image stops reading: past the
// limits it lets go of the file, and fails with ErrPinExpired. The limit in time
// counts from the last piece, so a copy that goes on may take as long as it needs.
type Checkpoint struct {
	handle *Handle
	size   int64
	mark   Mark

	mu       sync.Mutex
	base     *base // nil once released
	stopWait func() bool
	transfer bool
}

// Checkpoint flushes and pins the live file. The caller must Release the result.
// A file that is known to be damaged has no checkpoints.
func (h *Handle) Checkpoint(ctx context.Context) (*Checkpoint, error) {
	if err := h.Store(ctx); err != nil {
		return nil, err
	}
	b, err := h.pinFile()
	if err != nil {
		return nil, err
	}
	c := &Checkpoint{handle: h, base: b, size: b.snapshot.ImageSize(), mark: b.mark}
	b.checkpoints.Add(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stopWait = context.AfterFunc(b.life, c.Release)
	return c, nil
}

// ForTransfer says that another replica is taking the image. The room that old pins
// hold is then never got back at its cost. It may be called once.
func (c *Checkpoint) ForTransfer() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.base != nil {
		c.transfer = true
		c.base.transfers.Add(1)
	}
}

// pinFile pins the live file's last commit, without the changes on top.
func (h *Handle) pinFile() (*base, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err != nil {
		return nil, h.err
	}
	b := h.view.Load().base
	b.retain()
	return b, nil
}

// Mark returns the state in the image.
func (c *Checkpoint) Mark() Mark { return c.mark }

// Size returns the image's length in bytes.
func (c *Checkpoint) Size() int64 { return c.size }

// Release drops the pin. It may be called more than once.
func (c *Checkpoint) Release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.base != nil {
		c.stopWait()
		c.base.checkpoints.Add(-1)
		if c.transfer {
			c.base.transfers.Add(-1)
		}
		c.base.release()
		c.base = nil
	}
}

// use calls read with the file, which stays pinned just for that call.
func (c *Checkpoint) use(read func(*base) error) error {
	c.mu.Lock()
	b := c.base
	if b == nil {
		c.mu.Unlock()
		return ErrPinExpired
	}
	b.retain()
	c.mu.Unlock()
	defer b.release()
	b.lastCopied.Store(new(time.Now()))
	return read(b)
}

// Check returns what check finds in the image's state.
func (c *Checkpoint) Check(check func(Reader) error) error {
	return c.use(func(b *base) error { return check(b.reader()) })
}

// A PieceFunc takes bytes that belong at an offset of an image. They are valid only during the call.
type PieceFunc func(offset int64, piece []byte) error

// Pieces passes the image to send in order, from an offset to its end. Every call gives the same bytes,
// and each has been checked. Unless Pieces returns nil, what was sent must not be passed off as complete.
func (c *Checkpoint) Pieces(ctx context.Context, from int64, send PieceFunc) error {
	return c.Difference(ctx, from, Held{}, send, nil)
}

// Difference is Pieces, except that an extent whose records are held by the
// receiver goes to outlined instead, as an outline for [Basis.Fill].
func (c *Checkpoint) Difference(ctx context.Context, from int64, held Held, send, outlined PieceFunc) error {
	var image *btree.Image
	for turn := (cores.Turn{Rank: cores.Upkeep}); ; turn.Stride() {
		var extent []byte
		err := c.use(func(b *base) (err error) {
			if image == nil {
				image = b.snapshot.Image(from)
			}
			if extent, err = image.Next(); !errors.Is(err, io.EOF) {
				return b.file.report(err)
			}
			return nil
		})
		if err = cmp.Or(err, ctx.Err(), c.handle.stopped()); err != nil || extent == nil {
			return err
		}
		if from >= held.From {
			if outline := image.Outline(nil, extent, held.Last); outline != nil {
				if err := outlined(from, outline); err != nil {
					return err
				}
				from += int64(len(extent))
				continue
			}
		}
		for piece := range slices.Chunk(extent, MaxPiece) {
			if err := send(from, piece); err != nil {
				return err
			}
			from += int64(len(piece))
		}
	}
}

// WriteTo writes the image, Size bytes. After an error the output is useless.
func (c *Checkpoint) WriteTo(w io.Writer) (written int64, err error) {
	err = c.Pieces(context.Background(), 0, func(_ int64, piece []byte) error {
		n, err := w.Write(piece)
		written += int64(n)
		return err
	})
	return written, err
}
