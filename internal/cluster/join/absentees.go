package join

// Who may have more than an accepted disk, and has been neither heard nor given up.
// A peer URL gives up the replica that has it. A name gives up one replica at most.

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
)

// listed returns the members and read replicas in the file, and those that only a more advanced read replica knows of.
func (s situation) listed() listing {
	all := listing{slices.Clone(s.file.members), slices.Clone(s.file.readReplicas)}
	known := map[string]bool{}
	for _, r := range all.ReadReplicas {
		known[r.URL] = true
	}
	for _, r := range s.later.ReadReplicas {
		if !known[r.URL] {
			all.ReadReplicas = append(all.ReadReplicas, r)
		}
	}
	for _, m := range s.later.Members {
		if !slices.ContainsFunc(all.Members, func(own state.Member) bool { return own.Name == m.Name }) {
			all.Members = append(all.Members, m)
		}
	}
	return all
}

func (s situation) foundersURLs() []string {
	return slices.Concat(s.othersURLs(s.founders()), s.PeerURLs)
}

// named reports whether the operator has passed any of these names or peer URLs to --give-up.
func (s situation) named(words ...string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return slices.Contains(s.disk.Seed.GiveUp, word) })
}

// leftOut names the members of an accepted disk's cluster that are no founders, and were not given up.
func (s situation) leftOut() (missing []string) {
	members := s.listed().Members
	started := slices.DeleteFunc(slices.Clone(members), func(m state.Member) bool { return m.Name == "" })
	if !s.disk.Seed.Accepted || s.disk.Promoting() || len(started) == 1 { // nobody joins a sole member without its knowing
		return nil
	}
	urls, shared := s.foundersURLs(), s.sharedNames()
	for _, m := range members {
		_, listed := s.founders()[m.Name]
		givenUp := s.named(m.PeerURLs...) || s.named(m.Name) && shared[m.Name] == nil
		if !listed && !peer.Overlap(m.PeerURLs, urls) && !givenUp {
			missing = append(missing, cmp.Or(m.Name, strings.Join(m.PeerURLs, ","))) // it may have started since
		}
	}
	slices.Sort(missing)
	return missing
}

// silent returns the read replicas that a disk which founds from data has yet to hear. It asks those that were
// given up too, in case one is running after all. The other region's would only slow a promotion.
func (s situation) silent() (readers []state.ReadReplica) {
	if !s.recovering() {
		return nil
	}
	founders := s.foundersURLs()
	if converted := slices.Concat(s.converted(), s.convertedElsewhere); !s.disk.Promoting() {
		// A founder at a read replica's address speaks for that one's disk only if the disk has become a founder's.
		readers = slices.DeleteFunc(s.listed().ReadReplicas, func(r state.ReadReplica) bool { return isAmong(r.URL, founders) && isAmong(r.URL, converted) })
	}
	for _, url := range s.disk.Seed.WaitFor {
		if !isAmong(url, founders) { // see awaitedFounders
			readers = append(readers, state.ReadReplica{URL: url})
		}
	}
	for _, url := range slices.Sorted(maps.Keys(s.claims)) {
		if !s.heard(url) && !slices.ContainsFunc(readers, func(r state.ReadReplica) bool { return r.URL == url }) {
			readers = append(readers, state.ReadReplica{Name: url, URL: url}) // it has called, and no disk has its name
		}
	}
	return slices.DeleteFunc(readers, func(r state.ReadReplica) bool { return s.heard(r.URL) })
}

// heard reports whether the replica at a URL has shown if it is ahead of this disk.
func (s situation) heard(url string) bool {
	c, claimed := s.claims[url]
	return claimed && (!c.Incomplete || c.Last.Index > s.disk.Seed.Contents.Index)
}

// awaitedFounders names those that are at a URL in --wait-for, and so must show the disk that was there.
func (s situation) awaitedFounders() []string {
	return slices.DeleteFunc(names(s.founders()), func(name string) bool {
		return !peer.Overlap(s.founders()[name], s.disk.Seed.WaitFor) && (name != s.Name || !peer.Overlap(s.PeerURLs, s.disk.Seed.WaitFor))
	})
}

func (s situation) moved() bool {
	renamed := !slices.ContainsFunc(s.file.members, func(m state.Member) bool { return m.Name == s.Name })
	here := func(m state.Member) bool {
		return (renamed || m.Name == s.Name) && peer.Overlap(m.PeerURLs, s.PeerURLs)
	}
	return len(s.file.members) > 0 && !s.disk.Converted.Own && !slices.ContainsFunc(s.file.members, here)
}

// givesUp reports whether the operator has given up the replica that made a claim.
func (s situation) givesUp(c Claim) bool {
	if c.Member != "" {
		return s.named(c.Member, c.URL)
	}
	return s.disk.Seed.GiveUpReadReplicas || s.named(c.URL) ||
		slices.ContainsFunc(s.listed().ReadReplicas, func(r state.ReadReplica) bool { return r.URL == c.URL && s.named(r.Name) })
}

func isAmong(url string, urls []string) bool { return peer.Overlap([]string{url}, urls) }

// converted returns the peer URLs at which this disk knows that no read replica's disk is left.
func (s situation) converted() []string {
	if s.disk.Converted.Own {
		return slices.Concat(s.disk.Converted.Fellows, s.PeerURLs)
	}
	return s.disk.Converted.Fellows
}

// awaitedUnlessNamed returns the silent read replicas that nothing but their names may give up. Those of --wait-for have no name.
func (s situation) awaitedUnlessNamed() []state.ReadReplica {
	return slices.DeleteFunc(s.silent(), func(r state.ReadReplica) bool {
		return r.Name != "" && (s.disk.Seed.GiveUpReadReplicas || s.named(r.URL))
	})
}

// sharedNames returns the names in --give-up that could mean several replicas, with the peer URLs of those.
func (s situation) sharedNames() map[string][]string {
	bearers, shared := map[string][]string{}, map[string][]string{}
	for _, r := range s.awaitedUnlessNamed() {
		bearers[r.Name] = append(bearers[r.Name], r.URL)
	}
	for _, m := range s.listed().Members {
		if len(m.PeerURLs) > 0 && !s.named(m.PeerURLs...) {
			bearers[m.Name] = append(bearers[m.Name], m.PeerURLs[0])
		}
	}
	for _, name := range s.disk.Seed.GiveUp {
		if name != "" && len(bearers[name]) > 1 {
			shared[name] = bearers[name]
		}
	}
	return shared
}

// unheard returns the read replicas that an accepted disk waits for.
func (s situation) unheard() []state.ReadReplica {
	shared := s.sharedNames()
	return slices.DeleteFunc(s.awaitedUnlessNamed(), func(r state.ReadReplica) bool {
		return r.Name != "" && s.named(r.Name) && shared[r.Name] == nil
	})
}
