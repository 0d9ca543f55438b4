package api

// This file applies the table in methods.go. A call passes two checks: server.check when its headers
// arrive, and door.Admit once its request is decoded. Clients act on which refusal they get, so keep their order.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/api/clients"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

// A door is one method's row at one server. Each call points to its door, so none needs a look-up.
type door struct {
	row
	server *server
}

func doorOf(call *rpc.Stream) *door { return call.Door().(*door) }

// installDoors gives each registered method its door. It fails unless methods and rows match one to one.
func (s *server) installDoors(front *rpc.Server, rows map[string]row) error {
	unused := maps.Clone(rows)
	for _, method := range front.Methods() {
		name := method[strings.LastIndex(method, ".")+1:]
		row, found := unused[name]
		if !found {
			return fmt.Errorf("the method %s has no row in api/methods.go", method)
		}
		delete(unused, name)
		row.extras = cmp.Or(row.extras, new(extras))
		if err := row.validate(); err != nil {
			return fmt.Errorf("the row %s in api/methods.go: %w", name, err)
		}
		front.SetDoor(method, &door{row, s})
		row.tellServer(front, method)
	}
	if len(unused) > 0 {
		return fmt.Errorf("the rows %q in api/methods.go have no method", slices.Sorted(maps.Keys(unused)))
	}
	return nil
}

// validate refuses a row that declares something which would not be applied.
func (r row) validate() error {
	switch {
	case r.callers == 0 || r.rate == 0 || r.state == 0 || r.resend == 0:
		return errors.New("a column is empty")
	case (r.inline != nil || r.inlineWrite != nil) && r.callers != byState:
		return errors.New("an inline handler would skip the check of its callers")
	case r.inline != nil && r.rate != readRate, r.inlineWrite != nil && !r.countsWrites():
		return errors.New("its inline handler counts against another rate")
	case r.inlineWrite != nil && r.topic.logged:
		return errors.New("an inline write is not logged")
	}
	return nil
}

func (r row) countsWrites() bool { return r.rate == writeRate || r.rate == readOrWriteRate }

// tellServer passes on the extras that the gRPC server applies.
func (e *extras) tellServer(front *rpc.Server, method string) {
	if e.inline != nil {
		front.Inline(method, e.inline)
	}
	if e.inlineWrite != nil {
		front.InlineCalls(method, e.inlineWrite)
	}
	if e.isKeyRead != nil {
		front.KeyReads(method, e.isKeyRead)
	}
	if e.screen != nil {
		front.Screen(method, e.screen)
	}
	if e.hasNoEffect {
		front.Reads(method)
	}
	if e.neverReset {
		front.Writes(method)
	}
	if e.renews {
		front.Renewals(method)
	}
	if e.refusal != nil {
		front.RefuseWith(method, e.refusal)
	}
	if e.mostCalls != 0 {
		front.CountApart(method, e.mostCalls)
	}
}

// check refuses a call that this replica cannot serve now, before its request is read. It applies the
// columns state and resend. It runs on the poller for every call, inline ones too, and must not block.
func (s *server) check(call *rpc.Stream) error {
	door := doorOf(call)
	if clients.Of(call).ShunsFailingEndpoints {
		s.replica.Shutdown().NoteShunningClient()
	}
	verdict := s.replica.Verdict()
	unled := verdict.ForCall(health.AfterLogin) == health.Redirect
	if atCutOffFallback(verdict, call) {
		mayBeSerializable := call.Method() == pb.KV_Range_FullMethodName || call.Method() == pb.KV_Txn_FullMethodName
		if !mayBeSerializable || !s.reads.CaughtUp() {
			return call.GiveBack()
		}
	}
	sentAway := unled && followsLogin(call)
	if sentAway {
		stillUnled := func() bool { return s.replica.Verdict().ForCall(health.AfterLogin) == health.Redirect }
		call.SendAway(nextAttempt(call), stillUnled)
	}
	if door.state == needsState {
		if err := s.checkState(verdict, call); err != nil {
			return err
		}
	}
	if sentAway {
		return cmp.Or(checkLeader(verdict, call), read.ErrBehind)
	}
	if s.tokens.Unsure(tokenOf(call)) && !waitsForStart(call) && door.resend != sentOnce {
		if door.resend == resentIfUnsent {
			return repeatable(call, read.ErrBehind)
		}
		return read.ErrBehind
	}
	return checkLeader(verdict, call)
}

// checkState returns why the replica's data cannot be served, or nil.
func (s *server) checkState(verdict *health.Verdict, call *rpc.Stream) error {
	if verdict.ForCall(health.Data) == health.Redirect { // a peer's answer would only be the other side's
		if own := doorOf(call).inConflict; own != nil && s.replica.Self().Store.Forked() {
			return own
		}
		return refusal.ErrDisputed
	}
	if s.replica.Self().Outdated() && !waitsForStart(call) {
		return refusal.ErrOutdated
	}
	return s.replica.Migration().Refusal()
}

// Admit implements [rpc.Door]. It applies the precheck, then the callers, then the rate of reads.
// The rate of writes is applied in server.commit, once the guard has screened the write.
func (d *door) Admit(call *rpc.Stream, request proto.Message) error {
	if d.precheck != nil {
		if err := d.precheck(call.Context(), request); err != nil {
			return err
		}
	}
	if err := d.authorize(call); err != nil {
		return err
	}
	if counted := d.countedRead(request); counted != nil {
		return d.server.countRead(call.Context(), counted)
	}
	return nil
}

// authorize applies the column callers. A handler that waits long calls it again, since a role can be taken away.
func (d *door) authorize(call *rpc.Stream) error {
	switch d.callers {
	case anyone, byState, byHandler:
		return nil
	case anyUser: // clients ask for these to find a sound replica, so a refusal must be quick
		return refusal.AsStatus(d.server.reads.MayObserve(call.Context(), d.server.credentialOf(call)))
	}
	err := d.server.insistOnCheck(call.Context(), func() error { return refusal.AsStatus(d.checkOperator(call)) })
	if d.callers == rootForCommand && errors.Is(err, route.ErrUnknown) {
		return read.ErrBehind
	}
	return err
}

// checkOperator makes one attempt to judge the caller of a method that is not for every user.
func (d *door) checkOperator(call *rpc.Stream) error {
	ctx, reads, caller := call.Context(), d.server.reads, d.server.credentialOf(call)
	switch d.callers {
	case root, rootForCommand:
		return reads.MayAdminister(ctx, caller)
	case backups:
		return reads.May(ctx, caller, auth.Backup)
	case monitors:
		return reads.May(ctx, caller, auth.Monitor)
	case rootForMembers:
		return reads.MayChangeMembers(ctx, caller)
	default:
		panic(fmt.Sprintf("api: no rule for the callers of %s", call.Method()))
	}
}

// authorizeAgain repeats the check of callers for the call that ctx belongs to.
func authorizeAgain(ctx context.Context) error {
	call := rpc.StreamOf(ctx)
	return doorOf(call).authorize(call)
}

// countedRead returns the read that the door counts for a request, or nil.
func (r row) countedRead(request proto.Message) proto.Message {
	switch {
	case r.rate == readRate && r.asRead != nil:
		return r.asRead(request)
	case r.rate == readRate:
		return request
	case r.rate == readOrWriteRate && state.ReadOnly(request.(*pb.TxnRequest)):
		return request
	}
	return nil
}

// countRead counts one read against its caller's and its prefixes' rate limits, or refuses it.
func (s *server) countRead(ctx context.Context, request proto.Message) error {
	return s.guard.Read(ctx, s.credential(ctx), request)
}
