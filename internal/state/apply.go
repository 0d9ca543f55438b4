package state

import (
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/quota"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Effects is what applied commands mean for the rest of the replica. Apply
// appends to it, so one value can cover a batch.
type Effects struct {
	Events []Event
	// EventsOmitted is set if they were too many to keep. [History] has them.
	EventsOmitted bool
	// EventsFrom is set for a partial file, where a revision may have no event. It is the first that Events cover.
	EventsFrom int64
	// Common is what the applier has found with [CommonChanges].
	Common         []CommonEntry
	Leases         []LeaseChange
	Promises       []LeasePromise
	Excused        []uint64 // see [ExcuseMembers]
	MembersChanged bool
	AuthChanged    bool
	// Recheck names the users who have changed, and the roles that may let their holders read less.
	Recheck []auth.Subject
	// Version, unless it is zero, is one that the cluster has reached.
	Version compat.Version
	// JobChanged is set if a job began or ended.
	JobChanged bool
	// MigrationChanged is set if the [Migration] was replaced.
	MigrationChanged bool
	// Work is what the commands have counted, in the units of [LongWork].
	Work int64
	// Writers are the users whose requests were authorised.
	Writers Writers
	// LargeDeletions and JobCallers are for the log of calls.
	LargeDeletions []LargeDeletion
	JobCallers     []JobCaller
	// RatesChanged is set if a [quota.Rate] may have changed.
	RatesChanged bool
	// Hold, unless it is nil, is the lease hold as it has been changed.
	Hold *Hold
	// Quotas is made when it is first needed. Passing it on from batch to batch saves measuring again.
	Quotas *quota.Ledger

	endedJobs []endedJob
	// rules are read by the batch's first command, and again after a raise of the version.
	rules      schema.Rules
	rulesKnown bool
}

// rulesFor returns the rules by which the next command applies to b.
func (fx *Effects) rulesFor(b *backend.Batch) (_ schema.Rules, err error) {
	if !fx.rulesKnown {
		fx.rules, err = schema.RulesOf(b)
		fx.rulesKnown = err == nil
	}
	return fx.rules, err
}

func (fx *Effects) omitEvents() { fx.Events, fx.EventsOmitted = nil, true }

// An update is the application of one command.
type update struct {
	query
	batch   *backend.Batch
	effects *Effects
	rules   schema.Rules
	decoder *requestDecoder
	caller  *auth.Principal
	index   uint64
	base    int64  // the revision before the one being written
	changes uint32 // how many keys that revision has changed so far
	// deletedKeys is how many of them a request's deletions have removed.
	deletedKeys int64
	// emptied are ranges in which a transaction has left no key so far.
	emptied schema.SpanSet
	// expiring is a lease that has ended, and whose keys are being deleted.
	expiring int64
	// call is set for the transaction of [Contend].
	call CallID

	// req is the request, unless this is a job's step. sent stands for the value of its put, if it is a rewrite.
	req  proto.Message
	sent sentDifference
	// drafts may be another command's. ownDraft is for a put that has none.
	drafts   Drafts
	ownDraft [1]Draft
	bases    []newBase

	wantReply  bool
	replyReads bool    // the reply has something to be read from the file
	deleted    []int64 // by each deletion so far, if a reply is wanted
}

func newUpdate(b *backend.Batch, index uint64, wantReply bool, fx *Effects) update {
	if fx.Quotas == nil {
		fx.Quotas = new(quota.Ledger)
	}
	q := query{keyspace: keyspaceOf(b), ctx: context.Background()}
	return update{query: q, batch: b, effects: fx, index: index, base: q.revision, wantReply: wantReply}
}

// Apply applies the log entry at index to b and sets b's mark. An empty command
// changes nothing that clients see. Without wantReply the result may lack a reply that is not [Plain].
// With it, the result may be unfinished, and needs a [Handover].
//
// A refusal is in the result. An error means that this replica cannot go on: its
// file is damaged, or the command comes from a later version.
func Apply(b *backend.Batch, index, term uint64, cmd Command, wantReply bool, fx *Effects) (Result, error) {
	return applyWithin(0, nil, b, index, term, cmd, wantReply, fx)
}

// A workspace is the memory that one command after another is applied in.
type workspace struct {
	update
	decoder requestDecoder
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func applyWithin(
	limit int64, drafts Drafts, b *backend.Batch, index, term uint64, cmd Command, wantReply bool, fx *Effects,
) (Result, error) {
	rules, err := fx.rulesFor(b)
	if err != nil {
		return Result{}, err
	}
	w := workspaces.Get().(*workspace)
	w.update = newUpdate(b, index, wantReply, fx)
	w.rules, w.drafts, w.countsDeleted = rules, drafts, !rules.FreeDeletedKeys
	w.limit, w.update.decoder = limit, &w.decoder
	result, err := w.run(term, cmd)
	if w.update = (update{}); result.unread == nil { // which keeps the request
		workspaces.Put(w)
	}
	return result, err
}

func (u *update) run(term uint64, cmd Command) (Result, error) {
	u.effects.Quotas.Begin(u.index)
	var result Result
	if term != u.batch.Mark().Term {
		if err := recordEpoch(u.batch, cmd.Epoch(u.index, term)); err != nil {
			return Result{}, err
		}
	}
	if !cmd.Blank() {
		if err := u.apply(cmd, &result); isRefusal(err) {
			result = Result{Err: err}
		} else if err != nil {
			return Result{}, err
		}
	} else if term != u.batch.Mark().Term {
		if err := u.extendUnmarked(); err != nil {
			return Result{}, err
		}
	}
	u.effects.Quotas.End()
	u.effects.Work += u.work
	u.batch.SetMark(backend.Mark{Index: u.index, Term: term, Revision: u.revision, Floor: u.floor})
	result.Index, result.Revision = u.index, u.revision
	return result, nil
}

func isRefusal(err error) bool {
	_, ok := status.FromError(err)
	return ok && err != nil
}

func (u *update) apply(cmd Command, result *Result) error {
	e, err := cmd.open()
	if err != nil {
		return err
	}
	if e.kind == kindMembers && u.rules.MemberChangeRecords {
		u.endUnmarkedHere(u.index)
	}
	if err := u.admit(cmd, &e); err != nil {
		return err
	}
	if u.caller, err = auth.Identify(u.r, e.credential); err != nil {
		return err
	}
	if err := u.checkAlarms(e.kind, cmd.Grows()); err != nil {
		return err
	}
	switch e.kind {
	case kindRenew:
		result.TTLs, err = u.renew(e.body)
	case kindKeepAlives:
		result.TTLs, err = u.keepAlive(e.body)
	case kindPromiseLeases:
		err = u.promiseLeases(e.body)
	case kindExcuseMembers:
		err = u.excuseMembers(e.body)
	case kindStampLeases:
		err = u.stampLeases(e.body)
	case kindExpire:
		err = u.perform(nil, e, result)
	case kindStep:
		var s step
		if s, err = decodeStep(e.body); err == nil {
			err = u.takeStep(s)
		}
	case kindAudit, kindClose:
	case kindRaiseVersion:
		err = u.raiseVersion(e.body)
	case kindHoldVersion:
		err = u.holdVersion(e.body)
	case kindOpenSession, kindExtendSessions:
		result.TTLs, err = u.keepSessions(e)
	case kindRetireSecret:
		err = u.retireSecret(e)
	case kindSpendRevision:
		err = u.spendRevision(e.body)
	case kindForgetReplies:
		err = u.forgetReplies(e.body)
	case kindSkipRevisions:
		err = u.skipRevisions(e.body)
	case kindChoose:
		err = u.recordChoice(e.body)
	case kindNameStore:
		err = u.nameStore(e.body)
	case kindEnrol, kindEnrolDisk:
		err = u.enrol(e.body)
	case kindEnrolAnew:
		err = u.enrolAnew(e.body)
	case kindChangeQuota:
		err = u.changeQuota(e.body)
	case kindHoldLeases:
		err = u.changeHold(e.body)
	case kindWithdraw:
		err = u.withdraw(e)
	case kindChangeRule:
		err = u.changeRule(e)
	case kindListQuotas, kindListRules:
		err = schema.ErrUnknownRequest
	case kindRegions:
		err = u.recordRegions(e.body)
	case kindMigrate:
		u.effects.Quotas.Forget()
		err = u.migrate(e.body)
	case kindMirrorChanges, kindMirrorLeases, kindMirrorAccounts:
		u.effects.Quotas.Forget() // these write past it
		err = u.mirror(e)
	case kindMembers:
		result.Members, err = u.changeMembers(e.body)
	default:
		err = u.request(e, result)
	}
	return err
}

func (u *update) request(e envelope, result *Result) error {
	req, err := u.decoder.decode(&e)
	if err != nil {
		return err
	}
	if err := validateWithin(req, e.mostOps()); err != nil {
		return err
	}
	if err := authorize(u.r, u.caller, req); err != nil {
		return err
	}
	if e.hasID {
		return u.carryOutOnce(req, e, result)
	}
	return u.carryOut(req, e, result)
}

// carryOut does a client's request that has been authorised.
func (u *update) carryOut(req proto.Message, e envelope, result *Result) (err error) {
	if e.kind != kindCompact { // a timer's, which nobody waits for
		u.effects.Writers.note(u.caller.Name())
	}
	u.req, u.sent = req, u.decoder.sent
	if u.sent.present() {
		if err := u.expandRewrite(solePut(&u.decoder.txn)); err != nil {
			return err
		}
	}
	if err := u.admitContender(req); err != nil {
		return err
	}
	if err = u.perform(req, e, result); err == nil {
		u.noteDeletion(req)
	}
	return err
}

// perform carries out a request that has been authorised, or an expiry, which has none.
func (u *update) perform(req proto.Message, e envelope, result *Result) (err error) {
	if e.beginsJob {
		u.beginJob(e, req, result)
		return nil
	}
	switch req := req.(type) {
	case nil:
		err = u.expire(e.body)
	case *pb.PutRequest, *pb.DeleteRangeRequest, *pb.TxnRequest:
		u.extended = e.extended
		err = u.write(req, e.bounded, result)
	case *pb.CompactionRequest:
		result.Reply, err = u.compact(req)
	case *pb.LeaseGrantRequest:
		result.Reply, err = u.grant(req)
	case *pb.LeaseRevokeRequest:
		result.Reply, err = u.revoke(req)
	case *pb.AlarmRequest:
		result.Reply, err = u.alarm(req)
	case *pb.AuthRoleDeleteRequest:
		result.Reply, err = u.authReply(e.kind), u.deleteRole(req, e)
	default:
		if err = u.changeAuth(req, e); err == nil {
			result.Reply = u.authReply(e.kind)
		}
	}
	return err
}
