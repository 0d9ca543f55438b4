package api

import (
	"context"
	"time"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/watch"
	"github.com/swapline/swapline/internal/wait"
)

// versionPoll is how long such a watch may outlive a block that follows the upgrade at once.
const versionPoll = 500 * time.Millisecond

// moveAtVersion7 has a watch resume once it can be tied to its certificate's URI, which a block of that must end.
func (s *server) moveAtVersion7(ctx context.Context, call *rpc.Stream, watches *watch.Stream) {
	if !s.passesOverURI(call) || s.replica.Version() >= compat.Seventh {
		return
	}
	go func() {
		for wait.Beat(ctx, versionPoll) {
			if s.replica.Version() >= compat.Seventh {
				watches.Move(watch.ErrResume)
				return
			}
		}
	}()
}
