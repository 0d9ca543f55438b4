package replica

import (
	"log/slog"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/state"
)

// A deletionLog logs the large deletions that a replica applies, whatever becomes of their calls.
type deletionLog struct {
	log *activity.Log
	// lastJob is the last that began in an earlier batch.
	lastJob state.JobCaller
}

// applied takes the effects of each batch in turn.
func (d *deletionLog) applied(fx *state.Effects) {
	callers := fx.JobCallers
	for _, deletion := range fx.LargeDeletions {
		for ; len(callers) > 0 && callers[0].Job <= deletion.Job; callers = callers[1:] {
			d.lastJob = callers[0]
		}
		if deletion.Job != 0 && deletion.Job == d.lastJob.Job {
			deletion.Caller = d.lastJob.Caller
		}
		if d.log.Allows(activity.Deletes) {
			d.log.Add(activity.Deletes, "applied a write that deleted many keys", deletionAttrs(deletion)...)
		}
	}
	if len(callers) > 0 {
		d.lastJob = callers[len(callers)-1]
	}
}

func deletionAttrs(d state.LargeDeletion) []slog.Attr {
	attrs := []slog.Attr{slog.String("call", d.Call), activity.Clipped("by", d.Caller)}
	switch {
	case d.Lease != 0:
		attrs = append(attrs, activity.HexID("lease", uint64(d.Lease)))
	case d.Key != "":
		attrs = append(attrs, activity.Clipped("key", d.Key), activity.Clipped("end", d.End))
	}
	return append(attrs, slog.Int64("keys", d.Keys), slog.Int64("revision", d.Revision))
}
