package follow

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/census"
	"github.com/swapline/swapline/internal/cluster/fork"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/cluster/sift"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/node/snapshot"
	"github.com/swapline/swapline/internal/node/store"
)

// ServerOptions configures a Server.
type ServerOptions struct {
	Store    *store.Store
	Network  *peer.Network
	Routes   *route.Table
	Position func() Position
	Health   *health.Judge
	Donor    *snapshot.Donor
	// Sifter feeds partial replicas. Optional.
	Sifter *sift.Sifter
	// Outdated is given a downstream's cards when it leaves, or sends others. Optional.
	Outdated func([]census.Card)
	// Meet is [fork.Examiner.Meet]. Optional.
	Meet func(fork.Side) fork.Side
	// FanOut is the most downstreams to take. Zero goes by the cores.
	FanOut  int
	Metrics prometheus.Registerer
}

// Server feeds the read replicas directly below this replica.
type Server struct {
	ServerOptions
	// Run is drawn at each start, after which the disk may hold another history. It is never zero.
	Run uint64
	// started times the beats, so that one wake-up serves every downstream.
	started time.Time

	mu sync.Mutex
	// below have whole files.
	below, partial []*downstream
	// strained is when this replica last lagged while it fed others.
	strained     time.Time
	appointments appointments
	guests       guests
	directions   directions

	framer framer
	// others is what this replica has heard from its own upstream.
	others acquaintances
}

// downstream is one replica being fed. Its fields are guarded by Server.mu.
type downstream struct {
	id           uint64
	url          string
	partial      bool
	decompresses bool
	newest       compat.Version
	// ahead is its history, if this replica had yet to apply all of that when it accepted it. Only its feed's sender uses it.
	ahead epoch.History
	// room is how many downstreams there could be when it was accepted.
	room int
	// hold is the index after which it still needs the log.
	hold uint64
	// fetching is set until it has its file.
	fetching bool
	// moved is when it was last seen to take some of that.
	moved time.Time
	// displaced is when a partial one lost its place, if it has.
	displaced time.Time
	zone      string
	// cards are from its last ack that had any.
	cards []census.Card
}

// idle reports whether it has stopped taking its file. Its disk has hung, or is
// slow to sync, so it keeps its feed and leaves its place to others.
func (d *downstream) idle() bool { return d.fetching && time.Since(d.moved) > fetchSilence }

// NewServer registers the feed service with the network, unless the replica is partial.
func NewServer(o ServerOptions) *Server {
	s := &Server{
		ServerOptions: o, Run: rand.Uint64() | 1, started: time.Now(), framer: framer{store: o.Store}, guests: guests{},
	}
	if !o.Store.Partial() {
		o.Network.Handle(peer.Feed, s.serve)
		o.Network.HandleCall(peer.CallBeat, s.serveBeat)
	}
	metric.In(o.Metrics).GaugeFunc("swapline_downstream_replicas", "Read replicas that this replica feeds.",
		func() float64 { return float64(s.Downstreams()) })
	return s
}

// Hold returns the index past which trimming would cost a downstream another file.
func (s *Server) Hold() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	hold := s.Donor.Hold()
	for _, d := range s.below {
		hold = min(hold, d.hold)
	}
	return hold
}

// noteStrain learns that this replica cannot keep up with its own feed.
func (s *Server) noteStrain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.below, func(d *downstream) bool { return !d.fetching }) {
		s.strained = time.Now()
	}
}

func (s *Server) beat() beat {
	way, _ := s.Routes.Get()
	b := beat{Position: s.Position(), Leader: way.Leader, Term: way.Term, Applied: s.Store.Applier.Applied(), Sent: time.Since(s.started), Run: s.Run}
	b.Voters = s.Health.Summary()
	b.Distance = s.Routes.RoundTrip()
	b.Marks = s.Store.Marks()
	b.Zone, b.Leaving = s.Health.Place.Zone, s.Health.Leaving() || s.Health.Faltering()
	if b.Zone != "" && len(b.Path) == 1 {
		b.Inlet = Inlet{1, b.Path[0]}
	}
	if open := s.Store.Dispute(); open != nil {
		b.Dispute = open.Index
	}
	if len(b.Path) == 2 && b.Path[0] == way.Upstream.Member {
		b.Voter, b.VoterRun = way.Upstream, way.UpstreamRun
	}
	if way.Leading {
		members, _, _ := s.Store.Members() // only a hint
		b.Spared = len(members) > 1
	}
	return b
}

