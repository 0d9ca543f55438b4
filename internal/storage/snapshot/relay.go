package snapshot

import (
	"context"
	"runtime"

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
	sink    func(frame) error
}

// A parcel is one frame on its way, and the buffers that later ones reuse.
type parcel struct {
	frame         frame
	body, scratch []byte
	converted     chan error
}

// relayWidth is how many frames are on their way at once. A transfer takes at
// most about half of the cores.
func relayWidth() int { return min(max(runtime.GOMAXPROCS(0)/2, 2), 4) }

// run returns once the sink has had every frame, or at the first error.
func (r relay) run(ctx context.Context) error {
	width := relayWidth()
	idle, busy := make(chan *parcel, width), make(chan *parcel, width)
	for range width {
		idle <- &parcel{converted: make(chan error, 1)}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(busy)
		return r.source(ctx, func(f frame) error {
			select {
			case p := <-idle:
				p.body = append(p.body[:0], f.body...)
				f.body = p.body
				go func() {
					var err error
					p.frame, err = r.convert(f, &p.scratch)
					p.converted <- err
				}()
				busy <- p
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	group.Go(func() error {
		// When the sink gives way, the rest soon run out of parcels.
		turn := cores.Turn{Rank: cores.Upkeep}
		for p := range busy {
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
