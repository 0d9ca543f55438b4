package watch

import (
	"context"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// censusWatchers is about how many watchers a census lists before it lets the hub deliver events.
const censusWatchers = 4096

// Census visits each stream with the first key of each of its watchers.
func (h *Hub) Census(ctx context.Context, visit func(sink Sink, keys [][]byte)) error {
	var streams []*Stream
	if err := h.runTask(ctx, func() { streams = slices.Collect(maps.Keys(h.streams)) }); err != nil {
		return err
	}
	for len(streams) > 0 {
		var lists [][][]byte
		err := h.runTask(ctx, func() {
			for listed := 0; listed < censusWatchers && len(lists) < len(streams); listed++ {
				watchers := streams[len(lists)].watchers
				keys := make([][]byte, 0, len(watchers))
				for _, w := range watchers {
					keys = append(keys, []byte(w.start))
				}
				lists, listed = append(lists, keys), listed+len(keys)
			}
		})
		if err != nil {
			return err
		}
		for i, keys := range lists {
			visit(streams[i].out.sink, keys)
		}
		streams = streams[len(lists):]
	}
	return nil
}

// runTask waits for the hub's goroutine to run a task. After an error, it may still do so.
func (h *Hub) runTask(ctx context.Context, task func()) error {
	done := make(chan struct{})
	if !h.inbox.post(func() { task(); close(done) }) {
		return rpctypes.ErrGRPCStopped
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
