package replica

import (
	"context"
	"encoding/binary"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/serve/read"
)

// ErrPartial refuses a call that is about a whole file.
var ErrPartial = status.Error(codes.FailedPrecondition,
	"swapline: this replica holds only the keys under --follow-prefix; ask a voter, or a read replica without that flag")

// landingLimit is about how long a read waits for its index.
const landingLimit = 450 * time.Millisecond

// Partial reports whether this replica holds only some prefixes.
func (r *Replica) Partial() bool { return r.store.Partial() }

// milestoneFor returns a read index that is at least index, and that a partial replica gets as a milestone if it is fed from here.
func (r *Replica) milestoneFor(ctx context.Context, replica, index uint64) (uint64, error) {
	if !r.reads.Reaches(ctx, index, landingLimit) {
		return 0, read.ErrBehind
	}
	return max(index, r.sifter.Land(replica)), nil
}

// lendOutside refuses a replica that compared its history with an earlier run's, as serveReadIndex does.
func (r *Replica) lendOutside(ctx context.Context, body []byte) ([]byte, error) {
	var run uint64
	n, err := binary.Decode(body, binary.BigEndian, &run)
	if err != nil || run != r.feeds.Run {
		return nil, read.ErrBehind
	}
	return r.watches.LendOutside(ctx, body[n:], r.store.Applier.Await)
}

// serveOutside brings a partial replica's watchers the events that its file lacks.
func (r *Replica) serveOutside(ctx context.Context) {
	r.watches.ServeOutside(ctx, func(ctx context.Context, request []byte) ([]byte, error) {
		way, valid := r.routes.Get()
		if way.Upstream.URL == "" {
			return nil, read.ErrBehind
		}
		ctx, cancel := r.network.WhileHeard(ctx, way.Upstream, peer.Patience{Short: lineSilence, Long: lineSilence})
		defer cancel()
		defer context.AfterFunc(valid, cancel)()
		return r.network.Call(ctx, way.Upstream, peer.CallOutside, append(binary.BigEndian.AppendUint64(nil, way.UpstreamRun), request...))
	})
}
