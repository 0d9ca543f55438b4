package lease

// The automatic hold. When most machines fall silent together, they are more likely kept out than dead.
// A machine is the connection on which a lease was last renewed, so one with many leases counts once.

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/state"
)

// leastSilent machines must fall silent before that is taken for an outage.
const leastSilent = 100

// A holder is what a timer knows of the machine that renews its lease. It is small, since the leader reads every timer often.
type holder struct {
	client uint32 // zero if the lease counts for no machine
	// period is the milliseconds between the lease's last two renewals, or zero.
	period uint32
	ttl    uint16 // seconds
	// back is set if the lease has been renewed during the present hold.
	back bool
	// filed is set if only the file has told of the lease. That names its first connection.
	filed bool
	away  absence
	// expiring is set once this member has proposed the lease's end. Only a renewal in the log can then save it.
	expiring bool
}

// An absence says whether an automatic hold has ended before a lease was renewed.
type absence uint8

const (
	present absence = iota
	missing         // it was silent when the hold began
	excused         // it was not due then
)

func (h holder) counts() bool { return h.client != 0 && h.away == present }

// absence allows for a restart or a swap, which forgets who was away.
func (h holder) absence() absence {
	if h.filed && h.away == present {
		return missing
	}
	return h.away
}

// heard returns when the lease was last renewed. It follows the deadline, which a loan may have moved.
func (t timer) heard() time.Duration {
	return t.deadline - slack - time.Duration(t.holder.ttl)*time.Second
}

func (t timer) overdue(at time.Duration) bool { return at-t.heard() > t.holder.patience() }

// patience is how long its machine may renew nothing before it is silent. Most clients renew after a third of the TTL.
func (h holder) patience() time.Duration {
	period := time.Duration(h.period) * time.Millisecond
	return max(time.Duration(h.ttl)*time.Second/2, period+period/8)
}

// holderAfter needs t.mu. A lease that comes from the file has not been renewed.
// last is the lease's timer so far, or the zero timer.
func (t *Timers) holderAfter(change state.LeaseChange, last timer, now time.Duration, renewed bool) holder {
	if t.opts.AutoHold == 0 || change.TTL > math.MaxUint16 {
		return holder{}
	}
	h := holder{client: change.Client, ttl: uint16(change.TTL), back: renewed && t.hold.Held(), filed: !renewed}
	wasTimed := last.ID != 0
	if wasTimed && !h.back {
		h.period = uint32(max(now-last.heard(), 0).Milliseconds())
	}
	if renewed {
		if wasTimed && last.holder.client != h.client {
			t.noteDeparture(last.holder.client)
		}
		delete(t.former, h.client)
	}
	return h
}

// closeRoll follows each start and end of a hold, and needs t.mu. A machine that was not back when
// a hold ran out starts no other until it has renewed again. After an operator's release, none does.
func (t *Timers) closeRoll() {
	now := t.clock.now() // it stands still during a hold
	for i := range t.running.timers {
		h := &t.running.timers[i].holder
		switch {
		case t.hold.Held():
		case !t.hold.Automatic():
			h.client = 0
		case h.back:
		case t.running.timers[i].overdue(now):
			h.away = missing
		default:
			h.away = excused
		}
		h.back = false
	}
}

// pick copies the timers that count for a machine, so that the applier need not wait
// while they are added up. It returns none unless at least so many of them match.
func (t *Timers) pick(at time.Duration, least int, matches func(timer) bool) (counted []timer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, one := range t.running.timers {
		if one.holder.counts() && matches(one) {
			least--
		}
	}
	if least > 0 {
		return nil
	}
	counted = make([]timer, 0, len(t.running.timers))
	for _, one := range t.running.timers {
		if one.holder.counts() && !t.leftBehind(one, at) {
			counted = append(counted, one)
		}
	}
	return counted
}