// serveBeat answers a downstream that is too far behind to read the beats in its feed.
func (s *Server) serveBeat(_ context.Context, from peer.Identity, _ []byte) ([]byte, error) {
	if from.Cluster == 0 || from.Cluster != s.Store.Identity().Cluster {
		return nil, peer.ErrNoService
	}
	return s.beat().frame()
}

// introductions returns the read replicas that a downstream could turn to.
func (s *Server) introductions() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	urls := make([]string, len(s.below))
	for i, d := range s.below {
		urls[i] = d.url
	}
	return s.others.with(urls)
}

func (s *Server) serve(ctx context.Context, conn *peer.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })

	_ = conn.SetDeadline(time.Now().Add(conn.Stretch(downstreamSilence, 2)))
	req, err := peer.ReadJSON[request](conn)
	if err != nil {
		return
	}
	if req.Newest < s.Store.Version().OrOldest() {
		turnAwayOutdated(conn)
		return
	}
	req.Unpacks = req.Unpacks && conn.MayCompress()
	d, reply := s.consider(conn.Remote, req)
	s.considerGuest(conn.Remote.Member, req, &reply)
	s.direct(req, &reply)
	if d != nil {
		defer s.drop(d)
	}
	if peer.WriteJSON(conn, reply) != nil || d == nil {
		return
	}
	_ = conn.SetDeadline(time.Time{})

	resume := make(chan uint64, 1)
	if reply.NeedsFile == 0 {
		resume <- req.After
	}
	var sending sync.WaitGroup
	sending.Go(func() {
		defer cancel() // whatever went wrong, the downstream looks for an upstream again
		if d.partial {
			_ = s.sendPart(ctx, conn, d, req)
		} else {
			_ = s.send(ctx, conn, d, resume)
		}
	})
	s.hearAcks(conn, d, resume)
	cancel()
	sending.Wait()
}

// turnAwayOutdated has a replica whose build is too old for the cluster log why.
// One that is declined only logs that nobody has room. So it is sent for a file
// instead, and logs the handshake that fails.
func turnAwayOutdated(conn *peer.Conn) {
	if peer.WriteJSON(conn, answer{Accepted: true, NeedsFile: 1}) != nil {
		return
	}
	for err := error(nil); err == nil; { // until it hangs up, or the deadline passes
		_, err = conn.ReadFrame()
	}
}

// consider answers a request, and returns the new downstream if it is accepted.
func (s *Server) consider(from peer.Identity, req request) (*downstream, answer) {
	id := from.Member
	reply := answer{Store: s.Store.StoreID(), Beat: s.beat(), Sifts: req.Part != nil && s.sifts()}
	voter := !s.Store.Identity().ReadReplica
	room := cmp.Or(s.FanOut, role{cores: cores.Most(), voter: voter, leads: reply.Beat.Spared, compresses: req.Unpacks}.fanOut())
	if voter {
		members, _, _ := s.Store.Members() // only a hint
		for _, m := range members {
			reply.Beside = append(reply.Beside, m.PeerURLs...)
			for _, holder := range m.Formerly {
				reply.Formerly = append(reply.Formerly, holder.PeerURLs...)
			}
		}
	}
	theirs := req.History
	expected := expects(s.Store, reply.Beat.Term, theirs) // first, as the history may grow meanwhile
	s.compare(from, req, &reply)
	if reply.Forked {
		return nil, reply
	}
	reply.Beat.Current = reply.Beat.Current && expected // or it neither feeds the replica nor passes on its requests

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.below {
		if !d.fetching && d.id != id && d.leadsTo(req.Within) {
			reply.Below = append(reply.Below, d.url)
		}
	}
	if req.Part != nil {
		return s.considerPartial(id, req, reply)
	}
	oldest := s.Store.FirstIndex() - 1
	reply.TooOld = req.After < oldest
	reply.Busy = reply.TooOld && s.sendsFile(id)
	if !req.suits(reply.Beat) {
		// A replica of that zone will soon have a file to give, if it is getting one here.
		reply.Busy = slices.ContainsFunc(s.below, func(d *downstream) bool { return d.fetching && !d.idle() && d.id != id && d.zone == req.Within })
		return nil, reply
	}
	hasPlace := req.Brief || s.placesTaken() < room && !slices.Contains(reply.Beat.Path, id)
	if !hasPlace || s.declines(req, reply) {
		if req.awaitsFile(reply) {
			reply.Appointment = s.appointments.next(time.Now())
		}
		return nil, reply
	}
	d := &downstream{id: id, url: req.URL, zone: req.Zone, decompresses: req.Unpacks, newest: req.Newest, hold: max(req.After, oldest), fetching: reply.TooOld, moved: time.Now(), room: room}
	if reply.Accepted = true; reply.TooOld {
		reply.NeedsFile, reply.Landmarks = oldest, s.Store.History().TermBoundaries()
	}
	if theirs.Last > reply.Beat.Applied {
		d.ahead = theirs
	}
	s.below = append(s.below, d)
	s.others.announce()
	return d, reply
}

