package history

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// life is what a history shows of one lease.
type life struct {
	safeUntil time.Duration // the last acknowledged grant or renewal was sent a TTL before this
	renewed   *Record       // that request
	revoked   time.Duration // when a revocation was first sent
	gone      time.Duration // when a client first knew that it had ended
	alive     *Record       // the last request sent that found it alive
}

type lives map[int64]*life

func (ls lives) of(id int64) *life {
	if ls[id] == nil {
		ls[id] = &life{revoked: never, gone: never}
	}
	return ls[id]
}

func (l *life) foundAlive(r *Record) {
	if l.alive == nil || r.Call > l.alive.Call {
		l.alive = r
	}
}

func (l *life) foundGone(at time.Duration) { l.gone = min(l.gone, at) }

// checkLeases requires that no lease is seen to end before its time, or to live after its end.
func (c *checker) checkLeases() {
	leases := lives{}
	for _, r := range c.Records {
		switch {
		case r.Lease != nil:
			leases.of(r.Lease.ID).noteRequest(r)
			if r.Lease.Verb == Renew && r.Lease.TTL > 0 {
				c.Counts[Renewals]++
			}
		case r.Txn != nil && !r.Txn.Serializable:
			leases.noteKeys(r)
		}
	}
	for id, revision := range c.leaseEnds {
		leases.of(id).foundGone(c.seen.reached(revision))
	}
	c.checkHolds(leases)
	for id, l := range leases {
		if l.gone == never {
			continue
		}
		c.Counts[LeasesEnded]++
		if l.alive != nil && l.alive.Call > l.gone {
			c.fail(LeasesStayEnded, l.alive, "lease %d was known at %v to have ended", id, l.gone)
		} else if l.gone < l.safeUntil && l.gone < l.revoked {
			c.fail(LeasesLast, l.renewed, "lease %d was safe until %v, and was gone at %v", id, l.safeUntil, l.gone)
		}
	}
}

func (l *life) noteRequest(r *Record) {
	verb := r.Lease.Verb
	if verb == Revoke && r.Outcome != Refused {
		l.revoked = min(l.revoked, r.Call)
	}
	switch {
	case r.Error == rpctypes.ErrLeaseNotFound.Error(), r.Outcome == OK && r.Lease.TTL == 0:
		l.foundGone(r.Return)
	case r.Outcome == OK:
		l.foundAlive(r)
		if until := r.Call + time.Duration(r.Lease.TTL)*time.Second; verb != Inspect && until > l.safeUntil {
			l.safeUntil, l.renewed = until, r
		}
	}
}

// noteKeys takes the evidence in a linearizable key-value request.
func (ls lives) noteKeys(r *Record) {
	for i, op := range r.Txn.ran() {
		switch {
		case op.Lease != 0 && r.Outcome == OK:
			ls.of(op.Lease).foundAlive(r)
		case op.Lease != 0 && r.Error == rpctypes.ErrLeaseNotFound.Error():
			ls.of(op.Lease).foundGone(r.Return)
		}
		if op.Revision > 0 || i >= len(r.Txn.Results) {
			continue
		}
		for _, kv := range r.Txn.Results[i].KVs {
			if kv.Lease != 0 {
				ls.of(kv.Lease).foundAlive(r)
			}
		}
	}
}
