package follow

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
)

const (
	// levelSample is how many replicas of one level of the tree a search asks
	// before it goes down a level. It covers all the voters.
	levelSample = 7
	// keptFailures is how many errors of a search go into the log.
	keptFailures = 5
)

// search is one walk down the tree, from the top, for a replica with room.
type search struct {
	network *peer.Network
	request request
	// maxPath, if not zero, is the longest path that an upstream may have.
	maxPath int
	// stagger, if not zero, is how long one replica is waited for before the next is asked too.
	stagger time.Duration
	// unhurried waits for each dial as long as the network does. That finds a
	// distant replica, whose round trip is not known until it has been dialled.
	unhurried bool
	// blank names no cluster, so that any answers.
	blank bool
	// lastResort are read replicas to ask if nobody at the top of the tree can be reached.
	lastResort []string
	// hear, if set, is given each answer from this replica's cluster.
	hear func(answer)

	asked []string
	// levels holds what is known of the tree, from the top.
	levels []level
	// answered is set if any replica of this cluster did, and anyCurrent if one of those was current.
	answered, anyCurrent bool
	// strangers is set if another cluster answered at the top of the tree.
	strangers bool
	failed    []string
	// tooOld is set if some replica's log did not reach back far enough.
	tooOld bool
	// lacking counts those replicas, and the ones with another history.
	lacking int
	// differs is set if a current voter has this replica's entries, and another state.
	differs bool
	// busy is set if some replica would have to finish sending a file first.
	busy bool
	// standIn is a replica that declined, but is current and so can pass requests up.
	standIn *feed
	// hasStandIn is set once no other would be preferred to that.
	hasStandIn atomic.Bool
	// appointment is the longest wait that any asked for.
	appointment time.Duration
	// leaderless counts the voters that knew of no leader, and mostLeaderless is set once that is a majority.
	leaderless     int
	mostLeaderless bool
	// voters counts those that declined, and disputes has the index of each that is in dispute.
	voters   int
	disputes []uint64
	// disputed and cleared are the indexes of the last open dispute, and the last settled one, that any answer passed on.
	disputed, cleared uint64
}

// level is the replicas at one depth that have yet to be asked, and how many have declined.
type level struct {
	urls     []string
	declined int
}

// outcome is what came of asking one replica. The top of the tree is level zero.
type outcome struct {
	level int
	feed  *feed
	err   error
}

// mayBeReplaced reports whether another cluster answered, and no replica of this one is current.
func (s *search) mayBeReplaced() bool { return s.strangers && !s.anyCurrent }

// foundDispute reports whether most of the voters that answered are in dispute, and no replica is current.
func (s *search) foundDispute() bool { return 2*len(s.disputes) > s.voters && !s.anyCurrent }

func (s *search) noteFailure(err error) {
	if len(s.failed) < keptFailures {
		s.failed = append(s.failed, err.Error())
	}
}

func (s *search) noteAppointment(a answer) {
	s.appointment = max(s.appointment, min(a.Appointment, lastAppointment))
}

// failures says why some replicas gave no answer.
func (s *search) failures() string { return cmp.Or(strings.Join(s.failed, "; "), "all answered") }

// avoid leaves out an upstream that fell silent, which others still list.
func (s *search) avoid(silent *feed) { s.asked = append(s.asked, silent.address.URL) }

// run returns a feed from the first replica that accepts, or nil. It asks the highest first.
func (s *search) run(ctx context.Context, top []string) *feed {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.levels = []level{{urls: slices.Clone(top)}}
	outcomes := make(chan outcome)
	for pending := 0; ctx.Err() == nil; {
		var overdue <-chan time.Time
		if url, level, ok := s.next(); ok {
			pending++
			asking.Go(func() { s.report(ctx, url, level, outcomes) })
			if s.stagger > 0 {
				overdue = time.After(s.stagger)
			}
		} else if pending == 0 && s.fallBack() {
			continue
		} else if pending == 0 {
			break
		}
		select {
		case o := <-outcomes:
			if pending--; s.settles(o) {
				return o.feed
			}
		case <-overdue:
		case <-ctx.Done():
		}
	}
	return nil
}

// fallBack adds the last resort to a search that has run out, unless it has been shown the tree.
func (s *search) fallBack() bool {
	if len(s.lastResort) == 0 || s.voters > 0 || s.anyCurrent {
		return false
	}
	s.levels, s.lastResort = append(s.levels, level{urls: s.lastResort}), nil
	return true
}

