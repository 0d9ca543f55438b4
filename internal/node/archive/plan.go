package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// checkers is how many files are read at a time.
const checkers = 4

var errForeign = errors.New("it is of another history than the files before it")

// A Target is the point to restore. The zero Target is the newest.
type Target struct {
	revision int64
	time     time.Time
	// through is the file at whose end the point is.
	through file
	// last has the era and the end of the newest point, once those are known. Its time is that of the last file of changes.
	last file
	// cluster is the one that the operator has named, or zero.
	cluster uint64
}

// ParseTarget reads a revision, a time with its zone, or the name of an archive's file.
func ParseTarget(text string) (Target, error) {
	if revision, err := strconv.ParseInt(text, 10, 64); err == nil && revision > 0 {
		return Target{revision: revision}, nil
	}
	if when, err := time.Parse(time.RFC3339, strings.Replace(text, " ", "T", 1)); err == nil && !when.IsZero() {
		return Target{time: when}, nil
	}
	if f, ok := parseName(text); ok {
		return Target{through: f}, nil
	}
	return Target{}, fmt.Errorf("%q is neither a revision nor a time with its zone: write 1234, 2027-01-06T15:04:05Z or 2027-01-06T16:04:05+01:00", text)
}

func (t Target) String() string {
	switch {
	case t.revision != 0:
		return fmt.Sprint("revision ", t.revision)
	case !t.time.IsZero():
		return t.time.UTC().Format(time.RFC3339Nano)
	case t.through.kind != "":
		return t.through.name()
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
	case t.through.kind != "":
		return cmp.Compare(p.Index, t.through.end.Index)
	}
	return -1
}

func (t Target) reachedBy(c chain) bool {
	if t.last.kind != "" {
		return c[0].sameEra(t.last) && c.end().Index >= t.last.end.Index && !c.end().Time.Before(t.last.end.Time)
	}
	return t.compare(c.end()) >= 0 && (t.through.kind == "" || c[0].sameEra(t.through))
}

func (c catalog) newest() (t Target) {
	if len(c) == 0 {
		return t
	}
	return c.endOf(c[len(c)-1])
}

// endOf returns the target at which a file's era ends.
func (c catalog) endOf(member file) Target {
	era := c.without(func(f file) bool { return !f.sameEra(member) })
	last := slices.MaxFunc(era, byProgress)
	if last.kind == kindBase {
		last.end.Time = time.Time{}
	}
	return Target{last: last}
}

// cover returns the chain with the newest base that reaches the target. If
// none does, it returns the one that comes nearest from before, if there is any.
// A base at the target's own revision may have been taken long after that was made, so it comes last.
// So does one whose changes are dated after the target's time: their points say more than its one date.
func (c catalog) cover(t Target) (nearest chain, reaches bool) {
	var late chain
	for _, base := range slices.Backward(c) {
		if base.kind != kindBase || t.compare(base.end) > 0 {
			continue
		} else if t.revision != 0 && t.revision == base.end.Revision {
			late = chain{base}
			continue
		}
		links := c.chainFrom(base, t.reachedBy)
		if t.reachedBy(links) && !t.time.IsZero() && c.arrivedAfter(base, t.time) {
			late = links
		} else if t.reachedBy(links) {
			return links, true
		}
		if nearest == nil || !base.predates(nearest[0]) && links.end().Time.After(nearest.end().Time) {
			nearest = links
		}
	}
	if late != nil {
		return late, true
	}
	return nearest, false
}

// passedBy reports whether a chain's base may have changes that followed the target's revision. No write makes revision 1.
func (t Target) passedBy(c chain) bool { return t.revision > 1 && t.revision == c[0].end.Revision }

// A reading is an archive's files, and what has been learnt by reading them.
type reading struct {
	source Source
	// giveUp ends the reading's context.
	giveUp context.CancelCauseFunc
	// held is the one base that the source keeps on this machine, under holding.
	held    file
	holding sync.Mutex
	files   catalog
	claims  []claim
	// faults has an entry for each file that has been read, which is nil if the file is intact.
	faults map[file]error
	// outlines has one for each intact file.
	outlines map[file]outline
	// nextPoint has the era and the entries that were last found to lead to a point, which is its end.
	nextPoint file
	head      head
	// headless says why there is no head, if there is none.
	headless error
	progress *Progress
}