// declines reports whether a request must be declined, even if there is room. It needs mu.
func (s *Server) declines(req request, reply answer) bool {
	b := reply.Beat
	spared := b.Spared || !reply.TooOld && time.Since(s.strained) < strainRest
	return spared && !req.Desperate || !b.Current || b.Leaving || len(b.Path) >= maxDepth || reply.Busy || reply.TooOld && !req.TakesFile
}

// sendsFile reports whether a whole file is on its way to another than this replica. It needs mu.
func (s *Server) sendsFile(id uint64) bool {
	return slices.ContainsFunc(s.below, func(d *downstream) bool { return d.fetching && !d.idle() && d.id != id })
}

// placesTaken needs mu.
func (s *Server) placesTaken() (count int) {
	for _, d := range s.below {
		if !d.idle() {
			count++
		}
	}
	return count
}

func (s *Server) drop(d *downstream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setCards(d, nil)
	same := func(other *downstream) bool { return other == d }
	s.below, s.partial = slices.DeleteFunc(s.below, same), slices.DeleteFunc(s.partial, same)
}

// hearAcks returns when the downstream has gone.
func (s *Server) hearAcks(conn *peer.Conn, d *downstream, resume chan<- uint64) {
	for {
		_ = conn.SetReadDeadline(time.Now().Add(conn.Stretch(downstreamSilence, 2)))
		a, err := peer.ReadJSON[ack](conn)
		if err != nil || !s.hearAck(d, a, resume) {
			return
		}
	}
}

// hearAck reports whether the downstream may stay.
func (s *Server) hearAck(d *downstream, a ack, resume chan<- uint64) bool {
	cards, err := census.Decode(a.Branch)
	if err != nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if cards != nil {
		s.setCards(d, cards)
	}
	switch sent := s.Donor.LastSent(); {
	case d.partial && a.Resume != 0:
		s.Sifter.Delivered(d.id, a.Resume)
	case !d.fetching:
	case a.Resume != 0:
		if d.idle() && s.placesTaken() >= d.room {
			return false // it has its file, and another has its place
		}
		d.fetching = false
		resume <- a.Resume
	case !d.idle() && sent.After(d.moved):
		d.moved = sent
	}
	return true
}

// send streams beats, and the applied entries after the index that resume gives.
func (s *Server) send(ctx context.Context, conn *peer.Conn, d *downstream, resume <-chan uint64) error {
	var sent uint64
	var introduced []string
	for ctx.Err() == nil {
		_, sameRoute := s.Routes.Get()
		b, sameOthers := s.beat(), s.others.untilNews()
		if others := s.introductions(); !slices.Equal(others, introduced) {
			b.Others, introduced = others, others
		}
		if err := s.recompare(d); err != nil {
			return err
		}
		if d.partial {
			s.Sifter.Land(d.id)
			if err := s.giveNotice(d, &b); err != nil {
				return err
			}
		}
		frame, err := b.frame()
		if err == nil {
			err = conn.WriteFrames(frame)
		}
		if err != nil {
			return err
		}
		untilBeat, cancel := context.WithTimeout(ctx, beatInterval-time.Since(s.started)%beatInterval)
		stop := context.AfterFunc(sameRoute, cancel) // news does not wait for a beat at every hop
		stopOthers := context.AfterFunc(sameOthers, cancel)
		if sent == 0 {
			select {
			case sent = <-resume:
			case <-untilBeat.Done():
			}
			cancel() // a beat comes first, so that a replica with a new file can pass it on at once
		}
		for err == nil && untilBeat.Err() == nil && s.Store.Applier.Await(untilBeat, sent+1) == nil {
			sent, err = s.sendEntries(conn, d, sent)
		}
		stop()
		stopOthers()
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// sendEntries sends some of the entries after sent, and returns the last index among them.
func (s *Server) sendEntries(conn *peer.Conn, d *downstream, sent uint64) (uint64, error) {
	if err := s.recompare(d); err != nil {
		return 0, err
	}
	frames, through, err := s.framer.after(sent, d.decompresses)
	if err != nil {
		return 0, err
	}
	if d.newest < s.Store.Version() {
		return 0, peer.ErrVersion // the entry that raised the version would stop it
	}
	s.mu.Lock()
	d.hold = through
	s.mu.Unlock()
	return through, conn.WriteFrames(frames...)
}
