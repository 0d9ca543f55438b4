package state

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Keys of metaBucket.
var (
	tokenClockKey = []byte("tokenclock")
	wallClocksKey = []byte("wallclocks")
	claimGraceKey = []byte("claimgrace")
)

// The tokenClock is the time by which sessions expire. It is part of the state, so
// all replicas agree on it and it never goes back. Replicas move it through the log, by their
// monotonic clocks. Only wall clocks can tell how long all of them were stopped, and
// those are believed only as far as a majority of the voters agree.
type tokenClock struct {
	now       time.Duration
	sweepFrom uint64 // the next session to look at
}

func loadTokenClock(r backend.Reader) (c tokenClock, err error) {
	stored, err := r.Get(metaBucket, tokenClockKey)
	if stored == nil {
		return c, err
	}
	d := decoder{rest: stored}
	if c.now, c.sweepFrom = d.millis(), d.uint(); d.bad {
		return c, damaged("malformed token clock")
	}
	return c, nil
}

func (c tokenClock) store(b *backend.Batch) {
	b.Put(metaBucket, tokenClockKey, appendInt(appendMillis(nil, c.now), int64(c.sweepFrom)))
}

func appendMillis(b []byte, d time.Duration) []byte { return appendInt(b, d.Milliseconds()) }

func (d *decoder) millis() time.Duration { return time.Duration(d.int()) * time.Millisecond }

// A ClockReading is what one replica's clocks say.
type ClockReading struct {
	Member uint64
	// Now is the token clock, as the replica's monotonic clock has carried it forward.
	Now  time.Duration
	Wall time.Time
	// Restarted is set in the first reading after a start, whose monotonic clock has missed some time.
	Restarted bool
	// TTL is the replica's setting, and so the longest that a bare claim of its can last.
	TTL time.Duration
}

func (r ClockReading) seal(k kind) Command {
	var restarted int64
	if r.Restarted {
		restarted = 1
	}
	command := appendMillis(appendInt(envelope{kind: k, credential: Server}.seal(0), int64(r.Member)), r.Now)
	return appendMillis(appendInt(appendInt(command, r.Wall.UnixMilli()), restarted), r.TTL)
}

func (d *decoder) clockReading() ClockReading {
	return ClockReading{Member: d.uint(), Now: d.millis(), Wall: time.UnixMilli(d.int()), Restarted: d.uint() != 0, TTL: d.millis()}
}

// A wallClock ties one voter's wall clock to the token clock. It is only ever
// compared with itself, so being wrong by a steady amount does no harm.
type wallClock struct {
	member uint64
	zero   time.Time     // when the token clock was at zero, by this wall clock; unset if unknown
	vote   time.Duration // the latest time that it has shown after a restart
}

// loadWallClocks returns one for each voter.
func loadWallClocks(r backend.Reader) (clocks []wallClock, _ error) {
	members, err := Members(r)
	if err != nil {
		return nil, err
	}
	stored, err := r.Get(metaBucket, wallClocksKey)
	known := map[uint64]wallClock{}
	for d := (decoder{rest: stored}); len(d.rest) > 0; {
		c := wallClock{d.uint(), time.UnixMilli(d.int()), d.millis()}
		if known[c.member] = c; d.bad {
			return nil, damaged("malformed wall clocks")
		}
	}
	for _, m := range members {
		if !m.Learner {
			clocks = append(clocks, cmp.Or(known[m.ID], wallClock{member: m.ID}))
		}
	}
	return clocks, err
}

func storeWallClocks(b *backend.Batch, clocks []wallClock) {
	stored := []byte{}
	for _, c := range clocks {
		if !c.zero.IsZero() {
			stored = appendMillis(appendInt(appendInt(stored, int64(c.member)), c.zero.UnixMilli()), c.vote)
		}
	}
	b.Put(metaBucket, wallClocksKey, stored)
}

// shows returns the token clock's time as this wall clock has it, or zero if that is unknown.
func (c wallClock) shows(wall time.Time) time.Duration {
	if c.zero.IsZero() {
		return 0
	}
	return wall.Sub(c.zero)
}

// tick moves the token clock up to a reading. The caller stores it.
func (u *update) tick(reading ClockReading) (s sessionUpdate, err error) {
	s.update = u
	if s.cluster, err = ClusterID(u.r); err != nil {
		return s, err
	}
	if s.clock, err = loadTokenClock(u.r); err != nil {
		return s, err
	}
	clocks, err := loadWallClocks(u.r)
	if err != nil {
		return s, err
	}
	s.clock.now = max(s.clock.now, reading.Now)
	if i := slices.IndexFunc(clocks, func(c wallClock) bool { return c.member == reading.Member }); i >= 0 {
		if reading.Restarted {
			clocks[i].vote = max(clocks[i].vote, clocks[i].shows(reading.Wall))
			s.clock.now = max(s.clock.now, majorityTime(clocks))
		}
		clocks[i].zero, s.vote = reading.Wall.Add(-s.clock.now), clocks[i].vote
		storeWallClocks(u.batch, clocks)
	}
	grace, err := loadClaimGrace(u.r)
	if grace != nil && s.clock.now >= grace.began+reading.TTL {
		u.batch.Delete(metaBucket, claimGraceKey)
	}
	return s, err
}

