package join

// Read replicas on different machines share a peer URL if they are left with the default, and may share a name too.

// hearCall takes a claim that was made unasked, unless another replica has claimed more under its URL.
func (c *claims) hearCall(url string, claim Claim) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heard == nil {
		c.heard = map[string]Claim{}
	}
	if !c.heard[url].outranks(claim) {
		c.heard[url] = claim
	}
}

// outranks reports whether a later claim has less, and is not from the same replica with a new disk.
func (c Claim) outranks(later Claim) bool {
	return c.Last != later.Last && c.compare(later) > 0 && (c.Replica != later.Replica || later.Last.Index > 0 && c.Cluster == later.Cluster)
}
