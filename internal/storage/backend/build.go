package backend

import "time"

// buildBatch is how many bytes a Builder commits at a time.
const buildBatch = 16 << 20

// A Builder takes the place of a swap's send and stage, for a file that is written here from its
// entries. It ends with Finish or Discard, before the Handle is closed. No error of its harms the live file.
type Builder struct {
	// Batch reads and writes the new file. It is never published.
	Batch *Batch

	handle *Handle
	began  time.Time
}

// Build begins a blank file.
func (h *Handle) Build() (*Builder, error) {
	if err := h.stopped(); err != nil {
		return nil, err
	}
	blank, err := h.createFile(stepStageCreate)
	if err != nil {
		return nil, err
	}
	// The batch has memos of its own, since the live file's are the applier's.
	batch := &Batch{layers: layers{upper: noChanges.fork(), lower: noChanges, base: blank}, handle: new(Handle), parent: &View{generation: new(generation)}}
	return &Builder{Batch: batch, handle: h, began: time.Now()}, nil
}

// Spill moves the batch's writes to the file, if they are many.
func (b *Builder) Spill() error {
	if b.Batch.written < buildBatch {
		return nil
	}
	return b.commit()
}

func (b *Builder) commit() error {
	batch := b.Batch
	err := batch.base.file.commit(&batch.base, batchOf(batch.mark, batch.upper))
	batch.upper, batch.written = noChanges.fork(), 0
	return err
}

// Finish makes the file durable. On an error it is discarded.
func (b *Builder) Finish() (*Staged, error) {
	defer b.Discard()
	if err := b.commit(); err != nil {
		return nil, err
	}
	built := b.Batch.base
	b.Batch = nil
	b.handle.logStep("build", built.mark.Index, built.usage.File, time.Since(b.began))
	return b.handle.offer(built, Event{Build: time.Since(b.began)})
}

// Discard deletes the file, in the background. After Finish it does nothing.
func (b *Builder) Discard() {
	if batch := b.Batch; batch != nil {
		b.Batch = nil
		b.handle.workers.Go(func() { b.handle.drop(batch.base) })
	}
}
