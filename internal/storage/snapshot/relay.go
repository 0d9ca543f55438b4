package snapshot

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/cores"
)

// A relay passes frames from a source to a sink in order, and converts several
// at once on the way. One core compresses more slowly than a disk writes.
type relay struct {
	// source calls pass for each frame, whose body it may reuse afterwards.
	source func(ctx context.Context, pass func(frame) error) error
	// convert may keep the new body in *scratch, which lasts until sink returns.
	convert func(f frame, scratch *[]byte) (frame, error)
	// sink is also told how long it had nothing to do before this frame.
	sink func(f frame, starved time.Duration) error
}

// A frameBuffer is one frame on its way, and the buffers that later ones reuse.
type frameBuffer struct {
	frame         frame
	body, scratch []byte
	converted     chan error
}

// converters is how many frames are converted at once. A transfer takes at most about half of the cores.
func converters() int { return min(max(cores.Most()/2, 1), 4) }

// run returns once the sink has had every frame, or at the first error.
func (r relay) run(ctx context.Context) error {
	// The source and the sink each need frames to work on while every converter has one.
	depth := 2*converters() + 2
	idle, unconverted, inOrder := make(chan *frameBuffer, depth), make(chan *frameBuffer, depth), make(chan *frameBuffer, depth)
	for range depth {
		idle <- &frameBuffer{converted: make(chan error, 1)}
	}
	defer cores.Borrow()() // for the end that is a socket
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(inOrder)
		defer close(unconverted)
		return r.source(ctx, func(f frame) error {
			select {
			case p := <-idle:
				p.body = append(p.body[:0], f.body...)
				p.frame = frame{f.kind, f.offset, p.body}
				unconverted <- p
				inOrder <- p
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	for range converters() {
		group.Go(func() (err error) {
			for p := range unconverted {
				cores.Tending.Do(func() { p.frame, err = r.convert(p.frame, &p.scratch) })
				p.converted <- err
			}
			return nil
		})
	}
	group.Go(func() error {
		// When the sink gives way, the rest soon run out of buffers.
		yielder, since := cores.Yielder{Rank: cores.Upkeep}, time.Now()
		for p := range inOrder {
			if err := <-p.converted; err != nil {
				return err
			}
			if err := r.sink(p.frame, time.Since(since)); err != nil {
				return err
			}
			idle <- p
			yielder.Stride()
			since = time.Now()
		}
		return nil
	})
	return group.Wait()
}
