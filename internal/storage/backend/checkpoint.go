package backend

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/storage/btree"
)

// MaxPiece is the most bytes that a Checkpoint passes at once.
const MaxPiece = 256 << 10

// A Checkpoint is the image of a whole state file at one Mark: what a snapshot
// or a backup is made from. It has no dead records and no free space.
// It stays the same through flushes and swaps, until its pin expires: see hold.
//
// One goroutine at a time may read it.
type Checkpoint struct {
	hold
	handle *Handle
	size   int64
	mark   Mark
	image  *btree.Image

	offsets sync.Mutex
	// The image can be read from kept on, and its present reader is past all that is before read.
	kept, read int64
}

// Checkpoint flushes and pins the live file. The caller must Release the result.
// A file that is known to be damaged has no checkpoints.
func (h *Handle) Checkpoint(ctx context.Context) (*Checkpoint, error) {
	if err := h.Flush(ctx); err != nil {
		return nil, err
	}
	c := &Checkpoint{handle: h}
	b, err := c.take(h)
	if err != nil {
		return nil, err
	}
	c.size, c.mark, c.image = b.snapshot.ImageSize(), b.mark, b.snapshot.Image(0)
	return c, nil
}

// Mark returns the state in the image.
func (c *Checkpoint) Mark() Mark { return c.mark }

// Size returns the image's length in bytes.
func (c *Checkpoint) Size() int64 { return c.size }

// ReleaseBefore says that the image will not be read again before an offset, so that the file
// can reuse that part's room. It stops at what has been read. Any goroutine may call it.
func (c *Checkpoint) ReleaseBefore(offset int64) {
	c.offsets.Lock()
	defer c.offsets.Unlock()
	if offset = min(offset, c.read); offset > c.kept {
		c.kept = offset
		c.image.ReleaseBefore(offset)
	}
}

// Has reports whether the image can still be read from an offset.
func (c *Checkpoint) Has(offset int64) bool {
	c.offsets.Lock()
	defer c.offsets.Unlock()
	return c.kept <= offset && offset <= c.size
}

func (c *Checkpoint) noteRead(offset int64) {
	c.offsets.Lock()
	defer c.offsets.Unlock()
	c.read = offset
}

// A PieceFunc takes bytes that belong at an offset of an image. They are valid only during the call.
type PieceFunc func(offset int64, piece []byte) error

// Pieces passes the image to send in order, from an offset to its end. Every call gives the
// same bytes, and each has been checked. Unless Pieces returns nil, what was sent must not be
// passed off as complete.
func (c *Checkpoint) Pieces(ctx context.Context, from int64, send PieceFunc) error {
	return c.Difference(ctx, from, Held{}, send, nil)
}

// Difference is Pieces, except that an extent whose records are held by the
// receiver goes to outlined instead, as an outline for [Basis.Fill].
func (c *Checkpoint) Difference(ctx context.Context, from int64, held Held, send, outlined PieceFunc) error {
	if c.noteRead(0); !c.Has(from) {
		return ErrPinExpired
	}
	c.image.MoveTo(from)
	var outline []byte
	for yielder := (cores.Yielder{Rank: cores.Upkeep}); ; yielder.Stride() {
		extent, err := c.next(ctx)
		if err != nil || extent == nil {
			return err
		}
		end := from + int64(len(extent))
		if c.noteRead(end); from >= held.From {
			if made := c.image.Outline(outline[:0], extent, held.Last); made != nil {
				outline, extent, err = made, nil, outlined(from, made)
			}
		}
		for piece := range slices.Chunk(extent, MaxPiece) {
			if err = send(from, piece); err != nil {
				break
			}
			from += int64(len(piece))
		}
		if from = end; err != nil {
			return err
		}
	}
}

// next returns the image's next extent, or nil at its end.
func (c *Checkpoint) next(ctx context.Context) (extent []byte, err error) {
	err = c.use(func(b *base) (err error) {
		if cores.Tending.Do(func() { extent, err = c.image.Next() }); !errors.Is(err, io.EOF) {
			return b.file.report(err)
		}
		return nil
	})
	return extent, cmp.Or(err, ctx.Err(), c.handle.stopped())
}

// WriteTo writes the image, Size bytes, and releases each part as it goes, so it
// works only once. After an error the output is useless.
func (c *Checkpoint) WriteTo(w io.Writer) (written int64, err error) {
	err = c.Pieces(context.Background(), 0, func(_ int64, piece []byte) error {
		n, err := w.Write(piece)
		written += int64(n)
		c.ReleaseBefore(written)
		return err
	})
	return written, err
}
