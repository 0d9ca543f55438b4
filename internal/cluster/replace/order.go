package replace

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/state"
)

// An Order is an operator's, and may be repeated.
// It gives each replica by its name or peer URL, or the old one by its ID.
type Order struct {
	Old string `json:"old"`
	New string `json:"new"`
	// OnlyAsk begins nothing, so that one who waits for a replacement does not undo another's later order.
	OnlyAsk bool `json:"onlyAsk,omitempty"`
}

// Progress answers an Order.
type Progress struct {
	// Begun is set once the cluster will go on without the caller, and Done once the heir votes in the old member's place.
	Begun bool `json:"begun,omitempty"`
	Done  bool `json:"done,omitempty"`
	// WaitsFor says why it is not done, if that is known.
	WaitsFor string `json:"waitsFor,omitempty"`
}

// Obey takes an order to the leader. The caller's rights must have been checked.
func (a *Agent) Obey(ctx context.Context, order Order) (Progress, error) {
	if order.Old == "" || order.New == "" || order.Old == order.New {
		return Progress{}, status.Error(codes.InvalidArgument, "swapline: name a voter, and a read replica with another name")
	}
	if a.Store.Version() < state.ReplacementsSince { // the leader may not know the call
		return Progress{}, refusef("%s", a.obstacle())
	}
	return atLeader(ctx, a, peer.CallReplace, order, a.obeyAsLeader)
}

// ServeOrder answers [peer.CallReplace].
func (a *Agent) ServeOrder(ctx context.Context, body []byte) ([]byte, error) {
	return serve(ctx, body, a.Obey)
}

func refusef(format string, details ...any) error {
	return status.Errorf(codes.FailedPrecondition, "swapline: "+format, details...)
}

// names reports whether an operator's word means this replica.
func names(word string, id uint64, name string, peerURLs []string) bool {
	return word == name || word == strconv.FormatUint(id, 16) || peer.Overlap(peerURLs, []string{word})
}

func (m member) isNamed(word string) bool { return names(word, m.ID, m.Name, m.PeerURLs) }

// hasPlaceOf reports whether the member has, or is taking, the place that a replica once had.
func (m member) hasPlaceOf(word string) bool {
	return slices.ContainsFunc(m.Formerly, func(h state.Holder) bool { return names(word, h.ID, h.Name, h.PeerURLs) })
}

func (a *Agent) obeyAsLeader(ctx context.Context, order Order) (Progress, error) {
	now, err := a.currentSituation(ctx)
	if err != nil {
		return Progress{}, err
	}
	if heir, ok := now.find(func(m member) bool { return m.isNamed(order.New) }); ok {
		_, hasAnother := now.find(func(m member) bool { return m.isNamed(order.Old) && m.ID != heir.Replaces })
		if hasAnother || !heir.hasPlaceOf(order.Old) {
			return Progress{}, refusef("%.70q is a member already: name a read replica", order.New)
		}
		return a.progressOf(ctx, now, heir)
	}
	if order.OnlyAsk {
		return Progress{}, refusef("the replacement was called off, and %.70q is no member: see `swapline status`", order.New)
	}
	old, err := now.toReplace(order.Old)
	if err != nil {
		return Progress{}, err
	}
	c, err := a.findCandidate(ctx, order.New)
	if err != nil {
		return Progress{}, err
	}
	if why := now.whyNever(c); why != "" {
		return Progress{}, refusef("%q cannot be a voter: %s", c.Name, why)
	}
	if !c.Current {
		return Progress{WaitsFor: fmt.Sprintf("%q is catching up as a read replica", c.Name)}, nil
	}
	return Progress{Begun: true}, a.begin(ctx, now, addHeir, old, c)
}

