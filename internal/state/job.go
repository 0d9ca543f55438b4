package state

// A job is a command that is applied in steps, each a short entry of the log. There is at most
// one. Its changes go into the revision after the mark, where no read finds them, until one step
// shows them all. An expiry and a role's deletion show first instead: reads make up the rest.
//
// A step runs the same code as a whole command does. That code is a series of tasks
// (task.go), and a step passes over those that earlier steps have done.

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// JobsSince is the cluster version that brought jobs.
const JobsSince = compat.Fourth

// ErrBehindJob refuses a command that has come between the steps of a job. It had no
// effect, and can be proposed again once the job has ended.
var ErrBehindJob = status.Error(codes.ResourceExhausted, "swapline: a large write is under way; try again")

// JobIn returns the index of the entry that began r's job, or zero if there is none.
func JobIn(r backend.Reader) (id uint64, err error) {
	c, err := loadJobCursor(r)
	return c.id, err
}

// MayBeJob reports whether the command's kind can be applied in steps.
func (c Command) MayBeJob() bool {
	switch c.kind() {
	case kindPut, kindDeleteRange, kindTxn, kindBoundedTxn, kindManyOpsTxn, kindExtendedTxn,
		kindLeaseRevoke, kindExpire, kindRoleDelete:
		return true
	default:
		return false
	}
}

// WaitsForJob reports whether the command could change what a job has read or been allowed.
func (c Command) WaitsForJob() bool {
	k := c.kind()
	return c.MayBeJob() || c.Compacts() || c.limitsWrites() || k == kindRewrite || k == kindWithdraw || k.editsAccounts()
}

// limitsWrites reports whether the command is an alarm or a quota.
func (c Command) limitsWrites() bool { return c.kind() == kindAlarm || c.kind() == kindChangeQuota }

func requireNoJob(r backend.Reader) error {
	id, err := JobIn(r)
	if err == nil && id != 0 {
		return ErrBehindJob
	}
	return err
}

// AsJob returns a copy of the command that begins a job, however little work it is.
func (c Command) AsJob() Command {
	if !c.MayBeJob() {
		return c
	}
	flagged := bytes.Clone(c)
	flagged[2] |= flagJob
	return flagged
}

// admit refuses a command that must wait for a job, and finds out by which rules its work counts.
func (u *update) admit(cmd Command, e *envelope) error {
	if !cmd.WaitsForJob() {
		return nil
	}
	if cmd.limitsWrites() && !u.rules.LimitsWaitForJobs {
		return nil
	}
	if err := requireNoJob(u.r); err != nil {
		return err
	}
	flagged := cmd.MayBeJob() && cmd[2]&flagJob != 0
	if e.kind == kindPut && !flagged {
		return nil // it is short by any rule
	}
	u.countsTasks = u.rules.Jobs
	e.beginsJob = flagged && u.rules.Jobs
	return nil
}

// beginJob makes a command that has been authorised the job.
func (u *update) beginJob(e envelope, req proto.Message, result *Result) {
	kept := envelope{kind: e.kind, credential: Server}
	if e.extended {
		kept.kind = kindExtendedTxn
	} else if e.bounded {
		kept.kind = kindBoundedTxn
	}
	command := append(kept.seal(len(e.body)), e.body...)
	u.batch.Put(schema.MetaBucket, schema.JobKey, command)
	lastJob.Store(&knownJob{command: command, request: req})
	(&job{jobCursor: jobCursor{id: u.index, base: u.revision}}).store(u.batch)
	u.effects.JobChanged, u.effects.JobCallers = true, append(u.effects.JobCallers, JobCaller{u.index, u.caller.Name()})
	if u.wantReply {
		result.job = newAwaitedJob(u.index)
	}
}

// takeStep applies a step. One of another job, or one that has been passed, does nothing.
func (u *update) takeStep(s step) error {
	j, err := loadJob(u.r)
	if j == nil || j.id != s.job || !j.at.before(s.until) {
		return err
	}
	// The leader has chosen the end. The count is for a step that it has misjudged, or that follows a lost one.
	j.until, j.most = s.until, 2*min(max(s.work, 1), LongWork/2)
	u.limit = 0 // a step is never long, whatever is left of its job
	var result Result
	switch err := u.resume(j, &result); {
	case errors.Is(err, errPaused):
		j.base, j.changes, j.expiring = u.base, u.changes, u.expiring
		if j.store(u.batch); !j.shown {
			u.revision = u.base
		}
		return nil
	case isRefusal(err):
		result = Result{Err: err}
	case err != nil:
		return err
	}
	if err := u.endJobWithID(j.id, &result); err != nil {
		return err
	}
	deleteJob(u.batch)
	lastJob.Store(nil)
	result.Index, result.Revision = u.index, u.revision
	u.effects.JobChanged, u.effects.endedJobs = true, append(u.effects.endedJobs, endedJob{j.id, result})
	return nil
}

// resume goes on with a job until it ends, or pauses with errPaused.
func (u *update) resume(j *job, result *Result) error {
	e, known, err := recallJob(u.r)
	if err != nil {
		return err
	}
	if known.mark.fits(j) { // a plan that is ahead has its own
		j.mark = known.mark
	}
	u.emptied = slices.Clone(j.mark.emptied)
	u.job, u.countsTasks, u.wantReply = j, true, true
	if u.base, u.changes, u.expiring = j.base, j.changes, j.expiring; u.changes > 0 || u.guessing {
		u.revision = max(u.revision, u.base+1)
	}
	j.tasksMet, j.talliesMet = 0, 0
	if err = u.runJob(known.request, e, result); errors.Is(err, errPaused) {
		j.mark.task, j.mark.tallies, j.mark.emptied = j.at.task, j.tallies, u.emptied
		if !u.guessing {
			lastJob.Store(&knownJob{known.command, known.request, j.mark})
		}
	}
	return err
}

func (u *update) runJob(req proto.Message, e envelope, result *Result) (err error) {
	if err := u.perform(req, e, result); err != nil {
		return err
	}
	if err := u.once(0, u.show); err != nil {
		return err
	}
	if err = u.scan(u.clearParked); err == nil {
		u.noteDeletion(req)
	}
	return err
}

// show lets reads see the changes of a job.
func (u *update) show() error {
	if j := u.job; j != nil && !j.shown {
		if j.shown = true; u.revision > u.base {
			u.effects.omitEvents()
		}
	}
	return nil
}

// FinishJob applies the rest of b's job, if there is one, without a log. It must come before
// anything that moves the revision or founds a cluster. b should be able to spill.
func FinishJob(b *backend.Batch) error {
	for {
		id, err := JobIn(b)
		if id == 0 {
			return err
		}
		mark := b.Mark()
		if _, err := Apply(b, mark.Index, mark.Term, step{id, StepWork, endOfJob}.encode(), false, new(Effects)); err != nil {
			return err
		}
		if b.Full() {
			if err := b.Spill(); err != nil {
				return err
			}
		}
	}
}
