// Package guard keeps one user of a replica from harming the others. It stands between a client's request and the
// write or read path: it turns away writes that the log would refuse, enforces rate limits, and has a flood of lists
// wait. A flood of writes waits in package fair.
//
// Invariants:
//
//  1. A request that is refused here has had no effect.
//  2. A write is denied, or refused for a quota, only by a linearizable read. So a new grant works at once.
//  3. It allows nothing: the log judges every write again.
//  4. Only a request that its caller may make counts against a user or a prefix.
package guard

import (
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/quota"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Options connects a Guard to its replica.
type Options struct {
	Pin func() *backend.View
	// Index is the newest log index that the replica holds or has shown.
	Index func() uint64
	// Try makes a write as a linearizable [state.Query].
	Try func(context.Context, state.Credential, proto.Message) error
	// Partial is set if the replica has no leases and applies no commands, and so cannot tell who else writes.
	Partial bool
	Metrics prometheus.Registerer
}

// A Guard is one replica's. It is safe for concurrent use.
type Guard struct {
	opts   Options
	authOn atomic.Bool
	meters atomic.Pointer[meters] // nil while there is no rate limit
	// denied are the users whom the log has lately denied, and full the prefixes that have lately had no room.
	denied, full suspects
	company      company
	lists        listGate

	spared, limited prometheus.Counter
}

// New returns a Guard that passes everything until [Guard.Reload].
func New(opts Options) *Guard {
	declare := metric.In(opts.Metrics)
	g := &Guard{
		opts:    opts,
		spared:  declare.Counter("swapline_screened_writes_total", "Writes that were denied, or refused by a quota, without a log entry."),
		limited: declare.Counter("swapline_rate_limited_requests_total", "Requests refused by a rate limit."),
		company: company{assumed: opts.Partial},
	}
	g.lists = listGate{
		accompanied: g.Accompanied, users: map[string]*lister{},
		delayed: declare.Counter("swapline_flood_delayed_lists_total", "Lists that waited, or were refused, behind their own user's flood."),
	}
	return g
}

// Reload takes the settings of a file.
func (g *Guard) Reload(r backend.Reader) error {
	return g.Observe(r, &state.Effects{AuthChanged: true, RatesChanged: true})
}

// Observe takes the view that the applier has just published.
func (g *Guard) Observe(r backend.Reader, fx *state.Effects) error {
	if fx.Writers.Last != "" {
		g.company.meet(fx.Writers)
	}
	if fx.AuthChanged {
		on, err := auth.Enabled(r)
		if g.authOn.Store(on); err != nil {
			return err
		}
	}
	if fx.RatesChanged {
		rates, err := quota.LoadRates(r)
		if err != nil {
			return err
		}
		g.meters.Store(newMeters(rates))
	}
	return nil
}

// A finding is what a replica's own file says of a request.
type finding struct {
	user string
	root bool
	// suspect is set if the request may be refused, or its caller is unknown.
	suspect bool
}

// examine lets a request pass if only a scan could tell, and r cannot scan.
func (g *Guard) examine(r backend.Reader, c state.Credential, req proto.Message) finding {
	caller, err := auth.Identify(r, c)
	if err != nil {
		return finding{suspect: true}
	}
	return finding{user: caller.Name(), root: caller.IsRoot(), suspect: state.Denies(state.Permits(r, caller, req))}
}

// glance is examine for a caller that must not block.
func (g *Guard) glance(c state.Credential, req proto.Message) finding {
	if !g.authOn.Load() {
		return finding{}
	}
	view := g.opts.Pin()
	defer view.Release()
	return g.examine(view.InMemory(), c, req)
}

// study is examine for one that may. It also names a user whose login the file has yet to hear of,
// and then returns a credential of that newcomer's which the file does know.
func (g *Guard) study(c state.Credential, req proto.Message) (found finding, newcomer *state.Credential) {
	if !g.authOn.Load() {
		return finding{}, nil
	}
	view := g.opts.Pin()
	defer view.Release()
	if found = g.examine(view, c, req); found.suspect {
		if rights, err := auth.PermissionsOf(view, c); err == nil {
			if found.user, found.root = rights.Holder(); view.Mark().Index < c.LoginIndex() {
				newcomer = &rights.Lasting
			}
		}
	}
	return found, newcomer
}

// studyRead clears a newcomer, whose read a peer would allow. One that claims a login past the replica's present is tried first.
func (g *Guard) studyRead(ctx context.Context, c state.Credential, req proto.Message) finding {
	found, newcomer := g.study(c, req)
	if newcomer == nil {
		return found
	}
	if known, _ := g.study(*newcomer, req); !known.suspect {
		// A caller who leaves during the try has proved nothing.
		found.suspect = c.LoginIndex() > g.opts.Index() && (state.Denies(g.opts.Try(ctx, c, new(pb.MemberListRequest))) || ctx.Err() != nil)
	}
	return found
}

func (g *Guard) mayLackRoom(req proto.Message) bool {
	return !g.full.empty() && !state.EachKey(req, func(key []byte, writes bool) bool { return !writes || !g.full.hasPrefixOf(key) })
}

// Start is [Guard.Admit] for a caller that must not block. If the write needs Admit after all, it is not decided,
// and nothing has been done.
func (g *Guard) Start(c state.Credential, command state.Command) (user string, decided bool, refusal error) {
	var found finding
	if g.authOn.Load() || g.meters.Load() != nil || !g.full.empty() {
		command.Lend(func(req proto.Message) {
			found = g.glance(c, req)
			found.suspect = found.suspect || g.denied.has(found.user) || command.Grows() && g.mayLackRoom(req)
			if !found.suspect {
				refusal = g.charge(found, req, writes)
			}
		})
	}
	return found.user, !found.suspect, refusal
}

// Admit returns whose a write is, or why it may not go to the log. Unless it fails, [Guard.End] must follow.
// Only a rated write counts against the rate limits.
func (g *Guard) Admit(ctx context.Context, c state.Credential, req proto.Message, rated bool) (user string, _ error) {
	found, _ := g.study(c, req)
	if found.suspect || g.mayLackRoom(req) || g.opts.Partial && g.denied.has(found.user) {
		// Any other failure leaves the write to the log.
		if err := g.opts.Try(ctx, c, req); g.noteFull(err) || state.Denies(err) {
			if g.spared.Inc(); g.denied.has(found.user) {
				g.denied.add(found.user)
			}
			return "", err
		}
	}
	if !rated {
		return found.user, nil
	}
	return found.user, g.charge(found, req, writes)
}

// End takes the outcome of a user's write. It never blocks.
func (g *Guard) End(user string, outcome error) {
	if outcome != nil && !g.noteFull(outcome) && user != "" && state.Denies(outcome) {
		g.denied.add(user)
	}
}

// noteFull reports whether a write was refused by a prefix's quota.
func (g *Guard) noteFull(outcome error) bool {
	prefix, full := quota.FullPrefix(outcome)
	if full {
		g.full.add(prefix)
	}
	return full
}

// Read returns the refusal of a read that is over a rate limit.
func (g *Guard) Read(ctx context.Context, c state.Credential, req proto.Message) error {
	if !g.minds(c, req) {
		return nil
	}
	return g.countRead(g.studyRead(ctx, c, req), req)
}

// QuickRead is Read for a caller that must not block. It reports false, and has done nothing, if the read needs that after all.
func (g *Guard) QuickRead(c state.Credential, req proto.Message) (decided bool, refusal error) {
	if !g.minds(c, req) {
		return true, nil
	}
	found := g.glance(c, req)
	return !found.suspect || g.meters.Load() == nil, g.countRead(found, req)
}

// minds reports whether it matters who makes a read.
func (g *Guard) minds(c state.Credential, req proto.Message) bool {
	return g.meters.Load().mayLimitRead(req) || g.company.awaits(c)
}

func (g *Guard) countRead(found finding, req proto.Message) error {
	if found.suspect {
		return nil
	}
	if found.user != "" && g.company.loner.Load() != nil {
		g.company.meet(state.Writers{Last: found.user})
	}
	return g.charge(found, req, reads)
}

func (g *Guard) charge(by finding, req proto.Message, kind access) error {
	err := g.meters.Load().charge(by, req, kind)
	if err != nil {
		g.limited.Inc()
	}
	return err
}