// currentSituation has every change that was made before the call.
func (a *Agent) currentSituation(ctx context.Context) (situation, error) {
	ctx, cancel := a.limit(ctx)
	defer cancel()
	index, err := a.Node.ReadIndex(ctx)
	if err == nil {
		err = a.Store.Applier.Await(ctx, index)
	}
	if err != nil {
		return situation{}, raftnode.ErrNotLeader
	}
	members, _, err := a.Store.Members()
	now := a.situation()
	sameMember := func(applied state.Member, m member) bool { return applied.ID == m.ID && applied.Learner == m.Learner }
	// Raft hears of a change a moment after the file shows it.
	if err == nil && !slices.EqualFunc(members, now.members, sameMember) {
		err = raftnode.ErrNotLeader
	}
	return now, err
}

// toReplace returns the member that an operator has named, if it may be given an heir.
func (s situation) toReplace(word string) (member, error) {
	named := slices.DeleteFunc(slices.Clone(s.members), func(m member) bool { return !m.isNamed(word) })
	if heir, ok := s.find(func(m member) bool { return m.hasPlaceOf(word) }); ok && len(named) == 0 {
		return member{}, refusef("%.70q has been replaced already, by %q", word, heir.Name)
	}
	switch old, heir, underWay := s.underWay(); {
	case len(named) == 0:
		return member{}, refusef("there is no member %.70q: `swapline status` lists them", word)
	case len(named) > 1:
		return member{}, refusef("several members are named %.70q: give the ID", word)
	case s.obstacle != "":
		return member{}, refusef("no voter can be replaced now: %s", s.obstacle)
	case !named[0].MeantToVote():
		return member{}, refusef("%.70q is a learner, and has no vote to pass on", word)
	case underWay && (old.ID != named[0].ID || !heir.Learner):
		return member{}, refusef("%q is taking the place of %q: wait for that, or end it with `etcdctl member remove %x`",
			heir.Name, old.Name, heir.ID)
	}
	return named[0], nil
}

func (a *Agent) findCandidate(ctx context.Context, word string) (candidate, error) {
	var named []state.Member
	for _, r := range a.ReadReplicas(ctx) {
		if word == r.Name || peer.Overlap(r.PeerURLs, []string{word}) {
			named = append(named, state.Member{ID: r.ID, Name: r.Name, PeerURLs: r.PeerURLs})
		}
	}
	if len(named) == 0 {
		return a.findEnrolled(ctx, word)
	}
	if len(named) > 1 {
		return candidate{}, refusef("%d read replicas share the name or URL %.70q: a voter needs its own", len(named), word)
	}
	c, err := a.interview(ctx, named[0])
	if err != nil {
		return c, refusef("%v", err)
	}
	return c, nil
}

// findEnrolled finds a read replica that the census has missed, as it does for a moment when one changes its upstream.
func (a *Agent) findEnrolled(ctx context.Context, word string) (candidate, error) {
	view := a.Store.Backend.Pin()
	enrolled, err := state.ReadReplicas(view)
	view.Release()
	if err != nil {
		return candidate{}, err
	}
	for _, r := range enrolled {
		if word != r.Name && !peer.Overlap([]string{r.URL}, []string{word}) {
			continue
		}
		c, err := a.interview(ctx, state.Member{Name: r.Name, PeerURLs: []string{r.URL}})
		if err == nil && c.Name == r.Name {
			return c, nil
		}
	}
	return candidate{}, refusef("no read replica with the name or peer URL %.70q follows this cluster: "+
		"start it with --follow, and wait until `swapline status` shows it", word)
}

// progressOf says that it is done only once another voter can be stopped, and a crash of all would not undo it.
func (a *Agent) progressOf(ctx context.Context, now situation, heir member) (Progress, error) {
	progress := Progress{Begun: true}
	switch {
	case heir.Replaces != 0:
		_, progress.WaitsFor = now.next()
	case heir.Learner || heir.Heard && !heir.Proven:
		progress.WaitsFor = fmt.Sprintf("%q has yet to get its vote", heir.Name)
	default:
		progress.Done = true
		return progress, a.Members.Settle(ctx)
	}
	return progress, nil
}
