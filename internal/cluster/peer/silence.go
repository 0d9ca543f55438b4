package peer

import (
	"context"
	"time"
)

// looks is how many times a peer is looked at within SilenceLimits.Short.
const looks = 4

// SilenceLimits is how long a peer that is being pinged may send nothing.
type SilenceLimits struct {
	// Short holds at first. Long holds once the peer has been heard for that long, when more work would be lost.
	Short, Long time.Duration
}

// WhileHeard returns a context that ends once a peer has gone silent, for a caller that cannot
// wait until the connection is given up. A peer that is slow to reply still answers pings.
func (n *Network) WhileHeard(ctx context.Context, to Address, p SilenceLimits) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if last, heard := n.lastSilence(to); last != nil && !heard {
		cancel() // its reply would only join a queue
		return ctx, cancel
	}
	stop := n.OnSilence(to, p, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// Halting reports whether a peer has lately been taken for silent, and was only slow.
func (n *Network) Halting(to Address) bool {
	last, heard := n.lastSilence(to)
	return heard && time.Since(last.at) < haltingMemory
}

// A silence is a time when a caller gave up on a link.
type silence struct {
	at       time.Time
	arrivals uint64
}

// lastSilence returns that of the present link to a peer, if any, and whether the peer has been heard since.
func (n *Network) lastSilence(to Address) (last *silence, heard bool) {
	now := n.link(linkKey{from: n.options.Identity(), to: to}).pulse()
	if now.link != nil {
		last = now.link.silence.Load()
	}
	return last, last != nil && last.arrivals != now.arrivals
}

// OnSilence calls silent once a peer has gone silent, unless stop comes first.
func (n *Network) OnSilence(to Address, p SilenceLimits, silent func()) (stop func()) {
	ctx, cancel := context.WithCancel(n.ctx)
	key, gap := linkKey{from: n.options.Identity(), to: to}, p.Short/looks
	last := n.link(key).pulse()
	// A distant peer is pinged from the start and at every look. A ping that waited for a quiet look would come back too late.
	distant := n.RoundTrip(to) > gap
	if distant && last.link != nil {
		last.link.prompt(gap)
	}
	// Most calls are over before the first look, and so start no goroutine.
	first := time.AfterFunc(gap, func() {
		// Looks are counted, not timed, so that a pause of this process blames nobody.
		timer := time.NewTimer(0)
		for left, age := p.Short, gap; left > 0; age += gap {
			select {
			case <-timer.C:
				timer.Reset(gap)
			case <-ctx.Done():
				return
			}
			now := n.link(key).pulse()
			heard := now.link != nil && (now != last || now.link.conn.HasUnread())
			if left -= gap; heard {
				if last, left = now, p.Short; age >= p.Long {
					left = p.Long
				}
			}
			if now.link != nil && (distant || !heard) {
				now.link.prompt(gap)
			}
		}
		if last.link != nil {
			last.link.silence.Store(&silence{time.Now(), last.arrivals})
		}
		silent()
	})
	return func() {
		first.Stop()
		cancel()
	}
}

// A pulse differs from the one before if the peer has been heard between them. It is zero while there is no connection.
type pulse struct {
	link     *link
	arrivals uint64
}

func (l *link) pulse() pulse {
	if l == nil {
		return pulse{}
	}
	select {
	case <-l.dialled:
		if l.dialErr == nil {
			return pulse{l, l.conn.arrivals.Load()}
		}
	default:
	}
	return pulse{}
}

// prompt pings the peer, unless another caller has just done so.
func (l *link) prompt(gap time.Duration) {
	if last, now := l.prompted.Load(), int64(time.Since(l.started)); now-last >= int64(gap/2) && l.prompted.CompareAndSwap(last, now) {
		l.ping()
	}
}
