package join

// Who may have more than an accepted disk, and has been neither heard nor given up.
// A peer URL gives up the replica that has it. A name gives up one replica at most.

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/rollcall"
	"github.com/swapline/swapline/internal/state"
)

// listed returns the members and read replicas in the file, and those that only a more advanced read replica knows of.
func (s situation) listed() listing {
	all := listing{slices.Clone(s.file.members), slices.Clone(s.file.readReplicas)}
	known := map[string]bool{}
	for _, r := range all.ReadReplicas {
		known[r.Key()] = true
	}
	for _, r := range s.later.ReadReplicas {
		if !known[r.Key()] {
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

// A roll has the members that an accepted disk lists, and whether each was given up.
type roll []rolled

type rolled struct {
	Member  state.Member
	GivenUp bool `json:",omitempty"`
}

func (s situation) roll() (all roll) {
	members, shared := s.listed().Members, s.sharedNames()
	sole, alone := soleOf(members)
	if s.disk.Promoting() || alone && rollcall.Take([]state.Member{sole}, []rollcall.Answer{{Owner: s.owner(), Shows: rollcall.Heard}})[0].Settled() {
		return nil // the order has had its own roll call, and nobody joins a sole member without its knowing
	}
	for _, m := range members {
		all = append(all, rolled{m, s.named(m.PeerURLs...) || s.named(m.Name) && shared[m.Name] == nil})
	}
	return all
}

// soleOf returns the member that has started, if no other has.
func soleOf(members []state.Member) (_ state.Member, alone bool) {
	if started := slices.DeleteFunc(slices.Clone(members), func(m state.Member) bool { return m.Name == "" }); len(started) == 1 {
		return started[0], true
	}
	return state.Member{}, false
}

// missing names the members that these founders do not account for, and has the standing of each.
func (r roll) missing(founders []rollcall.Answer) map[string]rollcall.Standing {
	var members []state.Member
	for _, entry := range r {
		members = append(members, entry.Member)
	}
	missing := map[string]rollcall.Standing{}
	for i, standing := range rollcall.Take(members, founders) {
		if !standing.Settled() && !r[i].GivenUp {
			missing[cmp.Or(members[i].Name, strings.Join(members[i].PeerURLs, ","))] = standing // it may have started since
		}
	}
	return missing
}

// owner returns the replica whose disk this founder has, or has set aside for a better one.
// If the disk has no record of that, as when an earlier release accepted it, the settings must tell.
func (s situation) owner() state.Member {
	switch sole, alone := soleOf(s.file.members); {
	case rollcall.Known(s.disk.Seed.Owner), s.disk.Seed.Contents.Index == 0:
		return s.disk.Seed.Owner
	case s.disk.Converted.Own:
		return state.Member{PeerURLs: s.PeerURLs}
	case alone:
		return sole
	}
	if i := rollcall.PlaceOn(s.file.members, state.Member{Name: s.Name, PeerURLs: s.PeerURLs}); i >= 0 {
		return s.file.members[i]
	}
	return state.Member{Name: s.Name}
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
		if !isAmong(url, founders) { // see awaitedAtFounders
			readers = append(readers, state.ReadReplica{URL: url})
		}
	}
	for _, url := range slices.Sorted(maps.Keys(s.claims)) {
		if s.claims[url].Incomplete && !slices.ContainsFunc(readers, func(r state.ReadReplica) bool { return r.URL == url }) {
			readers = append(readers, state.ReadReplica{Name: url, URL: url}) // it has called, and no disk has its name
		}
	}
	return slices.DeleteFunc(readers, func(r state.ReadReplica) bool { return s.standingOf(r).Settled() })
}

// standingOf returns that of a read replica which is no founder.
// If it is listed with an ID, only that disk speaks for it.
func (s situation) standingOf(r state.ReadReplica) rollcall.Standing {
	c, claimed := s.claims[r.URL]
	if !claimed {
		return rollcall.Silent
	}
	standing := s.shownBy(c, r.URL, r)
	if standing.Settled() {
		return standing
	}
	displaced := standing == rollcall.Displaced
	for key, other := range s.claims {
		// It may share its URL, or have exchanged volumes or addresses with the replica that answers there.
		sharesURL := r.Disk != 0 && other.URL == r.URL && key != r.URL
		exchanged := displaced && slices.Contains(other.Owner.PeerURLs, r.URL)
		switch {
		case sharesURL:
			other.Owner = state.Member{} // its ID says whose disk it is
			standing = max(standing, s.shownBy(other, r.URL, r))
		case exchanged:
			standing = max(standing, s.shownBy(other, key, r))
		}
	}
	return standing
}

// shownBy returns what a claim that was made at a URL shows of a read replica.
func (s situation) shownBy(c Claim, url string, r state.ReadReplica) rollcall.Standing {
	if r.Disk != 0 && r.Disk != c.Disk && !slices.Contains(c.Formerly, r.Disk) && c.Last.Index > 0 {
		return rollcall.Displaced
	}
	answer := rollcall.Answer{Place: state.Member{PeerURLs: []string{url}}, Owner: c.Owner, Shows: rollcall.Heard}
	switch {
	case c.Incomplete && c.Last.Index <= s.disk.Seed.Contents.Index:
		answer.Shows = rollcall.Unreadable
	case c.Last.Index == 0:
		answer.Shows = rollcall.Empty
	}
	return rollcall.Of([]string{r.URL}, answer)
}

// awaitedAtFounders returns the URLs in --wait-for that founders have, who must show the disks that were there.
func (s situation) awaitedAtFounders() []string {
	return slices.DeleteFunc(slices.Clone(s.disk.Seed.WaitFor), func(url string) bool { return !isAmong(url, s.foundersURLs()) })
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
		return slices.Concat(s.disk.Converted.Fellows, s.formerURLs())
	}
	return s.disk.Converted.Fellows
}

func (s situation) formerURLs() []string {
	if urls := s.disk.Seed.Owner.PeerURLs; len(urls) > 0 {
		return urls
	}
	return s.PeerURLs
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