// read lists an archive. giveUp must end ctx.
func read(ctx context.Context, giveUp context.CancelCauseFunc, from Source, progress *Progress) (*reading, error) {
	r := &reading{
		source: from, giveUp: giveUp, faults: map[file]error{}, outlines: map[file]outline{}, progress: progress,
	}
	r.head, r.headless = readHead(ctx, from) // first, as an archiver may be at work
	if errors.Is(r.headless, ErrUnavailable) {
		return nil, r.headless
	}
	names, err := from.Names(ctx)
	if err != nil {
		return nil, err
	}
	r.files, r.claims = catalogOf(names), claimsIn(slices.Values(names))
	if len(r.files) == 0 {
		return nil, errors.New("it has no file of an archive")
	}
	return r, r.requireAKey(ctx)
}

func (r *reading) intact() catalog {
	return r.files.without(func(f file) bool { return r.faults[f] != nil })
}

// check reads those of the files that it has not read before, and reports whether all are intact.
func (r *reading) check(ctx context.Context, files []file) (intact bool, _ error) {
	faults, outlines := make([]error, len(files)), make([]outline, len(files))
	r.progress.begin("checking", len(files))
	var reads errgroup.Group
	reads.SetLimit(checkers)
	for i, f := range files {
		if fault, known := r.faults[f]; known || ctx.Err() != nil {
			faults[i] = fault
			outlines[i] = r.outlines[f]
			r.progress.done.Add(1)
			continue
		}
		reads.Go(func() error {
			defer r.progress.done.Add(1)
			if f.kind == kindBase {
				outlines[i], faults[i] = r.checkBase(ctx, f)
			} else if content, err := r.changes(ctx, f); err != nil {
				faults[i] = err
			} else {
				outlines[i] = content.outline(f)
			}
			return nil
		})
	}
	_ = reads.Wait()
	var before file
	for i, f := range files {
		if r.outlines[f] = outlines[i]; faults[i] == nil && f.kind == kindChanges {
			if f.sameEra(before) && r.forksFrom(ctx, before, f) {
				faults[i] = errForeign
			} else {
				before = f
			}
		}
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

// newest counts the file that the head names, whether or not it is there. If it is, its era may be the newest
// in spite of a higher one: a directory that was rolled back counts its eras again, and a copy still has the old ones.
func (r *reading) newest() Target {
	if r.headless != nil {
		return r.files.newest()
	}
	files := append(slices.Clone(r.files), r.head.newest)
	files.sort()
	highest := files.newest()
	if slices.Contains(r.files, r.head.newest) && r.head.supersedes(chain{highest.last}) {
		return files.endOf(r.head.newest)
	}
	return highest
}

// requireClear refuses a target that could mean another point than the chain's.
func (r *reading) requireClear(ctx context.Context, t Target, links chain) error {
	if t.through.kind == "" { // a file's name has its cluster
		if err := r.requireNoNewcomer(links[0]); err != nil {
			return err
		}
	}
	dir, local := r.source.(Dir)
	if t == (Target{}) && !r.head.current() {
		return r.offer("it was not complete within the last minute, so it may be a copy that lacks later files", links)
	} else if t == (Target{}) && (!local || isCopy(string(dir))) {
		return r.offer("it is a copy, so it may lack later files", links)
	} else if t == (Target{}) && !vfs.Locked(string(dir)) { // a snapshot of the volume has all but the lock
		return r.offer("no replica is archiving to it, so it may be a snapshot that lacks later files", links)
	}
	if other, reaches := r.files.rivalsOf(links[0]).cover(t); reaches && t.revision != 0 {
		return fmt.Errorf("%v and %v each have a %v: give a time or a file's name, "+
			"or a directory with only one era's files, such as *-%016x-e%d.*",
			other[0].eraID(), links[0].eraID(), t, links[0].owner, links[0].era)
	}
	if !t.time.IsZero() {
		if err := r.requireOneState(ctx, t.time, links); err != nil {
			return err
		}
	}
	if err := r.requireUnskipped(t, links); err != nil {
		return err
	}
	if t.passedBy(links) {
		return fmt.Errorf("it has %v only in a base that was taken afterwards, which may have later changes to users, roles, quotas and leases: pass --until %v for that base",
			t, Target{time: links[0].end.Time})
	}
	return r.requireOneHistory(ctx, t, links.last())
}

// requireOneState is [catalog.requireOneState], and also reads the files whose names may hide a step of the clock.
func (r *reading) requireOneState(ctx context.Context, when time.Time, links chain) error {
	if err := r.files.requireOneState(when, links); err != nil {
		return err
	}
	return r.requireNoHiddenStep(ctx, links[0].eraID(), when)
}

// rivalsOf returns the files of the eras that may have another history than a base.
// Two replicas that archive one cluster have the same, unless their files show otherwise.
func (c catalog) rivalsOf(base file) catalog {
	return c.without(func(f file) bool { return f.sameEra(base) || f.owner != base.owner && f.cluster == base.cluster })
}

// offer names a chain's end by its time, or by its file if the time would mean another point: entries can
// arrive after the last time at which the replica was known to be current. It adds the revision, which may be far older than the last entry.
func (r *reading) offer(problem string, nearest chain) error {
	if err := r.requireNoNewcomer(nearest[0]); err != nil {
		return fmt.Errorf("%s. Also, %w", problem, err)
	}
	end := nearest.end()
	whole, byRevision := Target{time: end.Time}, Target{revision: end.Revision}
	if links, reaches := r.intact().cover(whole); !reaches || links.last() != nearest.last() ||
		r.outlines[links.last()].outrunsName || r.files.requireOneState(end.Time, links) != nil {
		whole = Target{through: nearest.last()}
	}
	advice := fmt.Sprint("pass --until ", whole)
	if links, reaches := r.intact().cover(byRevision); !reaches || !byRevision.passedBy(links) {
		advice += fmt.Sprint(" for all of it. To leave out the changes to users, roles, quotas and leases since that revision, pass --until ", end.Revision)
	}
	return fmt.Errorf("%s. The last point that can be restored is %v: %s", problem, end, advice)
}

// plan returns intact files that reach the target. Its error names the last point that can be restored.
func (r *reading) plan(ctx context.Context, t Target) (chain, error) {
	if t == (Target{}) {
		t = r.newest()
	}
	for {
		links, reaches := r.intact().cover(t)
		switch intact, err := r.check(ctx, links); {
		case err != nil:
			return nil, err
		case intact && reaches && t.last.kind != "" && r.headless != nil:
			return nil, r.offer(r.headless.Error(), links)
		case intact && reaches && t.last.kind != "" && r.head.supersedes(links):
			return nil, fmt.Errorf("%s names %s, which is of another era or history than the highest: "+
				"give that file's time, or a directory with only its era's files", headName, r.head.newest.name())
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
	} else if t.last.kind != "" && !slices.Contains(r.files, r.head.newest) && r.headless == nil {
		why = "it lacks its newest files, up to " + r.head.newest.name()
	} else if t.last.kind == "" && t.compare(r.files[len(r.files)-1].end) < 0 {
		why = "it ends before that"
	} else if t.compare(r.files[0].end) > 0 {
		why = "it begins after that"
	}
	problem := fmt.Sprintf("the archive does not reach %v (%s)", t, why)
	if nearest != nil {
		return r.offer(problem, nearest)
	}
	if bases := r.intact().bases(); len(bases) > 0 {
		return fmt.Errorf("%s. The first point that can be restored is %v", problem, bases[0].end)
	}
	return fmt.Errorf("%s. It has no intact base, so no point can be restored", problem)
}
