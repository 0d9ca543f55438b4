package snapshot

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/cores"
)

// A relay passes frames from a source to a sink in order, and converts several
// at once on the way. One core compresses more slowly than a disk writes.
type relay struct {
	// source calls pass for each frame, whose body it may reuse afterwards.
	source func(ctx context.Context, pass func(frame) error) error
	// convert is given each frame that is not raw. It may keep the new body in *scratch, which lasts until sink returns.
	convert func(f frame, scratch *[]byte) (frame, error)
	sink    func(frame) error
	rank    cores.Rank
}

// A parcel is one frame on its way, and the buffers that later ones reuse.
type parcel struct {
	frame         frame
	body, scratch []byte
	converted     chan error
}

// run returns once the sink has had every frame, or at the first error.
func (r relay) run(ctx context.Context) error {
	// A transfer takes at most about half of the cores. The source and the sink need frames while every converter has one.
	converters := min(max(cores.Most()/2, 1), 4)
	depth := 2*converters + 2
	idle, unconverted, inOrder := make(chan *parcel, depth), make(chan *parcel, depth), make(chan *parcel, depth)
	for range depth {
		idle <- &parcel{converted: make(chan error, 1)}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(inOrder)
		defer close(unconverted)
		return r.source(ctx, func(f frame) error {
			select {
			case p := <-idle:
				p.body = append(p.body[:0], f.body...)
				if p.frame = (frame{f.kind, f.offset, p.body}); f.kind == rawFrame {
					p.converted <- nil
				} else {
					unconverted <- p
				}
				inOrder <- p
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	for range converters {
		group.Go(func() error {
			for p := range unconverted {
				var err error
				p.frame, err = r.convert(p.frame, &p.scratch)
				p.converted <- err
			}
			return nil
		})
	}
	group.Go(func() error {
		// When the sink gives way, the rest soon run out of parcels.
		turn := cores.Turn{Rank: r.rank}
		for p := range inOrder {
			turn.Stride()
			if err := <-p.converted; err != nil {
				return err
			}
			if err := r.sink(p.frame); err != nil {
				return err
			}
			idle <- p
		}
		return nil
	})
	return group.Wait()
}
