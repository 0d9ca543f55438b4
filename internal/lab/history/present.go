package history

import "go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

// tracePresent works out the highest revision that each replica had shown, over time.
func (c *checker) tracePresent() {
	rises := map[int]*highWater{}
	for _, r := range c.Records {
		if r.Outcome != OK || c.StaleReplicas && !r.ownRead() {
			continue
		}
		if rises[r.Node] == nil {
			rises[r.Node] = new(highWater)
		}
		rises[r.Node].add(r.Return, r.Revision)
		if w := r.Watch; w != nil && len(w.Events) > 0 {
			rises[r.Node].add(r.Return, w.Events[len(w.Events)-1].Mod)
		}
	}
	c.shown = map[int]highWater{}
	for node, shown := range rises {
		shown.seal()
		c.shown[node] = *shown
	}
}

// ownRead reports whether even a replica that keeps no present has answered from its own file.
// A comparison that is allowed to be stale may still be linearizable, and so come from a peer's state.
func (r *Record) ownRead() bool { return r.Txn != nil && r.Txn.Serializable && !r.Txn.OnlyCompares() }

// checkNeverBack requires serializable reads, and watches from now, to start from
// at least what their replica had shown to any client before they were sent.
func (c *checker) checkNeverBack() {
	for _, r := range c.Records {
		read := r.Txn != nil && r.Txn.Serializable
		fromNow := r.Watch != nil && r.Watch.Created != nil && r.Watch.Created.Start == 0 && !c.StaleReplicas
		if !read && !fromNow {
			continue
		}
		shown := c.shown[r.Node].before(r.Call)
		if r.Outcome == OK && r.Revision < shown {
			c.fail(NeverBack, r, "it had already shown revision %d", shown)
		}
		if r.Error != rpctypes.ErrFutureRev.Error() || c.StaleReplicas {
			continue
		}
		// No client retries this error, so it must be true of the cluster and not only of the replica.
		if op, isRead := r.Txn.read(); isRead && op.Revision <= c.seen.before(r.Call) {
			c.fail(NeverBack, r, "that revision had been seen before the request was sent")
		}
	}
}
