package auth

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// VoteWait is how long a vote on the length of an outage waits for the others' wall clocks to bear it out.
	VoteWait = 5 * time.Second
	// Hearing is how long a majority's vote for a long outage waits for the replicas
	// that ran through it to report the tokens that they were shown.
	Hearing = 2 * time.Second
)

var outageKey = []byte("outage")

// An outage is time that the token clock may have missed, on which voters are still voting. Meanwhile
// the cluster may be serving. So from cluster version 3, a majority ages only the sessions that
// have not been used since, and a vote that finds no majority lapses. A long outage counts only
// after a [Hearing]. The zero value is no outage.
type outage struct {
	// By the token clock, the log went on at ended, and the votes lapse after lapses.
	ended, lapses time.Duration
}

func loadOutage(r backend.Reader) (o outage, err error) {
	stored, err := r.Get(schema.MetaBucket, outageKey)
	if stored == nil {
		return o, err
	}
	d := schema.Decoder{Rest: stored}
	if o.ended, o.lapses = takeMillis(&d), takeMillis(&d); d.Bad {
		return o, schema.Damaged("malformed outage")
	}
	return o, nil
}

func (o outage) open() bool { return o != outage{} }

// agreed returns the time that a majority has voted for, or zero with no outage.
func (o outage) agreed(clocks []wallClock) time.Duration {
	if !o.open() || len(clocks) == 0 {
		return 0
	}
	return majorityTime(clocks)
}

func (o outage) store(b *backend.Batch) {
	if o.open() {
		b.Put(schema.MetaBucket, outageKey, appendMillis(appendMillis(nil, o.ended), o.lapses))
	} else {
		b.Delete(schema.MetaBucket, outageKey)
	}
}

// isAhead reports whether a vote is for an outage. A session's life has slack for less than a tenth of the TTL.
func (u *sessionUpdate) isAhead(vote, ttl time.Duration) bool { return vote > u.clock.now+ttl/10 }

// settleVotes moves the clock to what a majority has voted. The clock has just gone forward by step, to a reading.
// If that follows a restart, prolongs says whether the votes that stand get more time.
func (u *sessionUpdate) settleVotes(clocks []wallClock, reading ClockReading, step time.Duration, prolongs bool) error {
	before, err := loadOutage(u.batch)
	if err != nil {
		return err
	}
	ahead := func(c wallClock) bool { return u.isAhead(c.vote, reading.TTL) }
	resumed := step > reading.TTL/5 // a running clock ticks several times in that
	o := before
	switch {
	case !reading.Restarted && !resumed:
		if u.clock.now > o.lapses && o.agreed(clocks) <= u.clock.now {
			o = outage{}
			for i := range clocks {
				if ahead(clocks[i]) {
					clocks[i].vote = 0
				}
			}
		}
	case o.open():
		if prolongs || resumed {
			o.lapses = u.clock.now + VoteWait
		}
	case resumed:
		o = outage{u.clock.now, u.clock.now + VoteWait}
	case slices.ContainsFunc(clocks, ahead):
		u.clock.now += time.Millisecond // tells the uses that follow from those before
		o = outage{u.clock.now, u.clock.now + VoteWait}
	}
	missed := majorityTime(clocks) - u.clock.now
	counts := reading.Restarted && (!o.open() || missed <= reading.TTL/4)
	if reading.Heard && o.agreed(clocks) > u.clock.now {
		missed, counts = missed+Hearing, true
	}
	if counts && missed > 0 {
		if o.open() {
			err = u.spare(o.ended, missed)
		}
		if u.clock.now += missed; !slices.ContainsFunc(clocks, ahead) {
			o = outage{}
		}
	}
	if u.agreed = o.agreed(clocks); o != before {
		o.store(u.batch)
	}
	return err
}

// spare adds missed to the live sessions that were opened or extended at or after since.
func (u *sessionUpdate) spare(since, missed time.Duration) error {
	type indexed struct {
		index uint64
		session
	}
	var used []indexed
	err := schema.Scan(u.batch, schema.SessionBucket, schema.Span{}, func(key, stored []byte) (bool, error) {
		s, err := decodeSession(stored)
		if err != nil || len(key) != len(sessionKey(0)) {
			return false, schema.Damaged("malformed session")
		}
		if s.live(u.cluster, u.clock.now) && s.expires-s.life >= since {
			used = append(used, indexed{binary.BigEndian.Uint64(key), s})
		}
		return true, nil
	})
	for _, s := range used {
		s.expires += missed
		s.store(u.batch, s.index)
	}
	return err
}
