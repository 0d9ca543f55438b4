package follow

import "slices"

// maxFormerURLs covers two addresses for each voter.
const maxFormerURLs = 2 * levelSample

// formerURLs are where a read replica has lately known members or upstreams to be, oldest first.
// A member whose address has been updated stays at the old one until it is restarted.
type formerURLs []string

func (f *formerURLs) note(urls ...string) {
	older := slices.DeleteFunc(*f, func(url string) bool { return slices.Contains(urls, url) })
	*f = append(older[max(0, len(older)-maxFormerURLs):], urls...)
}
