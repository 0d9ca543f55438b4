package state

// The work of a command that may be a job is written as tasks. Outside a job each simply runs.
// A step runs the command's code from its start, and so meets the same tasks in the same order
// as the steps before it did. So that code may read or write the file only inside a task, and
// may choose its way only by the command and by tallies.

import (
	"bytes"
	"errors"
	"math"

	"github.com/swapline/swapline/internal/state/schema"
)

// errPaused ends a step before the end of its job.
var errPaused = errors.New("the step has ended")

// A position is a point in a job: before a task, or before a key of that task's scan.
type position struct {
	task int64
	key  []byte
}

var endOfJob = position{task: math.MaxInt64}

func (p position) before(other position) bool {
	return p.task < other.task || p.task == other.task && bytes.Compare(p.key, other.key) < 0
}

func (p position) append(b []byte) []byte {
	return schema.AppendBytes(schema.AppendInt(b, p.task), p.key)
}

func takePosition(d *schema.Decoder) position { return position{d.Int(), d.Bytes()} }

// nextTask reports whether this step is to work on the task that it has come to.
func (q *query) nextTask() (due bool, _ error) {
	j := q.job
	if j == nil {
		return true, nil
	}
	if j.tasksMet++; j.tasksMet <= j.at.task {
		return false, nil
	}
	if !j.at.before(j.until) || q.work >= j.most {
		return false, errPaused
	}
	return true, nil
}

func (q *query) endTask(work int) error {
	if j := q.job; j != nil {
		j.at = position{task: j.at.task + 1}
	}
	return q.exertForTask(work)
}

// once is a task of so much work that cannot be divided. A guess counts it without running it.
func (q *query) once(work int, do func() error) error {
	if due, err := q.nextTask(); !due {
		return err
	}
	if !q.guessing {
		if err := do(); err != nil {
			return err
		}
	}
	return q.endTask(work)
}

// scan is a task that goes through keys in order, and calls reach before each. It is
// run again, from a later key, for as long as steps end within it. At first from is empty.
func (q *query) scan(do func(from []byte) error) error {
	if due, err := q.nextTask(); !due {
		return err
	}
	j := q.job
	var from []byte
	if j != nil {
		from = j.at.key
	}
	if err := do(from); err != nil {
		return err
	}
	if j != nil && j.at.task == j.until.task { // a replica that has swept less has found a key there
		j.at = j.until
		return errPaused
	}
	return q.endTask(readWork)
}

// tally is a scan that works out a number, starting at zero. A job remembers it for its later steps.
func (q *query) tally(do func(from []byte, soFar int64) (int64, error)) (n int64, _ error) {
	kept := &n
	if j := q.job; j != nil {
		if j.talliesMet++; j.talliesMet > len(j.tallies) {
			j.tallies = append(j.tallies, 0)
		}
		kept = &j.tallies[j.talliesMet-1]
	}
	err := q.scan(func(from []byte) (err error) {
		*kept, err = do(from, *kept)
		return err
	})
	return *kept, err
}

// reach ends a step before a key, if that is where it ends. Replicas sweep at their own
// pace, so at a key that another may lack, only the end that the leader has named counts.
func (q *query) reach(key []byte, everyReplicaHasIt bool) error {
	switch j := q.job; {
	case j == nil:
		return nil
	case !(position{j.at.task, key}).before(j.until):
		j.at = j.until
	case everyReplicaHasIt && q.work >= j.most:
		j.at.key = bytes.Clone(key)
	default:
		return nil
	}
	return errPaused
}

// startOf returns where a scan of a range in etcd's notation goes on.
func startOf(key, end, from []byte) []byte {
	if len(end) > 0 && bytes.Compare(from, key) > 0 {
		return from
	}
	return key
}
