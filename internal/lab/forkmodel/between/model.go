package between

import (
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/swapline/swapline/internal/lab/forkmodel/search"
)

// A Scenario bounds a search.
type Scenario struct {
	Budget
	// OlderReleases lets the first clusters be founded with no list.
	OlderReleases bool
	// Forgetful has the epochs of such clusters show nothing of where they came from.
	Forgetful bool
}

// A model is one scenario, with at most one planted bug.
type model struct {
	scenario Scenario
	bug      Bug
	seed     maphash.Seed
	broken   string
}

// Explore tries every run of a scenario. The bug may be empty.
func Explore(scenario Scenario, bug Bug) search.Result {
	return search.Explore(&model{scenario: scenario, bug: bug, seed: maphash.MakeSeed()})
}

// Start implements [search.Model]: the store's first cluster is running, and no read replica has a file.
func (m *model) Start() state {
	start := state{count: 1, left: m.scenario.Budget}
	start.images[0] = image{recorded: !m.scenario.OlderReleases, truth: truth{past: set(0).with(0)}}
	for r := range start.readers {
		start.readers[r] = none
	}
	return start
}

// Fingerprint implements [search.Model]. It does not matter which read replica is which.
func (m *model) Fingerprint(s *state) uint64 {
	sorted := *s
	slices.Sort(sorted.readers[:])
	return maphash.Comparable(m.seed, sorted)
}

// Check implements [search.Model]. All of this model's checks are made at a meeting.
func (m *model) Check(*state) {}

// Broken implements [search.Model].
func (m *model) Broken() string { return m.broken }

func (m *model) fail(check string) {
	if m.broken == "" {
		m.broken = check
	}
}

// A step is a line of a run that is printed.
type step struct {
	text  string // a format, in which %[1]d is the image and %[2]d the other number
	image id
	other int
}

func (p step) String() string {
	return fmt.Sprintf(p.text, p.image, p.other)
}

// Steps implements [search.Model].
func (m *model) Steps(from *state, visit func(*state, step)) {
	var next state
	for r := range from.readers {
		next = *from
		m.meet(&next, r)
		visit(&next, step{"the voters, at image %[1]d, meet read replica %[2]d", from.voters, r})
	}
	if from.left.Writes > 0 && from.marks == 0 {
		next = *from
		next.write()
		visit(&next, step{"a write makes image %[1]d", next.voters, 0})
	}
	if from.left.Resumes > 0 && from.marks != 0 {
		next = *from
		m.resume(&next)
		visit(&next, step{"an operator's resume makes image %[1]d", next.voters, 0})
	}
	for old := range from.count {
		if from.left.Reverts > 0 && old != from.voters {
			next = *from
			next.revert(old)
			visit(&next, step{"the voters are reverted to image %[1]d", old, 0})
		}
		if from.left.Foundings > 0 {
			m.foundings(from, old, visit)
		}
	}
}

// foundings visits each cluster that an operator can found from an image, as a backup or as an accepted disk.
// An accept refuses in some cases where a restore goes on, so its runs are among a restore's.
func (m *model) foundings(from *state, data id, visit func(*state, step)) {
	var next state
	for heard := range 1 << readReplicas {
		next = *from
		m.found(&next, data, heard)
		visit(&next, step{"a cluster is founded from image %[1]d, and hears the read replicas %02[2]b", data, heard})
	}
	upgraded := slices.ContainsFunc(from.images[:from.count], func(i image) bool { return i.recorded })
	if !upgraded {
		next = *from
		m.foundByOlderRelease(&next, data)
		visit(&next, step{"an older release founds a cluster from image %[1]d", data, 0})
	}
}

func (m *model) meet(s *state, reader int) {
	voters := &s.images[s.voters]
	if s.readers[reader] == none {
		s.readers[reader] = s.voters
		return
	}
	file := &s.images[s.readers[reader]]
	if file.cluster == voters.cluster {
		if voters.past.has(s.readers[reader]) {
			s.readers[reader] = s.voters
		}
		return
	}
	decided := m.judge(file, voters)
	m.checkMeeting(s, file, voters, decided)
	switch decided {
	case giveWay:
		s.readers[reader] = s.voters
	case stopBoth:
		s.marks = s.marks.with(file.name)
		s.objectors = s.objectors.with(file.order)
	case keepWaiting:
	}
}

func (s *state) write() {
	s.left.Writes--
	written := s.advance(s.voters)
	written.writes = written.writes.with(s.voters)
	s.allWrites = s.allWrites.with(s.voters)
	if written.order != s.lastOrder {
		s.strayWrites = s.strayWrites.with(s.voters)
	}
}

func (s *state) revert(to id) {
	s.left.Reverts--
	s.voters = to
	s.marks, s.objectors = 0, 0
	s.reverted = true
}

func (m *model) resume(s *state) {
	s.left.Resumes--
	resumed := s.advance(s.voters)
	m.applyResume(resumed, s.marks, s.voters)
	s.noteOrder(s.objectors)
}

// found has a bit in heard for each read replica that answers the founders.
func (m *model) found(s *state, data id, heard int) {
	var (
		files     []*image
		overruled set
	)
	for r, file := range s.readers {
		if heard&(1<<r) != 0 && file != none {
			files = append(files, &s.images[file])
			overruled = overruled.with(s.images[file].order)
		}
	}
	s.left.Foundings--
	founded := s.advance(data)
	founded.replaces = m.listAtFounding(&s.images[data], files)
	founded.cluster, founded.name, founded.recorded = s.voters, s.voters, true
	s.noteOrder(overruled)
}

func (m *model) foundByOlderRelease(s *state, data id) {
	s.left.Foundings--
	founded := s.advance(data)
	founded.replaces = founded.replaces.with(founded.cluster)
	if m.scenario.Forgetful {
		founded.replaces = 0
	}
	founded.cluster, founded.name = s.voters, s.voters
	s.noteOrder(0)
}
