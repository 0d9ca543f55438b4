package replica

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state"
)

// compactSteps is in how many steps the retained history is turned over, so at
// most a tenth more is kept than was asked for.
const compactSteps = 10

// sighting is the revision that this replica had at some time.
type sighting struct {
	at       time.Time
	revision int64
}

// compactHistory returns the chore of auto-compaction. Every member keeps
// sightings, so that a new leader can carry on at once.
func (r *Replica) compactHistory() chore {
	var sightings []sighting
	return func(ctx context.Context) error {
		mark := r.mark()
		var floor int64
		if keep := r.config.CompactRevisions; keep > 0 && mark.Revision-keep >= mark.Floor+keep/compactSteps {
			floor = mark.Revision - keep
		}
		if period := r.config.CompactPeriod; period > 0 {
			if len(sightings) == 0 || time.Since(sightings[len(sightings)-1].at) >= period/compactSteps {
				sightings = append(sightings, sighting{time.Now(), mark.Revision})
			}
			for len(sightings) > 0 && time.Since(sightings[0].at) >= period {
				floor, sightings = sightings[0].revision, sightings[1:]
			}
		}
		if floor <= max(mark.Floor, 1) || !r.leading() {
			return nil
		}
		_, err := r.Write(ctx, state.Server, &pb.CompactionRequest{Revision: floor})
		if errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return nil
		}
		return err
	}
}
