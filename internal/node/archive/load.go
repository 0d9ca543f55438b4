package archive

// This file fetches the files of a reading from its source.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// filesAhead are read while one is applied. That hides most of the round trips to a bucket.
	filesAhead = 3
	// keySamples is how many files must be locked before the key is taken for a wrong one.
	keySamples = 32
)

// noting returns err, and ends the reading if the source is unavailable.
func (r *reading) noting(err error) error {
	if errors.Is(err, ErrUnavailable) {
		r.giveUp(err)
	}
	return err
}

func (r *reading) changes(ctx context.Context, f file) (*changes, error) {
	content, err := fetchChanges(ctx, r.source, f)
	return content, r.noting(err)
}

// requireAKey fails if neither the head nor any of a sample of the files can be decrypted.
func (r *reading) requireAKey(ctx context.Context) error {
	if !errors.Is(r.headless, ErrLocked) {
		return nil
	}
	for part := range slices.Chunk(r.files, len(r.files)/keySamples+1) {
		if _, err := r.source.Read(ctx, part[0].name(), 0); !errors.Is(r.noting(err), ErrLocked) {
			return context.Cause(ctx)
		}
	}
	return fmt.Errorf("%w: its files are not encrypted to any key in --decrypt-with", ErrUnavailable)
}

// local returns a path at which a base can be read until the next call. So there need only be room for one.
func (r *reading) local(ctx context.Context, base file) (string, error) {
	if r.held != base && r.held != (file{}) {
		r.source.Release(r.held.name())
	}
	r.held = base
	path, err := r.source.Local(ctx, base.name())
	return path, r.noting(err)
}

func (r *reading) checkBase(ctx context.Context, base file) (found outline, err error) {
	var path string
	if dir, inPlace := r.source.(Dir); inPlace {
		path = filepath.Join(string(dir), base.name())
	} else {
		r.holding.Lock()
		defer r.holding.Unlock()
		path, err = r.local(ctx, base)
	}
	if err == nil {
		err = backup.CheckDigest(ctx, path)
	}
	if err == nil {
		found.inJob, err = backup.HasJob(path)
	}
	return found, err
}

// A loaded file is ready to be applied, unless it has a fault.
type loaded struct {
	file
	*changes
	fault error
}

// load yields files of changes in order, and reads the next few meanwhile.
func (r *reading) load(ctx context.Context, files []file) iter.Seq[loaded] {
	return func(yield func(loaded) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var coming []chan loaded
		defer func() {
			cancel()
			for _, unwanted := range coming {
				<-unwanted
			}
		}()
		for next := 0; next < len(files) || len(coming) > 0; {
			for ; next < len(files) && len(coming) <= filesAhead; next++ {
				f, arrived := files[next], make(chan loaded, 1)
				coming = append(coming, arrived)
				go func() {
					content, err := r.changes(ctx, f)
					arrived <- loaded{f, content, err}
				}()
			}
			first := <-coming[0]
			coming = coming[1:]
			if first.fault == nil {
				r.dateTail(ctx, first)
			}
			if ctx.Err() != nil || !yield(first) {
				return
			}
		}
	}
}

// dateTail gives a time to the entries that no point follows in their file. A backlog fills several files before its
// one point, and their names have the time from before it, so these entries were seen only by that point.
func (r *reading) dateTail(ctx context.Context, f loaded) {
	tail := &f.stretches[len(f.stretches)-1]
	if len(tail.entries) == 0 {
		return
	}
	if known := r.nextPoint; !known.sameEra(f.file) || f.after < known.after || known.end.Index < f.end.Index {
		r.nextPoint = f.file
		r.nextPoint.end = r.pointAfter(ctx, f.file)
	}
	tail.point.Time = r.nextPoint.end.Time
}

// pointAfter returns the first point in the files that follow one.
// Without any, the start of the next era is surely late enough, or else the present.
func (r *reading) pointAfter(ctx context.Context, f file) Point {
	links := r.intact().chainFrom(f, never)
	for _, next := range links[1:] {
		content, err := r.changes(ctx, next)
		if err != nil {
			continue // a later point is as true
		}
		if i := slices.IndexFunc(content.stretches, func(s stretch) bool { return s.noted }); i >= 0 {
			return content.stretches[i].point
		}
	}
	late := time.Now().UTC()
	if i := slices.IndexFunc(r.files, func(next file) bool { return ledTo(links.last(), next) }); i >= 0 {
		late = later(r.files[i].end.Time, links.last().end.Time)
	}
	return Point{Time: late, Index: links.last().end.Index}
}

// follows reports whether the file is of the same history as a state that has reached its start.
func (f loaded) follows(h *backend.Handle) (bool, error) {
	view := h.Pin()
	defer view.Release()
	own, err := state.Epochs(view)
	return err == nil && epoch.Compare(own, f.historyAt(own.Last)) == epoch.Equal, err
}

// between returns the stretch's entries after one index and through another.
func (s stretch) between(after, through uint64) []apply.Entry {
	entries := make([]apply.Entry, 0, len(s.entries))
	for _, e := range s.entries {
		if after < e.GetIndex() && e.GetIndex() <= through {
			entries = append(entries, apply.FromLog(e))
		}
	}
	return entries
}

func standsAt(h *backend.Handle, at Point) bool {
	mark := h.Mark()
	return mark.Index == at.Index && mark.Revision == at.Revision
}
