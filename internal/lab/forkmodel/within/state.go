package within

import "math/bits"

const (
	maxEntries  = 10
	maxReplicas = 5
)

// An entryID is a position in the tree that holds every entry ever made. A log is the path from the root to one
// entry, so an entryID also stands for a log, and for the digest of that log. The root is committed everywhere.
type entryID uint8

const root entryID = 0

// An entrySet mostly holds epochs, each by its first entry.
type entrySet uint16

func (s entrySet) has(e entryID) bool { return s&(1<<e) != 0 }

func (s entrySet) with(e entryID) entrySet { return s | 1<<e }

// A group is a set of replicas.
type group uint8

func only(replica int) group { return 1 << replica }

func (g group) has(replica int) bool { return g&only(replica) != 0 }

func (g group) size() int { return bits.OnesCount8(uint8(g)) }

func (g group) hasMajorityOf(voters group) bool { return 2*(g&voters).size() > voters.size() }

func (g group) hasAll(voters group) bool { return g&voters == voters }

type entryKind uint8

const (
	leadersFirst entryKind = iota
	write
	changeOfVoters
	operatorsChoice
)

type entry struct {
	parent      entryID
	index, term uint8
	kind        entryKind
	// epoch is the entry that opened this one's epoch.
	epoch entryID
	// voters and givenUp hold as of this entry. givenUp has the epochs that operators' choices have named.
	voters  group
	givenUp entrySet

	// No rule reads these two. committedIn is a term, or zero while the entry is not committed.
	leader      uint8
	committedIn uint8
}

type replica struct {
	last, commit entryID
	term         uint8
	leads        bool
	// proven is set while its counter shows that its disk was not rolled back.
	proven bool
	// setAside is set once it has given its disk up. It never votes under this ID again.
	setAside bool
	// acks has the replicas that have saved a leader's last entry.
	acks group
	// marks has the epochs that it knows to be in conflict.
	marks entrySet

	// No rule reads these two. dropped is the commit of a disk that gave way,
	// and met the last conflicting commit that it saw.
	dropped, met entryID
}

// A Budget says how often each step may be taken in one run.
type Budget struct {
	Elections, Writes, Changes, Choices, Restarts, Reverts uint8
}

type state struct {
	tree     [maxEntries]entry
	size     entryID
	replicas [maxReplicas]replica
	left     Budget

	// outsideFaultModel is set once no rule could have prevented a second history. It must still be noticed.
	outsideFaultModel bool
	// healed is set once the faults have ended. All replicas then meet after every step.
	healed bool
	// calm is set from a choice among all replicas until anything else is committed.
	calm bool
}

// at returns the entry of a log at an index, or its last if it is shorter.
func (s *state) at(log entryID, index uint8) entryID {
	for s.tree[log].index > index {
		log = s.tree[log].parent
	}
	return log
}

// contains is the truth. The rules have only [model.has].
func (s *state) contains(log, e entryID) bool { return s.at(log, s.tree[e].index) == e }

func (s *state) diverge(a, b entryID) bool { return !s.contains(a, b) && !s.contains(b, a) }

// firstOwn returns the first entry of a log that another lacks.
func (s *state) firstOwn(log, other entryID) entryID {
	for !s.contains(other, s.tree[log].parent) {
		log = s.tree[log].parent
	}
	return log
}

func (s *state) committed(e entryID) bool { return s.tree[e].committedIn != 0 }

func (s *state) newestCommit(log entryID) entryID {
	for !s.committed(log) {
		log = s.tree[log].parent
	}
	return log
}

func (s *state) votersOf(i int) group { return s.tree[s.replicas[i].last].voters }

// wasReplaced reports whether a replica takes itself for a voter, and another has committed that it is none.
func (s *state) wasReplaced(i, by int) bool {
	own, theirs := &s.tree[s.replicas[i].commit], &s.tree[s.replicas[by].commit]
	return !s.replicas[i].setAside && own.voters.has(i) && !theirs.voters.has(i) && s.tree[root].voters.has(i)
}

func (s *state) those(holds func(*replica) bool) (found group) {
	for i := range s.replicas {
		if holds(&s.replicas[i]) {
			found |= only(i)
		}
	}
	return found
}
