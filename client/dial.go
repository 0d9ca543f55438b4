package client

// This file chooses among the endpoints by dialling them: the best first, and the next when that fails or is slow.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/clientwire/rules"
)

// A dialRace is the dials of one round.
type dialRace struct {
	pool    *pool
	results chan dialResult
	// waiting have not been dialled yet, and refused have failed.
	waiting, refused []candidate
	running          int
	dialled          []candidate
}

type dialResult struct {
	candidate
	link *link
	err  error
}

// dialFirst returns a link to the first candidate that serves or, failing that, to one that at least answers.
// It insists for a caller who waits: it then dials those that have refused again, while any dial is under way.
func (p *pool) dialFirst(candidates []candidate, insist bool) (*link, error) {
	ctx, cancel := context.WithCancel(p.life)
	defer cancel()
	race := dialRace{pool: p, results: make(chan dialResult), waiting: candidates}
	var best *link
	failures := map[string]error{}
	stagger, began := rules.DialStagger, time.Now()
	for race.start(ctx, false); race.running > 0; {
		select {
		case r := <-race.results:
			race.running--
			best = better(best, r.link)
			if best != nil && best.serving {
				return best, nil
			}
			if errors.Is(r.err, errCongested) && best == nil {
				return nil, r.err
			}
			if r.err != nil {
				race.refused = append(race.refused, r.candidate)
				failures[r.target()] = r.err
			}
			quick := time.Since(began) < rules.DialStagger
			mayGoOn := len(race.refused) < rules.MostRefusals || race.running > 0
			if !p.state().connected || mayGoOn && (quick || !insist || p.waiting.Load() > 0) {
				race.start(ctx, false)
			}
		case <-ctx.Done():
			return nil, ErrClosed // which has closed every link
		case <-time.After(stagger + 4*p.lag.get()):
			if len(race.waiting) == 0 && best != nil {
				return best, nil
			}
			if insist && p.waiting.Load() == 0 && p.state().connected { // the link that seemed silent has spoken
				continue
			}
			// One that has refused may be back before a dark one's dial ends.
			if insist && len(race.waiting) == 0 && stagger == rules.LongestRedial {
				race.waiting, race.refused = race.refused, nil
			}
			stagger = min(2*stagger, rules.LongestRedial)
			race.start(ctx, true)
		}
	}
	if best != nil {
		return best, nil
	}
	return nil, errors.Join(slices.Collect(maps.Values(failures))...)
}

// start dials the next candidate, if there is one.
func (r *dialRace) start(ctx context.Context, afterSlow bool) {
	if len(r.waiting) == 0 {
		return
	}
	next := 0
	if afterSlow {
		next = r.leastLikeTheSlow()
	}
	go r.dial(ctx, r.waiting[next])
	r.dialled = append(r.dialled, r.waiting[next])
	r.waiting = slices.Delete(r.waiting, next, next+1)
	r.running++
}

// leastLikeTheSlow picks a candidate that is unlikely to share the fate of those that have been dialled.
// Their zone may be dark, or a firewall may stand before all that were only discovered.
func (r *dialRace) leastLikeTheSlow() int {
	best, most := 0, 0
	for i, c := range r.waiting {
		differences := 0
		if c.proven && !slices.ContainsFunc(r.dialled, func(slow candidate) bool { return slow.proven }) {
			differences += 2
		}
		if !slices.ContainsFunc(r.dialled, func(slow candidate) bool { return slow.zone == c.zone }) {
			differences++
		}
		if differences > most && !c.suspect {
			best, most = i, differences
		}
	}
	return best
}

// noteDial takes the outcome of a dial. l is nil if it has failed.
func (p *pool) noteDial(e *endpoint, l *link, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l == nil && !e.proven() && e.failed.IsZero() && p.life.Err() == nil {
		p.config.Logger.Warn("swapline: a replica that was discovered cannot be reached", "error", err)
	}
	e.answered = e.answered || l != nil
	if l == nil || !l.serving {
		e.failed = time.Now()
	}
}

func (r *dialRace) dial(ctx context.Context, c candidate) {
	began := time.Now()
	l, err := r.pool.dial(ctx, c.endpoint)
	lostRace := l == nil && ctx.Err() != nil && time.Since(began) < rules.DialStagger+r.pool.lag.get()
	if !lostRace && !errors.Is(err, errCongested) { // neither says anything of the endpoint
		if err != nil {
			err = fmt.Errorf("%s: %s", c.target(), messageOf(err))
		}
		r.pool.noteDial(c.endpoint, l, err)
		if took := time.Since(began); l == nil && took >= rules.DialStagger {
			r.pool.noteHang(c.endpoint, took)
		}
	}
	select {
	case r.results <- dialResult{c, l, err}:
	case <-ctx.Done():
		if l != nil {
			l.close()
		}
	}
}

// better returns one of two links, which may be nil, and closes the other.
func better(old, next *link) *link {
	if old == nil || next != nil && next.serving {
		old, next = next, old
	}
	if next != nil {
		next.close()
	}
	return old
}

// improve moves to an endpoint of a better rank, if one serves.
func (p *pool) improve() {
	p.mu.Lock()
	old := p.current
	candidates := slices.DeleteFunc(p.candidates(), func(c candidate) bool {
		shunned := !rules.ShunnedSince(c.failed).IsZero()
		return old == nil || shunned || p.rank(c.endpoint) >= p.rank(old.endpoint)
	})
	p.mu.Unlock()
	l, _ := p.dialFirst(candidates[:min(len(candidates), rules.MostRefusals)], false) // the present link will do
	if l == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !l.serving || l.left.Err() != nil || p.current != old {
		l.close()
		return
	}
	p.links.Add(1)
	p.current = l
	p.retire(old)
}
