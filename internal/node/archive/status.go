package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"time"
)

// A Span is a part of history in which every point can be restored.
type Span struct {
	Cluster string `json:"cluster"`
	Era     uint64 `json:"era"`
	From    Point  `json:"from"`
	To      Point  `json:"to"`
	// InJob is set if a large write was under way at From. A restore to there finishes it, and so passes that revision.
	InJob bool `json:"inJob,omitempty"`
}

func spanOf(base file, to Point) Span {
	return Span{Cluster: strconv.FormatUint(base.cluster, 16), Era: base.era, From: base.end, To: to}
}

// runs returns the longest chain from each base that no earlier chain passes.
func (c catalog) runs() (runs []chain) {
	latest := map[eraID]int{} // two replicas' bases may alternate
	for _, base := range c.bases() {
		if n, begun := latest[base.eraID()]; !begun || runs[n].end().Index < base.end.Index {
			latest[base.eraID()], runs = len(runs), append(runs, c.chainFrom(base, never))
		}
	}
	return runs
}

// Status describes an archive. There is a gap between any two spans of one replica's directory.
type Status struct {
	Spans []Span `json:"spans"`
	// Doubts are within the spans. Only a revision or a file's name restores a point of theirs.
	Doubts []Doubt `json:"doubts,omitempty"`
	// Complete is a time by which it has every acknowledged write. Unless that is Current, it may have gone on elsewhere.
	Complete time.Time `json:"complete,omitzero"`
	Current  bool      `json:"current"`
	// Damaged says what is wrong with each file that failed its check.
	Damaged []string `json:"damaged,omitempty"`
}

// Inspect reads every file of an archive. It also returns an error if one is damaged, or the newest point cannot be restored.
func Inspect(ctx context.Context, from Source, progress *Progress) (Status, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	r, err := read(ctx, giveUp, from, progress)
	if err == nil {
		_, err = r.check(ctx, r.files)
	}
	if err != nil {
		return Status{}, fmt.Errorf("cannot read %s: %w", from, err)
	}
	r.forgetPruned()
	status := Status{Spans: r.spans(), Doubts: r.files.allDoubts(), Damaged: r.damage()}
	if _, err = r.plan(ctx, Target{}); err != nil {
		return status, err
	}
	if status.Complete, status.Current = r.head.complete, r.head.current(); len(status.Damaged) > 0 {
		err = errors.New("the archive has damaged files, though its newest point can be restored")
	}
	return status, err
}

// forgetPruned drops the files that a running archiver has deleted since they were listed.
func (r *reading) forgetPruned() {
	r.files = r.files.without(func(f file) bool {
		return errors.Is(r.faults[f], fs.ErrNotExist) && f != r.files[len(r.files)-1]
	})
}
