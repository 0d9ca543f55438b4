package api

// This file explains the columns of the table in methods.go.

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/rpc"
)

// A row declares how the calls of one method are let in, limited and logged.
type row struct {
	callers callers
	rate    rate
	state   stateNeed
	resend  resend
	topic   logTopic
	*extras // may be nil in the table
}

// callers says who may call a method, and where that is decided. With authentication off, everyone may.
type callers uint8

const (
	// byState leaves it to the state machine, which judges each read and write with the state that it touches.
	// Use it for anything about keys or leases. A request that state.Permits does not know needs root.
	byState callers = iota + 1
	// anyone needs no login.
	anyone
	// anyUser needs a login.
	anyUser
	// root needs the root role.
	root
	// backups and monitors need a role with that power, or the root role.
	backups
	monitors
	// rootForCommand is root, for a call that goes on to commit a command. If the check times out, the
	// refusal says that nothing was done. A time-out would leave the caller in doubt.
	rootForCommand
	// rootForMembers is root, for a change of members. The log checks again. But the leader vets a change before
	// that, and a stranger must learn nothing from its refusals. It works in a dispute, which a removal can end.
	rootForMembers
	// byHandler is for a rule that fits none of the others. The row's comment must say where it is.
	byHandler
)

// rate says which of the rate limits of users and prefixes a method counts against.
type rate uint8

const (
	// noRate is for what an operator may need in order to deal with a flood, and for lasting streams.
	noRate rate = iota + 1
	// readRate counts the request as one read, before the handler runs.
	readRate
	// writeRate counts each write that the handler makes through [write] or [writeWith].
	writeRate
	// readOrWriteRate is readRate for a transaction that only reads, and writeRate for any other.
	readOrWriteRate
	// readRateByHandler is for a handler that calls countRead itself, once it has found room for its stream.
	readRateByHandler
)

// stateNeed says whether a method is refused while the replica's data cannot be served: in a dispute
// over its history, below the oldest cluster version, or when a migration says so.
type stateNeed uint8

const (
	needsState stateNeed = iota + 1
	// anyState is for the methods with which an operator looks into such trouble, and ends it.
	anyState
)

// resend says what clients do with a refused call. That decides how a replica treats the call
// in the moments after a start, when it cannot tell yet whether a token has expired.
type resend uint8

const (
	// resent calls are sent again by a client library, a command or an operator. They get Unavailable.
	resent resend = iota + 1
	// resentIfUnsent calls are sent again only after an error which says that they never left. They get that one.
	resentIfUnsent
	// sentOnce calls would fail their programs. They are let in, and the handler must wait in awaitToken,
	// as [write] does.
	sentOnce
)

// A logTopic is the allowance in the log of calls that a method's changes use. [write] logs a change by itself.
// Any other handler calls observer.changed. Failures, slow calls and large deletes are logged for every method.
type logTopic struct {
	logged bool
	topic  activity.Topic
}

var (
	unlogged       = logTopic{}
	logMembers     = logTopic{true, activity.Members}
	logAccounts    = logTopic{true, activity.Accounts}
	logMaintenance = logTopic{true, activity.Maintenance}
)

// extras are what most methods do without.
type extras struct {
	// precheck may refuse a request before its caller's rights and rate are looked at.
	precheck precheck
	// asRead gives the Range that a request of readRate counts as, if it is not one itself.
	asRead func(request proto.Message) proto.Message
	// inConflict takes the place of the usual refusal while replicas have different histories.
	inConflict error
	// waits is set if calls last long by design, so that they are not logged as slow.
	waits bool

	// inline and inlineWrite are offered a call on the poller, before it is decoded. What they take skips
	// [door.Admit]. So the row must be byState, and they must count the call against its rate themselves.
	inline, inlineWrite rpc.InlineHandler

	// The rest is for the gRPC server.
	isKeyRead   func(encoded []byte) bool  // see [rpc.Server.KeyReads]
	screen      func(encoded []byte) error // see [rpc.Server.Screen]
	hasNoEffect bool                       // see [rpc.Server.Reads]
	neverReset  bool                       // see [rpc.Server.Writes]
	renews      bool                       // see [rpc.Server.Renewals]
	refusal     error                      // see [rpc.Server.RefuseWith]
	mostCalls   int64                      // see [rpc.Server.CountApart]
}

// A precheck returns why a decoded request is refused, or nil.
type precheck func(ctx context.Context, request proto.Message) error

// typed makes a precheck of a function that takes the method's own type of request.
func typed[R proto.Message](check func(context.Context, R) error) precheck {
	return func(ctx context.Context, request proto.Message) error {
		own, ok := request.(R)
		if !ok {
			return fmt.Errorf("swapline: this method's precheck takes a %T, not a %T", own, request)
		}
		return check(ctx, own)
	}
}

// valid is typed for a check that needs only the request.
func valid[R proto.Message](check func(R) error) precheck {
	return typed(func(_ context.Context, request R) error { return check(request) })
}

// validJSON is valid for a call that carries JSON. If check is nil, the JSON need only be well formed.
func validJSON[Request, Reply any](method admin.Method[Request, Reply], check func(Request) error) precheck {
	return valid(func(message *wrapperspb.BytesValue) error {
		request, err := method.Decode(message)
		if err != nil || check == nil {
			return err
		}
		return check(request)
	})
}
