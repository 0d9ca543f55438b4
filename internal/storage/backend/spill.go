package backend

import "context"

// One command can change more than fits in memory. Its batch then borrows the
// file from the flusher, and spills into extents that no root names. Readers keep
// the published view meanwhile, and a restart finds that state too. Commit names
// all the extents at once.

// A spill is a batch's use of the file.
type spill struct {
	ctx   context.Context // nil unless the batch may spill
	loan  *loan           // nil until it does
	draft *base           // all that it has spilled
}

// A loan is the time in which the flusher leaves the file, and its own fields of
// the generation, to the applier.
type loan struct {
	begun bool // under Handle.mu
	ended chan struct{}
}

// BeginLarge is Begin for a batch that may spill, which ends with Commit. Once ctx
// has ended, Spill fails. The engine cannot take a draft back, so only Install or
// Close may follow a batch that was told to spill and is not committed.
func (h *Handle) BeginLarge(ctx context.Context) *Batch {
	b := h.Begin()
	b.spill.ctx = ctx
	return b
}

// Full reports whether the batch should Spill.
func (b *Batch) Full() bool { return b.spill.ctx != nil && b.written >= b.handle.limits.flushBytes/2 }

// Spilled reports whether the batch has begun to use the file.
func (b *Batch) Spilled() bool { return b.spill.loan != nil }

// Spill moves the batch's writes from memory to the file. The batch reads the same
// afterwards, but none of its scans may be under way.
func (b *Batch) Spill() error {
	if err := b.spill.ctx.Err(); err != nil {
		return err
	}
	if !b.Spilled() {
		if err := b.borrowFile(); err != nil {
			return err
		}
	}
	f := b.base.file
	draft, err := f.engine.Draft(batchOf(b.mark, b.upper))
	if err != nil {
		return f.report(err)
	}
	b.spill.drop()
	b.spill.draft = f.pin(draft)
	b.base, b.upper, b.written = b.spill.draft, noChanges.fork(), 0
	return nil
}

// borrowFile waits until all that is published is in the file, and the flusher has stopped.
func (b *Batch) borrowFile() error {
	h, l := b.handle, &loan{ended: make(chan struct{})}
	h.mu.Lock()
	b.spill.loan, b.parent.generation.loan = l, l
	h.mu.Unlock()
	if err := h.await(b.spill.ctx, func(*generation) bool { return l.begun }); err != nil {
		return err
	}
	b.parent.Release()
	b.parent = h.Pin()
	written := b.upper
	b.base, b.lower, b.upper = b.parent.base, noChanges, noChanges.fork()
	written.repeatOn(b.upper)
	return nil
}

// lend is the flusher's side of borrowFile. It returns when the loan is over.
// A lag has to end first, since nothing could commit it during the loan, as Close must.
func (g *generation) lend() {
	h := g.handle
	h.mu.Lock()
	l := g.loan
	if l == nil || h.view.Load().upper != noChanges || g.base.isDraft() {
		h.mu.Unlock()
		return
	}
	l.begun, g.loan = true, nil
	h.wake()
	h.mu.Unlock()
	select {
	case <-l.ended:
	case <-g.life.Done():
	}
}

// Commit is Publish for a batch that may have spilled. If it has, it is made durable first.
func (b *Batch) Commit() error {
	if !b.Spilled() {
		b.Publish()
		return nil
	}
	h, g := b.handle, b.parent.generation
	defer h.dropBatch()
	if err := g.file.commit(&g.base, batchOf(b.mark, b.upper)); err != nil {
		return g.file.report(err)
	}
	g.file.limitPins(g.base, h.limits)
	g.cleaning.More, g.cleaning.Commit = true, false
	h.mu.Lock()
	defer h.mu.Unlock()
	h.publish(g, layers{upper: noChanges, lower: noChanges, base: g.base, mark: b.mark})
	close(b.spill.loan.ended)
	return nil
}

func (s *spill) drop() {
	if s.draft != nil {
		s.draft.release()
	}
}
