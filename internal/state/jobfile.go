package state

// This file stores a job's progress. docs/reference/file-format.md describes the entries.

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A jobCursor is the part of a job that reads need. The zero value is no job.
type jobCursor struct {
	id      uint64
	at      position // where the next step starts
	base    int64    // the revision before the one being written
	changes uint32   // how many that one has so far
	shown   bool     // the mark has reached it
	// expiring is a lease that has ended, and some of whose keys are yet to be deleted, or zero.
	expiring int64
}

// A job is how far a command has got, and the step that is taking it further.
type job struct {
	jobCursor
	tallies []int64 // see query.tally
	runs    []run

	// The step ends at until, or after most work.
	until position
	most  int64
	// It has come by so many tasks and tallies, done or not.
	tasksMet   int64
	talliesMet int
	mark       bookmark
}

// A run is the places [first, end) of the job's revision that one deletion took. Their keys are in order.
type run struct{ first, end uint32 }

func (j *job) noteRun(r run) {
	if last := len(j.runs) - 1; last >= 0 && j.runs[last].first == r.first {
		j.runs[last] = r
	} else if r.end-r.first > 1 {
		j.runs = append(j.runs, r)
	}
}

func loadJobCursor(r backend.Reader) (jobCursor, error) {
	stored, err := r.Get(schema.MetaBucket, schema.JobCursorKey)
	if stored == nil {
		return jobCursor{}, err
	}
	d := schema.Decoder{Rest: stored}
	c := jobCursor{id: d.Uint(), at: takePosition(&d), base: d.Int(), changes: uint32(d.Uint()), shown: d.Uint() != 0, expiring: d.Int()}
	if d.Bad {
		return jobCursor{}, schema.Damaged("malformed cursor of a job")
	}
	return c, nil
}

// loadJob returns nil if there is none.
func loadJob(r backend.Reader) (*job, error) {
	c, err := loadJobCursor(r)
	if c.id == 0 {
		return nil, err
	}
	stored, err := r.Get(schema.MetaBucket, schema.JobTalliesKey)
	if err != nil {
		return nil, err
	}
	j, d := &job{jobCursor: c}, schema.Decoder{Rest: stored}
	for n := d.Uint(); n > 0 && !d.Bad; n-- {
		j.tallies = append(j.tallies, d.Int())
	}
	for len(d.Rest) > 0 {
		j.runs = append(j.runs, run{uint32(d.Uint()), uint32(d.Uint())})
	}
	if d.Bad {
		return nil, schema.Damaged("malformed tallies of a job")
	}
	return j, nil
}

func (j *job) store(b *backend.Batch) {
	cursor := j.at.append(schema.AppendInt(nil, int64(j.id)))
	for _, n := range [...]int64{j.base, int64(j.changes), int64(protowire.EncodeBool(j.shown)), j.expiring} {
		cursor = schema.AppendInt(cursor, n)
	}
	b.Put(schema.MetaBucket, schema.JobCursorKey, cursor)

	tallies := schema.AppendInt(nil, int64(len(j.tallies)))
	for _, n := range j.tallies {
		tallies = schema.AppendInt(tallies, n)
	}
	for _, r := range j.runs {
		tallies = schema.AppendInt(schema.AppendInt(tallies, int64(r.first)), int64(r.end))
	}
	b.Put(schema.MetaBucket, schema.JobTalliesKey, tallies)
}

func deleteJob(b *backend.Batch) {
	for _, key := range [...][]byte{schema.JobKey, schema.JobCursorKey, schema.JobTalliesKey} {
		b.Delete(schema.MetaBucket, key)
	}
}
