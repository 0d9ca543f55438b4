//go:build !race

package sim

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/swapline/swapline/internal/api"
	"github.com/swapline/swapline/internal/lab/torture"
)

func TestOfDrainsThatStartTogetherOnlyOneBegins(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		o.read(o.write(o.machines[0]), o.machines...)
		time.Sleep(2 * time.Second) // until each has heard that the others are fit
		ctx, cancel := context.WithTimeout(o.ctx, patience)
		defer cancel()
		var (
			begun  atomic.Int64
			drains sync.WaitGroup
		)
		for _, m := range o.machines {
			drains.Go(func() {
				if m.conn().Invoke(ctx, api.BeginDrain, durationpb.New(0), new(emptypb.Empty)) == nil {
					begun.Add(1)
				}
			})
		}
		if drains.Wait(); begun.Load() != 1 {
			o.must(fmt.Errorf("%d of three voters began to drain", begun.Load()))
		}
	})
}