// next draws a replica to ask from the highest level that has not been sampled.
func (s *search) next() (url string, level int, ok bool) {
	for level := 0; level < len(s.levels) && (s.maxPath == 0 || level < s.maxPath); level++ {
		for l := &s.levels[level]; len(l.urls) > 0 && l.declined < levelSample; {
			pick := rand.IntN(len(l.urls))
			url := l.urls[pick]
			if l.urls = slices.Delete(l.urls, pick, pick+1); !slices.Contains(s.asked, url) {
				s.asked = append(s.asked, url)
				return url, level, true
			}
		}
	}
	return "", 0, false
}

// settles reports whether an outcome ends the search, and otherwise learns from it.
func (s *search) settles(o outcome) bool {
	if o.err != nil {
		s.strangers = s.strangers || o.level == 0 && errors.Is(o.err, peer.ErrOtherCluster)
		s.noteFailure(o.err)
		return false
	}
	a := o.feed.answer
	if s.request.Part != nil && !a.Sifts {
		_ = o.feed.conn.Close()
		s.answered = true
		s.noteFailure(errNoSifting)
		return false
	}
	s.disputed, s.cleared = max(s.disputed, a.Beat.Disputed), max(s.cleared, a.Beat.Cleared)
	if a.Accepted && s.request.suits(a.Beat) && (s.maxPath == 0 || len(a.Beat.Path) <= s.maxPath) {
		return true
	}
	_ = o.feed.conn.Close()
	s.answered, s.anyCurrent = true, s.anyCurrent || a.Beat.Current
	s.differs = s.differs || a.SameEntries && a.Beat.Current && len(a.Beside) > 0
	if a.Beat.Current && !a.Forked && !a.Crowded && !s.hasStandIn.Load() {
		s.standIn = o.feed
		s.hasStandIn.Store(!a.Beat.Spared)
	}
	if len(a.Beside) > 0 {
		s.voters++
		if a.Beat.Dispute != 0 {
			s.disputes = append(s.disputes, a.Beat.Dispute)
		}
		if a.Beat.Leader == 0 {
			s.leaderless++
		}
		s.mostLeaderless = 2*s.leaderless > len(a.Beside)
	}
	s.tooOld, s.busy = s.tooOld || a.TooOld, s.busy || a.Busy
	if a.TooOld || a.Forked {
		s.lacking++
	}
	s.noteAppointment(a)
	if o.level == len(s.levels)-1 {
		s.levels = append(s.levels, level{})
	}
	here, below := &s.levels[o.level], &s.levels[o.level+1]
	here.declined++
	here.urls = append(here.urls, a.Beside...)
	if a.Beat.Current { // or else those below are behind too, even if they have yet to hear of it
		below.urls = append(below.urls, a.Below...)
	}
	return false
}

// report asks one replica. If the search is over by then, it gives back the place that it got.
func (s *search) report(ctx context.Context, url string, level int, to chan<- outcome) {
	f, err := s.ask(ctx, url)
	select {
	case to <- outcome{level, f, err}:
	case <-ctx.Done():
		if err == nil {
			_ = f.conn.Close()
		}
	}
}

func (s *search) ask(ctx context.Context, url string) (*feed, error) {
	req := s.request
	req.HasStandIn = s.hasStandIn.Load()
	f, err := s.send(ctx, url, req)
	if err != nil || f.answer.Accepted || len(req.whole.Epochs) <= len(req.History.Epochs) {
		return f, err
	}
	if !f.answer.Forked && f.answer.Beat.Applied >= req.History.Epochs[0].First {
		return f, nil
	}
	_ = f.conn.Close()
	req.History = req.whole
	return s.send(ctx, url, req)
}

func (s *search) send(ctx context.Context, url string, req request) (*feed, error) {
	began := time.Now()
	to, dialling := peer.Address{URL: url}, ctx
	if !s.unhurried {
		var cancel context.CancelFunc
		dialling, cancel = context.WithTimeout(ctx, s.network.Stretch(to, handshakeTimeout, askTrips))
		defer cancel()
	}
	dial := s.network.Dial
	if s.blank {
		dial = s.network.DialAsBlank
	}
	conn, err := dial(dialling, to, peer.Feed)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	f := &feed{conn: conn, part: s.request.Part, address: peer.Address{URL: url, Member: conn.Remote.Member}}
	_ = conn.SetDeadline(time.Now().Add(conn.Stretch(handshakeTimeout, 2)))
	if err = peer.WriteJSON(conn, req); err == nil {
		f.answer, err = peer.ReadJSON[answer](conn)
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	_ = conn.SetDeadline(time.Time{})
	f.took = time.Since(began)
	if s.hear != nil && !s.blank && conn.Remote.Cluster != 0 {
		s.hear(f.answer)
	}
	return f, nil
}
