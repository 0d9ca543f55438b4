// Package role turns a read replica into a member, and a member into a read replica, for a switch of regions or a
// replacement. The replica stops as it does for a restart, and opens again in the same process, on the same disk.
// Package join says who has which role.
package role

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/cluster/join"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// Options configures a Switch.
type Options struct {
	join.Settings
	Store   *store.Store
	Network *peer.Network
	// A member has a Node, and a read replica an Outpost.
	Node    *raftnode.Node
	Outpost *join.Outpost
	Logger  *slog.Logger
}

// A Switch changes one replica's role.
type Switch struct {
	Options
	reopening, drained chan struct{}
	reopen             func()
	admission          atomic.Pointer[join.Admission]
	retiring           atomic.Bool
}

// New registers the switch's call with the network.
func New(o Options) *Switch {
	s := &Switch{Options: o, reopening: make(chan struct{}), drained: make(chan struct{})}
	s.reopen = sync.OnceFunc(func() { close(s.reopening) })
	o.Network.HandleCall(peer.CallRetire, s.serveRetire)
	return s
}

// Reopening is closed when the replica should send its clients away and stop.
func (s *Switch) Reopening() <-chan struct{} { return s.reopening }

// Reopen begins that.
func (s *Switch) Reopen() { s.reopen() }

// AwaitPlace returns once the cluster has admitted this read replica as a member, or ctx has ended.
func (s *Switch) AwaitPlace(ctx context.Context) {
	interval, complaints := placeInterval, rate.Sometimes{Interval: complaintInterval}
	if s.Region != "" {
		interval = regionPlaceInterval
	}
	for wait.Beat(ctx, interval) {
		if !s.Outpost.Current() {
			continue
		}
		consent, err := s.Outpost.Enlist(ctx)
		if err != nil && ctx.Err() == nil {
			complaints.Do(func() { s.Logger.Warn("this read replica cannot take its place as a member yet", "error", err) })
		}
		if err == nil && consent.Cluster != 0 {
			s.Logger.Info("this read replica becomes a member")
			s.admission.Store(&consent)
			s.reopen()
			return
		}
	}
}

// Retire has a member, which may be this one, send its clients away. It must be removed soon afterwards.
func (s *Switch) Retire(ctx context.Context, m state.Member) error {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	if m.ID == s.Store.Identity().Member {
		return s.retire(ctx)
	}
	_, err := s.Network.Call(ctx, peer.Address{URL: m.PeerURLs[0], Member: m.ID}, peer.CallRetire, nil)
	return err
}

func (s *Switch) serveRetire(ctx context.Context, from peer.Identity, _ []byte) ([]byte, error) {
	if s.Node == nil || from.Cluster == 0 || from.Cluster != s.Store.Identity().Cluster {
		return nil, peer.ErrNoService
	}
	return nil, s.retire(ctx)
}

// retire returns once no client depends on this member. It goes on voting until it is removed.
func (s *Switch) retire(ctx context.Context) error {
	s.retiring.Store(true)
	s.reopen()
	select {
	case <-s.drained:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Drained is called once, when the clients have gone. ctx ends with the replica.
func (s *Switch) Drained(ctx context.Context) {
	close(s.drained)
	if s.retiring.Load() {
		wait.Sleep(ctx, s.Network.Stretch(peer.Address{}, RemovalTimeout, 0))
	}
}

// Conclude gives the closed disk its next role.
// It returns why the replica has ended, or [join.ErrNewRole] in place of that.
func (s *Switch) Conclude(cause error) error {
	disk, id := s.Store.Dir.Live(), s.Store.Identity()
	succeeded := errors.Is(cause, raftnode.ErrSucceeded)
	removed := errors.Is(cause, raftnode.ErrRemoved)
	var own state.Member
	if i := slices.IndexFunc(id.Members, func(m state.Member) bool { return m.ID == id.Member }); i >= 0 {
		own = id.Members[i]
	}
	wasHeir := len(own.Formerly) > 0
	follows := succeeded || removed && (s.Region != "" || id.Reassigned || wasHeir)
	keeps := succeeded || wasHeir && !own.Learner || errors.Is(cause, raftnode.ErrSoleCopy)
	switch consent := s.admission.Load(); {
	case follows && keeps && !s.retiring.Load():
		// A read replica drops what it does not know to be committed, and this disk may be the last that has a write.
		successor := s.BlankReadReplica(id.Cluster, id.Members)
		successor.Regions = id.Regions
		reason := "this voter has been replaced or removed, so it goes on as a read replica"
		return &store.Doubt{Reason: reason, Witness: true, Successor: &successor}
	case follows:
		s.Logger.Info("this member has been removed, and becomes a read replica")
		return cmp.Or(s.BecomeReadReplica(disk), join.ErrNewRole)
	case cause == nil && consent != nil:
		return cmp.Or(s.BecomeMember(disk, *consent), join.ErrNewRole)
	}
	select {
	case <-s.reopening:
		return cmp.Or(cause, join.ErrNewRole)
	default:
		return cause
	}
}
