package state

// Checking a caller's rights is work for the applier too. A usual caller has a few permissions, and the check is
// part of any write's cost. A broad one has many: each key is looked up in all its roles, and a lease is walked once
// for each permission that holds one of its keys. This work is only ever guessed, so it never makes a command a job.

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// A caller is broad if it has more than usualBreadth roles, or may write more separate spans of keys.
	usualBreadth = 16
	// Looking a key up in rolesPerVisit roles is as much work as one visit.
	rolesPerVisit = 4
	// unseenKeys stand for those that puts ahead in the log are adding to a lease.
	// A put then counts for enough that the leader's window holds no more than about 1,000.
	unseenKeys = 256
)

// An accessGuess adds up the work of checking one broad caller's rights.
type accessGuess struct {
	r       backend.Reader
	caller  *auth.Principal
	lookups int64
	// walked has the leases of a transaction's puts, each of which is checked once.
	walked map[int64]bool
}

// guessAccess returns nil unless the caller is broad.
func guessAccess(r backend.Reader, c Credential) *accessGuess {
	caller, err := auth.Identify(r, c)
	if err != nil || caller.IsRoot() || max(caller.RoleCount(), caller.WritableSpans()) <= usualBreadth {
		return nil
	}
	return &accessGuess{r: r, caller: caller, lookups: 1}
}

func (g *accessGuess) work() int64 {
	return g.lookups * int64(1+g.caller.RoleCount()/rolesPerVisit)
}

// addLease stops counting at [LongWork].
func (g *accessGuess) addLease(id int64) {
	// A refusal ends the walk, as it will in the applier. An unreadable file stops the replica anyway.
	_ = accessLease(g.r, g.caller, func(key []byte) (schema.Span, bool) {
		g.lookups++
		span, allowed := g.caller.Writable(key)
		return span, allowed && g.work() < LongWork
	}, id)
}

func (g *accessGuess) addRequest(req proto.Message) {
	switch req := req.(type) {
	case *pb.LeaseRevokeRequest:
		g.addLease(req.GetID())
	case *pb.PutRequest:
		g.lookups++
		if lease := req.GetLease(); lease != 0 && !g.walked[lease] {
			g.walked[lease] = true
			g.lookups += int64(min(g.caller.WritableSpans(), unseenKeys))
			g.addLease(lease)
		}
	case *pb.TxnRequest:
		g.lookups += int64(len(req.GetCompare()))
		everyOp(req, func(op *pb.RequestOp) bool {
			g.addRequest(requestOf(op))
			return g.work() < LongWork
		})
	default:
		g.lookups++
	}
}

// HasCaller reports whether the command carries a client's credential.
func (c Command) HasCaller() bool {
	if len(c) < commandPrefix {
		return false
	}
	d := schema.Decoder{Rest: c[commandPrefix:]}
	token, name := d.Bytes(), d.Bytes()
	return len(token)+len(name) > 0
}

// accessWork guesses the work of checking the rights of the command's callers.
func (e envelope) accessWork(r backend.Reader) (work int64) {
	if e.kind == kindKeepAlives {
		k, _ := decodeKeepAlives(e.body) // a malformed one has none
		scale := renewalScale{r: r}
		for _, ask := range k.asks {
			work += scale.weigh(ask.id, k.credentials[ask.credential])
		}
		return work
	}
	guess := guessAccess(r, e.credential)
	if guess == nil {
		return 0
	}
	if req, err := e.sharedRequest(); err == nil && validateShape(req) == nil {
		guess.walked = map[int64]bool{}
		guess.addRequest(req)
	}
	return guess.work()
}

// A renewalScale weighs the checks of one keep-alive after another.
type renewalScale struct {
	r backend.Reader
	// guess is for the last credential. Keep-alives of one stream come together.
	last  Credential
	guess *accessGuess
}

func (s *renewalScale) weigh(id int64, c Credential) int64 {
	if c != s.last {
		s.last, s.guess = c, guessAccess(s.r, c)
	}
	if s.guess == nil {
		return 0
	}
	s.guess.lookups = 0
	s.guess.addLease(id)
	return s.guess.work()
}

// KeepAliveEntries is [KeepAlives] in commands of up to so many each. Going by r, the checks
// of rights in each are at most [StepWork]. A keep-alive that is more has a command to itself.
func KeepAliveEntries(r backend.Reader, all []KeepAlive, most int) (commands []Command) {
	scale := renewalScale{r: r}
	for some := range slices.Chunk(all, most) {
		first, work := 0, int64(0)
		for i, k := range some {
			more := scale.weigh(k.ID, k.Credential)
			if work+more > StepWork && i > first {
				commands = append(commands, weighedKeepAlives(some[first:i], work))
				first, work = i, 0
			}
			work += more
		}
		commands = append(commands, weighedKeepAlives(some[first:], work))
	}
	return commands
}

// weighedKeepAlives marks the command as wide if its checks count, so that no usual one is weighed twice.
func weighedKeepAlives(all []KeepAlive, accessWork int64) Command {
	command := KeepAlives(all)
	if accessWork > 0 {
		command[2] |= flagWide
	}
	return command
}