// majorityTime returns the latest time that a majority of the votes has reached.
func majorityTime(clocks []wallClock) time.Duration {
	sorted := slices.SortedFunc(slices.Values(clocks), func(a, b wallClock) int { return cmp.Compare(b.vote, a.vote) })
	return sorted[len(sorted)/2].vote
}

// TokenTime is the token clock as one replica needs to know it.
type TokenTime struct {
	// Running is false while there can be no sessions, so that the clock needs no ticks.
	Running bool
	Now     time.Duration
	// The rest is set only for a voter.
	Voter bool
	// ByWall is Now as the voter's wall clock has it, or zero if the two have never been compared.
	ByWall time.Duration
	// Vote is the latest time that its wall clock has shown after a restart.
	Vote time.Duration
}

// ReadTokenTime reads the token clock for a member whose wall clock shows wall.
func ReadTokenTime(r backend.Reader, member uint64, wall time.Time) (t TokenTime, _ error) {
	enabled, authErr := AuthEnabled(r)
	version, versionErr := ClusterVersion(r)
	clock, clockErr := loadTokenClock(r)
	t.Running, t.Now = enabled && version > compat.First, clock.now
	if err := cmp.Or(authErr, versionErr, clockErr); err != nil || !t.Running {
		return t, err
	}
	clocks, err := loadWallClocks(r)
	for _, c := range clocks {
		if c.member == member {
			t.Voter, t.ByWall, t.Vote = true, c.shows(wall), c.vote
		}
	}
	return t, err
}

// A claimGrace lets the bare claims that were issued before an upgrade run out.
// It holds for one cluster and one secret, so a restore ends it, and so does disabling authentication.
type claimGrace struct {
	cluster uint64
	began   time.Duration
	secret  []byte
}

// beginClaimGrace is called as a running cluster leaves the first version.
func (u *update) beginClaimGrace() error {
	a, authErr := loadAuth(u.r)
	cluster, clusterErr := ClusterID(u.r)
	clock, clockErr := loadTokenClock(u.r)
	if a.enabled {
		u.batch.Put(metaBucket, claimGraceKey, append(appendMillis(appendInt(nil, int64(cluster)), clock.now), a.secret...))
	}
	return cmp.Or(authErr, clusterErr, clockErr)
}

func loadClaimGrace(r backend.Reader) (*claimGrace, error) {
	stored, err := r.Get(metaBucket, claimGraceKey)
	if stored == nil {
		return nil, err
	}
	d := decoder{rest: stored}
	g := &claimGrace{cluster: d.uint(), began: d.millis()}
	if g.secret = d.rest; d.bad {
		return nil, damaged("malformed grace for claims")
	}
	return g, nil
}

// takesBareClaims reports whether a claim is a token by itself.
func (a auth) takesBareClaims() (bool, error) {
	if version, err := ClusterVersion(a.r); err != nil || version == compat.First {
		return true, err
	}
	grace, graceErr := loadClaimGrace(a.r)
	cluster, clusterErr := ClusterID(a.r)
	return grace != nil && grace.cluster == cluster && bytes.Equal(grace.secret, a.secret), cmp.Or(graceErr, clusterErr)
}

// pendingTicks is how far the commands of a [Backlog] move the token clock.
type pendingTicks struct {
	now time.Duration
	// last is the index of the last tick, and lastVote that of the last which may go further than now.
	last, lastVote uint64
}

func (p *pendingTicks) add(index uint64, body []byte) {
	d := decoder{rest: body}
	reading := d.clockReading()
	if p.last, p.now = index, max(p.now, reading.Now); reading.Restarted {
		p.lastVote = index
	}
}

// mayEnd reports whether a credential that is valid in r could expire by those ticks.
func (p *pendingTicks) mayEnd(r backend.Reader, c Credential) (bool, error) {
	if p.last <= r.Mark().Index || c.Token == "" {
		return false, nil
	}
	ref, _ := splitSessionToken(c.Token)
	s, err := findSession(r, ref) // a bare claim has none, and its grace may end with any tick
	return s.expires <= p.now || p.lastVote > r.Mark().Index, err
}
