package join

// Read replicas on different machines share a peer URL if they are left with the default, and may share a name too.
// So their disks are told apart by ID. Only one of them can be asked, and the others have to call.

import "fmt"

// hearCall takes a claim that was made unasked.
func (c *claims) hearCall(url string, claim Claim) { c.note(url, claim, false) }

// hear takes the answer of the replica that can be reached at a URL.
func (c *claims) hear(url string, claim Claim) { c.note(url, claim, true) }

// note files a claim under its URL. If that is taken by another disk, the one that can be reached there gets it.
func (c *claims) note(url string, claim Claim, asked bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heard == nil {
		c.heard = map[string]Claim{}
	}
	earlier, taken := c.heard[url]
	switch {
	case !taken || earlier.sameDisk(claim):
		c.heard[url] = claim
	case asked:
		delete(c.heard, claim.keyBeside(url))
		c.heard[earlier.keyBeside(url)] = earlier
		c.heard[url] = claim
	default:
		c.heard[claim.keyBeside(url)] = claim
	}
}

// sameDisk reports whether a later claim takes this one's place. Release 5 sends no ID, and copies
// of one image have the same. So a disk that seems to have gone back in its cluster counts as another.
func (c Claim) sameDisk(later Claim) bool {
	wentBack := c.Cluster == later.Cluster && 0 < later.Last.Index && later.Last.Index < c.Last.Index
	return c.Disk == later.Disk && c.Replica == later.Replica && !wentBack
}

// keyBeside is where a claim is filed if its URL is taken.
func (c Claim) keyBeside(url string) string {
	return fmt.Sprintf("%s, disk %x, index %d, at %s", c.Replica, c.Disk, c.Last.Index, url)
}
