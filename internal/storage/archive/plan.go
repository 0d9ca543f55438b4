package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/storage/backup"
)

// checkers is how many files are read at a time.
const checkers = 4

// A Target is the point to restore. The zero Target is the newest.
type Target struct {
	revision int64
	time     time.Time
	// The newest is the end of one cluster's log.
	cluster, index uint64
}

// ParseTarget reads a revision, or a time with its zone.
func ParseTarget(text string) (Target, error) {
	if revision, err := strconv.ParseInt(text, 10, 64); err == nil && revision > 0 {
		return Target{revision: revision}, nil
	}
	if when, err := time.Parse(time.RFC3339, strings.Replace(text, " ", "T", 1)); err == nil && !when.IsZero() {
		return Target{time: when}, nil
	}
	return Target{}, fmt.Errorf("%q is neither a revision nor a time with its zone: write 1234, 2027-01-06T15:04:05Z or 2027-01-06T16:04:05+01:00", text)
}

func (t Target) String() string {
	switch {
	case t.revision != 0:
		return fmt.Sprint("revision ", t.revision)
	case !t.time.IsZero():
		return t.time.UTC().Format(time.RFC3339Nano)
	}
	return "its newest point"
}

// compare orders a point before or after the target.
func (t Target) compare(p Point) int {
	switch {
	case t.revision != 0:
		return cmp.Compare(p.Revision, t.revision)
	case !t.time.IsZero():
		return p.Time.Compare(t.time)
	}
	return -1
}

func (t Target) reachedBy(c chain) bool {
	if t.cluster != 0 {
		return c[0].cluster == t.cluster && c.end().Index >= t.index
	}
	return t.compare(c.end()) >= 0
}

func (c catalog) newest() (t Target) {
	for _, f := range c {
		if f.cluster != t.cluster {
			t = Target{cluster: f.cluster}
		}
		t.index = max(t.index, f.end.Index)
	}
	return t
}

// cover returns the chain with the newest base that reaches the target. If
// none does, it returns the one that comes nearest from before, if there is any.
func (c catalog) cover(t Target) (nearest chain, reaches bool) {
	for _, base := range slices.Backward(c) {
		if base.kind != kindBase || t.compare(base.end) > 0 {
			continue
		}
		links := c.chainFrom(base, t.reachedBy)
		if t.reachedBy(links) {
			return links, true
		}
		if nearest == nil || !base.predates(nearest[0]) && links.end().Time.After(nearest.end().Time) {
			nearest = links
		}
	}
	return nearest, false
}

// A reading is an archive's files, and what has been learnt by reading them.
type reading struct {
	dir   string
	files catalog
	// faults has an entry for each file that has been read, which is nil if the file is intact.
	faults map[file]error
}

func read(dir string) (*reading, error) {
	files, err := list(dir)
	if err == nil && len(files) == 0 {
		err = errors.New("it is a directory, and has no file of an archive")
	}
	return &reading{dir: dir, files: files, faults: map[file]error{}}, err
}

func (r *reading) intact() catalog {
	return r.files.without(func(f file) bool { return r.faults[f] != nil })
}

// check reads those of the files that it has not read before, and reports whether all are intact.
func (r *reading) check(ctx context.Context, files []file) (intact bool, _ error) {
	faults := make([]error, len(files))
	var reads errgroup.Group
	reads.SetLimit(checkers)
	for i, f := range files {
		if fault, known := r.faults[f]; known || ctx.Err() != nil {
			faults[i] = fault
			continue
		}
		reads.Go(func() error {
			if f.kind == kindBase {
				faults[i] = backup.CheckDigest(ctx, filepath.Join(r.dir, f.name()))
			} else {
				_, faults[i] = readChanges(r.dir, f)
			}
			return nil
		})
	}
	_ = reads.Wait()
	for i, f := range files {
		r.faults[f] = faults[i]
	}
	return errors.Join(faults...) == nil, context.Cause(ctx)
}

func (r *reading) damage() (reports []string) {
	for _, f := range r.files {
		if fault := r.faults[f]; fault != nil {
			reports = append(reports, fmt.Sprintf("%s: %v", f.name(), fault))
		}
	}
	return reports
}

// plan returns intact files that reach the target. Its error names the last point that can be restored.
func (r *reading) plan(ctx context.Context, t Target) (chain, error) {
	if t == (Target{}) {
		t = r.files.newest()
	}
	for {
		links, reaches := r.intact().cover(t)
		switch intact, err := r.check(ctx, links); {
		case err != nil:
			return nil, err
		case intact && reaches:
			return links, nil
		case intact:
			return nil, r.refusal(t, links)
		}
	}
}

func (r *reading) refusal(t Target, nearest chain) error {
	const mostNamed = 3
	why := "it has a gap, or lacks a file"
	if damage := r.damage(); len(damage) > 0 {
		why = strings.Join(damage[:min(len(damage), mostNamed)], "; ")
	} else if t.cluster == 0 && t.compare(r.files[len(r.files)-1].end) < 0 {
		why = "it ends before that"
	} else if t.compare(r.files[0].end) > 0 {
		why = "it begins after that"
	}
	problem := fmt.Sprintf("the archive does not reach %v (%s)", t, why)
	if nearest != nil {
		return fmt.Errorf("%s. The last point that can be restored is %v: pass --until %d", problem, nearest.end(), nearest.end().Revision)
	}
	if spans := r.intact().spans(); len(spans) > 0 {
		return fmt.Errorf("%s. The first point that can be restored is %v", problem, spans[0].From)
	}
	return fmt.Errorf("%s. It has no intact base, so no point can be restored", problem)
}

// A Span is a part of history in which every point can be restored.
type Span struct {
	Cluster string `json:"cluster"`
	From    Point  `json:"from"`
	To      Point  `json:"to"`
}

func (c catalog) spans() (spans []Span) {
	for _, base := range c {
		if base.kind != kindBase {
			continue
		}
		span := Span{strconv.FormatUint(base.cluster, 16), base.end, c.chainFrom(base, never).end()}
		if n := len(spans) - 1; n < 0 || spans[n].Cluster != span.Cluster || spans[n].To.Index < span.From.Index {
			spans = append(spans, span)
		} else if span.To.Time.After(spans[n].To.Time) {
			spans[n].To = span.To
		}
	}
	return spans
}

// Status describes an archive. There is a gap between any two of its spans.
type Status struct {
	Spans []Span `json:"spans"`
	// Damaged says what is wrong with each file that failed its check.
	Damaged []string `json:"damaged,omitempty"`
}

// Inspect reads every file of an archive. It also returns an error if one is damaged, or the newest point cannot be restored.
func Inspect(ctx context.Context, dir string) (Status, error) {
	r, err := read(dir)
	if err == nil {
		_, err = r.check(ctx, r.files)
	}
	if err != nil {
		return Status{}, fmt.Errorf("cannot read %s: %w", dir, err)
	}
	r.forgetPruned()
	status := Status{Spans: r.intact().spans(), Damaged: r.damage()}
	if _, err = r.plan(ctx, Target{}); err == nil && len(status.Damaged) > 0 {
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
