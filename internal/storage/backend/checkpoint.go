package backend

import (
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// MaxPiece is the most bytes that Checkpoint.Pieces passes at once.
const MaxPiece = 256 << 10

// A Checkpoint is the image of a whole state file at one Mark: what a snapshot
// or a backup is made from. It stays the same through flushes and swaps.
//
// Its pin is bounded even if whoever takes the image stops reading: past the
// limits it lets go of the file, and fails with ErrPinExpired. The limit in time
// counts from the last piece, so a copy that goes on may take as long as it needs.
type Checkpoint struct {
	handle *Handle
	meta   meta
	mark   Mark

	mu       sync.Mutex
	base     *base // nil once released
	stopWait func() bool
}

// Checkpoint flushes and pins the live file. The caller must Release the result.
// A file that is known to be damaged has no checkpoints.
func (h *Handle) Checkpoint(ctx context.Context) (*Checkpoint, error) {
	if err := h.Flush(ctx); err != nil {
		return nil, err
	}
	b, err := h.pinFile()
	if err != nil {
		return nil, err
	}
	c := &Checkpoint{handle: h, base: b, meta: b.meta, mark: b.header.Mark}
	b.checkpoints.Add(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stopWait = context.AfterFunc(b.life, c.Release)
	return c, nil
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
func (c *Checkpoint) Size() int64 { return c.meta.size() }

// Release drops the pin. It may be called more than once.
func (c *Checkpoint) Release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.base != nil {
		c.stopWait()
		c.base.checkpoints.Add(-1)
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

// Pieces passes the image to send in order, leaving out free pages, which count
// as zeros. A piece is valid only during the call.
//
// The file is verified meanwhile. Unless Pieces returns nil, what was sent must
// not be passed off as complete.
func (c *Checkpoint) Pieces(ctx context.Context, send func(offset int64, piece []byte) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.Verify(ctx) })
	group.Go(func() error { return c.PiecesFrom(ctx, 0, send) })
	return group.Wait()
}

// Verify checks the image, at a pace that suits sending it meanwhile.
func (c *Checkpoint) Verify(ctx context.Context) error {
	return cmp.Or(c.use(func(b *base) error { return b.verify(ctx, alongside) }), c.handle.stopped())
}

// PiecesFrom is Pieces without Verify, and without the pieces that start before
// an offset. An image always has the same pieces.
func (c *Checkpoint) PiecesFrom(ctx context.Context, from int64, send func(offset int64, piece []byte) error) error {
	var free pageSet
	if err := c.use(func(b *base) (err error) {
		free, err = readFreelist(b.file.raw, c.meta)
		b.file.report(&err)
		return err
	}); err != nil {
		return err
	}
	// The file's own meta pages have moved on to later commits.
	buffer := make([]byte, MaxPiece)
	for id := range firstDataPage {
		c.meta.encode(buffer[id*pageSize:][:pageSize], id)
	}
	if from == 0 {
		if err := send(0, buffer[:firstDataPage*pageSize]); err != nil {
			return err
		}
	}
	for run := range free.gaps(c.meta.Pages, MaxPiece/pageSize) {
		if run.Offset < from {
			continue
		}
		if err := cmp.Or(ctx.Err(), c.handle.stopped()); err != nil {
			return err
		}
		piece := buffer[:run.Size]
		if err := c.use(func(b *base) error { return readAt(b.file.raw, piece, run.Offset) }); err != nil {
			return err
		}
		if err := send(run.Offset, piece); err != nil {
			return err
		}
	}
	return c.handle.stopped()
}

// WriteTo writes the image, Size bytes. Free pages are written as zeros, so
// nothing that was deleted is in it. After an error the output is useless.
func (c *Checkpoint) WriteTo(w io.Writer) (written int64, err error) {
	zeros := make([]byte, MaxPiece)
	write := func(offset int64, piece []byte) error {
		for written < offset {
			n, err := w.Write(zeros[:min(offset-written, MaxPiece)])
			if written += int64(n); err != nil {
				return err
			}
		}
		if len(piece) == 0 {
			return nil
		}
		n, err := w.Write(piece)
		written += int64(n)
		return err
	}
	if err = c.Pieces(context.Background(), write); err == nil {
		err = write(c.Size(), nil)
	}
	return written, err
}
