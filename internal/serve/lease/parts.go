package lease

import (
	"context"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/state"
)

// maxCommitBytes of encoded keep-alives fit in a call between replicas.
const maxCommitBytes = 15 << 20

// commitInParts halves a batch that is too large for one call.
func (r *Renewer) commitInParts(ctx context.Context, all []state.KeepAlive, due time.Time) (whole state.Result, _ error) {
	light := weight(all)*2*usualCredential <= maxCommitBytes // which spares a usual batch the encoding
	if light || len(all) == 1 || len(state.KeepAlives(all)) <= maxCommitBytes {
		return r.opts.Commit(ctx, all, due)
	}
	for half := range slices.Chunk(all, (len(all)+1)/2) {
		part, err := r.commitInParts(ctx, half, due)
		if err != nil || part.Err != nil {
			return part, err
		}
		whole.TTLs, whole.Revision = append(whole.TTLs, part.TTLs...), max(whole.Revision, part.Revision)
	}
	return whole, nil
}
