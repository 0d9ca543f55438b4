package join

// Read replicas on different machines share a peer URL if they are left with the default, and may share a name too.

// hearCall takes a claim that was made unasked, unless another replica has claimed more under its URL.
func (c *claims) hearCall(url string, claim Claim) { c.note(url, claim, false) }

// hear takes the answer of the replica that can be reached at a URL. Another's longer claim under that URL is kept beside it.
func (c *claims) hear(url string, claim Claim) { c.note(url, claim, true) }

func (c *claims) note(url string, claim Claim, asked bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heard == nil {
		c.heard = map[string]Claim{}
	}
	if earlier := c.heard[url]; !earlier.outranks(claim) {
		c.heard[url] = claim
	} else if asked {
		c.heard[url], c.heard[earlier.Replica+" at "+url] = claim, earlier
	}
}

// outranks reports whether a later claim has less, and is not from the same replica with a new disk.
func (c Claim) outranks(later Claim) bool {
	return c.Last != later.Last && c.compare(later) > 0 && (c.Replica != later.Replica || later.Last.Index > 0 && c.Cluster == later.Cluster)
}
