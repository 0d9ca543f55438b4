package history

import (
	"slices"
	"strings"
	"time"
)

// causes finds, for each revision in the model, the one request that made it.
type causes struct {
	*checker
	acknowledged map[int64]*Record  // by revision
	byValue      map[string]*Record // every request with a put
	deletes      []*Record          // of unknown outcome
	used         map[*Record]int64  // the revision that each request has explained
	attached     map[int64]int      // how many keys each lease has
}

// checkWrites matches requests to revisions, one to one.
func (c *checker) checkWrites() {
	m := &causes{
		checker: c, acknowledged: map[int64]*Record{}, byValue: map[string]*Record{},
		used: map[*Record]int64{}, attached: map[int64]int{},
	}
	for _, r := range c.Records {
		if r.Txn != nil {
			m.index(r)
		}
	}
	for log := c.model.log; len(log) > 0; {
		n := through(log, log[0].Mod)
		m.explain(log[:n])
		m.countAttached(log[:n])
		log = log[n:]
	}
}

// checkFates requires the other replicas to know what became of their writes, while one alone fails.
func (c *checker) checkFates() {
	for _, f := range c.Records {
		if f.Fault == nil || f.Fault.Patience == 0 {
			continue
		}
		for _, r := range c.Records {
			during := f.Call <= r.Call && r.Return <= f.Return && r.Return-r.Call < f.Fault.Patience
			if during && r.Node != f.Node && !slices.Contains(f.Fault.Also, r.Node) && r.Outcome == Unknown && r.Txn != nil && r.Txn.mayWrite() {
				c.fail(KnownFate, r, "only node %d had failed", f.Node)
			}
		}
	}
}

// checkRoamers requires each of their writes to end with a known outcome, whatever fails meanwhile.
func (c *checker) checkRoamers() {
	for _, r := range c.Records {
		switch {
		case r.Node < FirstRoamer || r.Txn == nil || !r.Txn.mayWrite() || r.Outcome == Refused:
		case r.Outcome == OK:
			c.Counts[RoamingWrites]++
		case strings.HasPrefix(r.Error, "swapline: the write was applied, but "):
			c.Counts[RoamingRepliesLost]++
		case r.Return-r.Call > RoamerPatience-time.Second:
			c.Counts[RoamingTimeouts]++
		default:
			c.fail(RepeatedWrites, r, "its client gave up before its deadline")
		}
	}
}

func (t *Txn) mayWrite() bool {
	return slices.ContainsFunc(slices.Concat(t.Then, t.Else), func(op Op) bool { return op.Verb != Get })
}

func (m *causes) index(r *Record) {
	var puts, deletes bool
	for _, op := range slices.Concat(r.Txn.Then, r.Txn.Else) {
		if op.Verb == Put {
			m.byValue[op.Value] = r
		}
		puts, deletes = puts || op.Verb == Put, deletes || op.Verb == Delete
	}
	switch {
	case r.Outcome == OK && r.Txn.wrote():
		m.indexAcknowledged(r)
	case (r.Outcome == Unknown || r.Outcome == Resend) && (puts || deletes):
		m.Counts[UnknownWrites]++
		if r.Outcome == Resend {
			m.fail(WritesOnce, r, "etcd's clients send a write again on this error")
		}
		if !puts {
			m.deletes = append(m.deletes, r)
		}
	}
}

func (m *causes) indexAcknowledged(r *Record) {
	m.Counts[Writes]++
	if r.Revision > m.model.horizon {
		return // checkReplies reports it
	}
	got := m.model.changes(r.Revision-1, r.Revision)
	switch {
	case m.acknowledged[r.Revision] != nil:
		m.fail(NoLostWrite, r, "another write was acknowledged at the same revision")
	case len(got) == 0 || !m.makes(r, got):
		m.fail(NoLostWrite, r, "that revision holds %+v", got)
	default:
		m.acknowledged[r.Revision] = r
	}
}

// makes reports whether a request would make exactly the changes of one revision.
func (m *causes) makes(r *Record, changes []KV) bool {
	return slices.Equal(m.model.run(r.Txn, changes[0].Mod-1).changes, changes)
}

// explain finds the cause of one revision, and checks that it came in time.
func (m *causes) explain(changes []KV) {
	revision := changes[0].Mod
	cause := m.acknowledged[revision]
	if cause == nil {
		put := slices.IndexFunc(changes, func(kv KV) bool { return kv.Version > 0 })
		if put < 0 {
			m.explainDeletion(changes)
			return
		}
		if cause = m.unacknowledged(changes, changes[put].Value); cause == nil {
			return
		}
		m.Counts[UnknownApplied]++
	}
	m.used[cause] = revision
	if seen := m.seen.before(cause.Call); revision <= seen {
		m.fail(Linearizable, cause, "it took revision %d, but %d had been seen before it was sent", revision, seen)
	}
}

func (m *causes) explainDeletion(changes []KV) {
	switch {
	case m.endsLease(changes):
	case m.matchDelete(changes, map[*Record]bool{}):
		m.Counts[UnknownApplied]++
	default:
		m.fail(WritesOnce, nil, "no request or lease explains the deletion %+v", changes)
	}
}

// unacknowledged returns the request of unknown outcome that put a value, or fails.
func (m *causes) unacknowledged(changes []KV, value string) *Record {
	switch r := m.byValue[value]; {
	case r == nil:
		m.fail(WritesOnce, nil, "nobody asked for %+v", changes)
	case r.Outcome == Refused:
		m.fail(WritesOnce, r, "it was refused, but applied at revision %d", changes[0].Mod)
	case r.Outcome == OK || m.used[r] > 0:
		m.fail(WritesOnce, r, "it also applied at revision %d", changes[0].Mod)
	case !m.makes(r, changes):
		m.fail(OneState, r, "it cannot have made %+v", changes)
	default:
		return r
	}
	return nil
}

// matchDelete finds a delete of unknown outcome for a revision. A delete carries
// no mark of its sender, and several may fit, so one that was given to an earlier
// revision is taken back if that revision can do with another.
func (m *causes) matchDelete(changes []KV, tried map[*Record]bool) bool {
	sentBy := m.seen.reached(changes[0].Mod)
	for _, takeBack := range []bool{false, true} {
		for _, r := range m.deletes {
			if r.Call > sentBy || !r.Txn.Then[0].contains(changes[0].Key) || tried[r] || (m.used[r] > 0) != takeBack || !m.makes(r, changes) {
				continue
			}
			tried[r] = true
			if !takeBack || m.matchDelete(m.model.changes(m.used[r]-1, m.used[r]), tried) {
				m.used[r] = changes[0].Mod
				return true
			}
		}
	}
	return false
}

// endsLease reports whether a revision deletes all the keys of one lease and
// nothing else. checkLeases decides whether that lease was due to end.
func (m *causes) endsLease(changes []KV) bool {
	revision := changes[0].Mod
	lease := m.model.get(changes[0].Key, revision-1).Lease
	if lease == 0 || m.attached[lease] != len(changes) {
		return false
	}
	for _, kv := range changes {
		if kv.Version > 0 || m.model.get(kv.Key, revision-1).Lease != lease {
			return false
		}
	}
	m.leaseEnds[lease] = revision
	return true
}

func (m *causes) countAttached(changes []KV) {
	for _, kv := range changes {
		m.attached[m.model.get(kv.Key, kv.Mod-1).Lease]--
		m.attached[kv.Lease]++
		if ended := m.leaseEnds[kv.Lease]; ended > 0 {
			m.fail(LeasesStayEnded, nil, "%+v was attached to a lease that ended at revision %d", kv, ended)
		}
	}
}
