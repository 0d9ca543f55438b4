package state

// A transaction can have a million tasks. Passing over them one by one would take each step far
// longer than its own work, so a step leaves the next one what lets it skip nested transactions whole.
// That is only in memory. A step that lacks it does the same work, and ends at the same place.

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state/schema"
)

// A bookmark is what a job's code had worked out when a step ended. Nothing that it points to is ever changed.
type bookmark struct {
	// The rest follows from the command and these two.
	task    int64
	tallies []int64

	branch  branch // as far as it was chosen
	emptied schema.SpanSet
}

func (b *bookmark) fits(j *job) bool {
	return b.task == j.at.task && slices.Equal(b.tallies, j.tallies)
}

// A stretch is so many tasks in a row, of which so many are tallies.
type stretch struct{ tasks, tallies int32 }

// met returns what a step has come by, which is nothing outside a job.
func (j *job) met() stretch {
	if j == nil {
		return stretch{}
	}
	return stretch{int32(j.tasksMet), int32(j.talliesMet)}
}

func (s stretch) since(earlier stretch) stretch {
	return stretch{s.tasks - earlier.tasks, s.tallies - earlier.tallies}
}

// bookmarked reports whether the bookmark covers all that has been met, and so many tasks more.
func (j *job) bookmarked(more int32) bool { return j != nil && j.tasksMet+int64(more) <= j.mark.task }

// skip passes over a stretch if the bookmark covers it, and returns its tallies.
func (j *job) skip(s stretch) (tallies []int64, ok bool) {
	if !j.bookmarked(s.tasks) {
		return nil, false
	}
	first := j.talliesMet
	j.tasksMet, j.talliesMet = j.tasksMet+int64(s.tasks), first+int(s.tallies)
	return j.tallies[first:j.talliesMet], true
}

// eachLeft is b.each for a do that may be part of a job. size says what tasks do has for a branch.
// Branches that the bookmark covers are left out, and skipped gets their tallies.
func (q *query) eachLeft(b branch, size func(branch) stretch, skipped func(tallies ...int64), do func(*pb.RequestOp) error) (err error) {
	if tallies, ok := q.job.skip(size(b)); ok {
		skipped(tallies...)
		return nil
	}
	nested := b.nested
	for _, op := range b.ops {
		if op.GetRequestTxn() == nil {
			err = do(op)
		} else {
			err, nested = q.eachLeft(nested[0], size, skipped, do), nested[1:]
		}
		if err != nil {
			return err
		}
	}
	return nil
}
