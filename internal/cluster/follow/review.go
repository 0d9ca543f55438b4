package follow

import (
	"context"
	"errors"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
)

// One that is more than shallow hops from a voter looks for a higher place, and
// one under the leader for any other.
const shallow = 2

var (
	errQuiet  = errors.New("the upstream fell silent, and another had room")
	errBetter = errors.New("found a better upstream")
	errUnfit  = errors.New("the upstream is unhealthy, and another can pass requests on")
)

// timely reports whether the upstream is current, and its entries get here promptly.
func (b beat) timely() bool { return b.Current && !b.heldUp }

// worthLeaving reports whether there may be a better upstream, even if this one is current.
func (b beat) worthLeaving() bool { return len(b.Path) > shallow || b.Spared }

// routeThrough is the way to the leader through the replica that sent the beat.
func (b beat) routeThrough(sender peer.Address) route.Route {
	return route.Route{Leader: b.Leader, Term: b.Term, Upstream: sender, Voter: b.Voter, UpstreamRun: b.Run, VoterRun: b.VoterRun}
}

// review looks out for a better upstream, and ends the session if it finds one.
func (s *session) review(ctx context.Context) *feed {
	// The top of a stale branch moves first, and takes the rest along.
	stale, leaving, climbInterval := 0, 0, minClimbInterval
	calls := time.NewTicker(blockagePause)
	defer calls.Stop()
	for climbAt := time.Now().Add(about(climbInterval)); ; {
		var upstream beat
		select {
		case upstream = <-s.beats:
		case <-s.fellQuiet:
			if other := s.replaceQuiet(ctx); other != nil {
				s.end(errQuiet)
				return other
			}
			continue
		case <-calls.C:
			if other := s.replaceBlocked(ctx); other != nil {
				s.end(errBlocked)
				return other
			}
			continue
		case <-ctx.Done():
			return nil
		}
		if stale++; upstream.timely() {
			stale = 0
		}
		look, find := s.newSearch(), s.look
		switch depth := len(upstream.Path); {
		case stale == 1 && (upstream.Strained || upstream.heldUp), stale > 0 && stale%(staleBeats*max(depth, 1)) == 0:
			look.request.Desperate = time.Duration(stale)*beatInterval > desperateAfter
		case upstream.Leaving:
			leaving++
			look.avoid(s.feed)
			look.request.Desperate = time.Duration(leaving)*beatInterval > desperateAfter
		case (upstream.worthLeaving() || s.foreign(upstream)) && time.Now().After(climbAt):
			climbInterval = min(2*climbInterval, maxClimbInterval)
			climbAt = time.Now().Add(about(climbInterval))
			if s.foreign(upstream) {
				if home := s.lookPastBlocked(ctx, s.homeward()); home != nil {
					s.end(errBetter)
					return home
				} else if !upstream.worthLeaving() {
					continue
				}
			} else if !upstream.Spared { // no place is high enough to leave the zone for
				look.request.Within = s.Zone
			}
			look.maxPath = depth - 1 // under the leader this is zero, which is no limit
			find = s.lookPastBlocked
		default:
			continue
		}
		if upstream.heldUp {
			look.avoid(s.feed)
		}
		if better := find(ctx, look); better != nil {
			s.end(errBetter)
			return better
		}
		// A feed that is not being read is no loss, and without one, requests go through the stand-in.
		if !upstream.Current && s.overtaken.Load() && look.standIn != nil {
			s.end(errUnfit)
		}
		if !upstream.Current && (look.tooOld && look.request.Desperate || s.replacedBy(ctx, look) != 0) {
			s.end(errors.New("the upstream is behind, and only a file would help"))
		}
	}
}

// replaceQuiet returns another upstream, unless there is none or this one speaks first.
func (s *session) replaceQuiet(ctx context.Context) *feed {
	if !s.quiet.Load() {
		return nil
	}
	look := s.newSearch()
	look.avoid(s.feed)
	other := s.look(ctx, look)
	if other != nil && !s.quiet.Load() {
		_ = other.conn.Close()
		return nil
	}
	return other
}
