package state

// A result can leave the applier unfinished: its entry has only begun a job, or its reply is yet to
// be read from a pinned view. Whoever is given a result must call Finish or Discard.

import (
	"context"
	"errors"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/storage/backend"
)

// These have the code of an unknown outcome, since any other would say that the write had no effect.
var (
	errReplyDropped = status.Error(codes.Unavailable, appliedBut+"there is no room for so large a reply")
	errReplyLost    = status.Error(codes.Unavailable, appliedBut+"its reply could not be read")
)

// appliedBut begins their messages in every release.
const appliedBut = clientwire.AppliedBut

// ReplyWasDropped reports whether a write that ended in err was applied, and only its reply is
// missing. It goes by the message, since a leader of an earlier release gives another code.
func ReplyWasDropped(err error) bool {
	return err != nil && strings.HasPrefix(status.Convert(err).Message(), appliedBut)
}

// Unfinished reports whether the result needs [Result.Finish].
func (r Result) Unfinished() bool { return r.job != nil || r.unread != nil }

// BeganJob reports whether the outcome comes only with the last step of a job.
func (r Result) BeganJob() bool { return r.job != nil }

// JobEnded reports whether the job that r began has its outcome.
func (r Result) JobEnded() bool {
	select {
	case <-r.job.ended:
		return true
	default:
		return false
	}
}

// AwaitJob returns the result of the job that r began, whose reply may be unread, or else r.
// If ctx ends first, or a swap passes the job's end, the outcome is unknown.
func (r Result) AwaitJob(ctx context.Context) Result {
	if r.job == nil {
		return r
	}
	select {
	case <-r.job.ended:
		return r.job.result
	case <-ctx.Done():
		r.Discard()
		return Result{Err: rpctypes.ErrGRPCTimeout}
	}
}

// Finish is AwaitJob, and then reads the reply and drops its view. The reply is charged to
// the claim of ctx, if it has one, and waits for room until ctx ends.
func (r Result) Finish(ctx context.Context) Result {
	if r = r.AwaitJob(ctx); r.unread == nil {
		r.Reply = r.Message()
		return r
	}
	for claim := memory.ClaimOf(ctx); ; {
		reply, err := r.unread.read(query{ctx: ctx, claim: claim})
		if wanted, short := errors.AsType[outgrown](err); !short {
			return r.with(reply, err)
		} else if claim.Await(ctx, 2*int64(wanted)) != nil {
			return r.with(nil, errReplyWouldNotFit)
		}
	}
}

// FinishWithin reads a reply of up to so many bytes, with no claim and no wait for a job. Any other result stays unfinished.
func (r Result) FinishWithin(ctx context.Context, bytes int) Result {
	if r.unread == nil {
		return r
	}
	reply, err := r.unread.read(query{ctx: ctx, mostBytes: bytes})
	if err != nil {
		return r
	}
	return r.with(reply, nil)
}

func (r Result) with(reply proto.Message, err error) Result {
	r.Discard()
	if r.Reply, r.unread = reply, nil; errors.Is(err, errReplyTooLarge) || errors.Is(err, errReplyWouldNotFit) {
		r.Err = errReplyDropped
	} else if err != nil {
		r.Err = errReplyLost
	}
	return r
}

// Discard drops the result's view, now or when it comes. It never blocks, and may be repeated.
func (r Result) Discard() {
	if r.job != nil {
		r.job.abandon()
	}
	if r.unread != nil {
		r.unread.pin(nil)
	}
}

// An unreadReply is an outcome and the view to read its reply from.
type unreadReply struct {
	outcome
	mu   sync.Mutex
	view *backend.View
}

// pin replaces the view, which may be nil.
func (u *unreadReply) pin(view *backend.View) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.view != nil {
		u.view.Release()
	}
	if u.view = view; view != nil {
		view.Retain()
	}
}

func (u *unreadReply) read(q query) (proto.Message, error) {
	u.mu.Lock()
	view := u.view
	if view == nil {
		u.mu.Unlock()
		return nil, backend.ErrPinExpired
	}
	view.Retain()
	u.mu.Unlock()
	defer view.Release()
	q.r = view
	return u.reply(&q)
}