// census counts the machines, and those of them that were silent at a time. It may count none if too few were.
// The quiet ones are not due, but have been unheard for as long as makes most of the silent ones so.
func (t *Timers) census(at time.Duration) (silent, all int, quiet map[uint32]bool) {
	type machine struct{ heard, patience time.Duration }
	machines := map[uint32]machine{}
	for _, one := range t.pick(at, leastSilent, func(one timer) bool { return one.overdue(at) }) {
		m := machine{one.heard(), one.holder.patience()}
		if known, ok := machines[one.holder.client]; ok {
			m = machine{max(m.heard, known.heard), min(m.patience, known.patience)}
		}
		machines[one.holder.client] = m
	}
	var ofSilent []time.Duration
	for _, m := range machines {
		if at-m.heard > m.patience {
			ofSilent = append(ofSilent, m.patience)
		}
	}
	if len(ofSilent) == 0 {
		return 0, len(machines), nil
	}
	slices.Sort(ofSilent)
	usualPatience := ofSilent[len(ofSilent)/2]
	quiet = map[uint32]bool{}
	for client, m := range machines {
		if unheard := at - m.heard; unheard > usualPatience && unheard <= m.patience {
			quiet[client] = true
		}
	}
	return len(ofSilent), len(machines), quiet
}

// presence asks the replicas, unless it has just done so.
func (t *Timers) presence(ctx context.Context) Presence {
	if time.Since(t.askedAt) > rollCallRest {
		t.present = t.opts.Presence(ctx)
		t.askedAt = time.Now()
	}
	return t.present
}

// holdForOutage is for a leader that found leases due at a time. It reports whether they must be held instead.
func (t *Timers) holdForOutage(ctx context.Context, at time.Duration) (bool, error) {
	if t.opts.AutoHold == 0 {
		return false, nil
	}
	last, _ := t.Hold()
	silent, all, quiet := t.census(at)
	certain := all - len(quiet)
	if silent >= leastSilent && 2*silent <= all && 2*silent > certain {
		// The quiet ones decide. Only those count that show that they are there: in doubt, leases are held.
		all = certain + t.presence(ctx).among(quiet)
	}
	if silent >= leastSilent && 2*silent > all {
		return true, t.opts.ChangeHold(ctx, state.HoldAutomatically(last, t.opts.AutoHold, silent, all))
	}
	if away, before, unused := t.stillAway(at); away > before/absentShare {
		return true, t.opts.ChangeHold(ctx, state.HoldAutomatically(last, unused, away, before))
	}
	return false, nil
}

// stillAway follows an automatic hold that has ended early, in which machines may have passed for back only because they were not due.
// It counts those that are silent and that no new one has replaced, and all from before the hold. It also returns what would be left of that.
func (t *Timers) stillAway(at time.Duration) (away, before int, unused time.Duration) {
	t.mu.Lock()
	last := t.hold
	var timers []timer
	isAway := func(one timer) bool { return one.holder.absence() != present && one.overdue(at) }
	if unused = time.Until(last.limit); unused >= time.Second && last.Automatic() && slices.ContainsFunc(t.running.timers, isAway) {
		timers = slices.Clone(t.running.timers)
	}
	t.mu.Unlock()
	machines := [...]map[uint32]bool{present: {}, missing: {}, excused: {}}
	for _, one := range timers {
		if h := one.holder; h.client != 0 && (h.absence() == present || isAway(one)) {
			machines[h.absence()][h.client] = true
		}
	}
	maps.DeleteFunc(machines[excused], func(client uint32, _ bool) bool { return machines[missing][client] || machines[present][client] })
	before = max(int(last.Machines), int(last.Silent)+len(machines[excused]))
	return min(len(machines[missing])+len(machines[excused]), before-len(machines[present])), before, unused
}

// fleetIsBack reports whether nearly all the machines from before an automatic hold have renewed during it, or are not yet due to.
func (t *Timers) fleetIsBack(h state.Hold) bool {
	t.mu.Lock()
	now := t.clock.now() + time.Since(t.hold.began) // as if the clock had run on
	t.mu.Unlock()
	enough, neverSilent := int(h.Machines-h.Machines/absentShare), int(h.Machines-h.Silent)
	back, overdue := map[uint32]bool{}, map[uint32]bool{}
	for _, one := range t.pick(now, enough-neverSilent, func(one timer) bool { return one.holder.back }) {
		if client := one.holder.client; one.holder.back {
			back[client] = true
		} else {
			overdue[client] = overdue[client] || one.overdue(now)
		}
	}
	notDue := 0
	for client, late := range overdue {
		if !late && !back[client] {
			notDue++
		}
	}
	return len(back)+min(notDue, neverSilent) >= enough
}
