package join

import (
	"fmt"
	"slices"
)

// stage is how far a disk has come towards taking part in raft.
type stage int32

const (
	// A disk with no cluster goes among the first four, by what each survey finds.

	// listening waits for a surviving member to call, before it would found a cluster.
	listening stage = iota
	// invited has been called by a member that it cannot reach.
	invited
	// applying asks the leader of a cluster for a place.
	applying
	// negotiating waits for every founder to be free to found, on the same terms.
	negotiating

	// stranded has found that no voter has a trusted disk, and stops.
	stranded
	// founding is listed in a founding that its storage file may still lack.
	founding
	// member belongs to a cluster, for as long as the disk lasts.
	member
	// vetting waits for the peers' chance to object to the disk.
	vetting
	// trusted may start raft.
	trusted
)

var stages = [...]struct {
	name string
	next []stage
}{
	listening:   {"listening", []stage{listening, invited, applying, negotiating, stranded, founding}},
	invited:     {"invited", []stage{listening, invited, applying, negotiating, stranded, founding}},
	applying:    {"applying", []stage{listening, invited, applying, negotiating, stranded, founding, member}},
	negotiating: {"negotiating", []stage{invited, applying, negotiating, stranded, founding}},
	stranded:    {"stranded", nil},
	founding:    {"founding", []stage{member}},
	member:      {"member", []stage{vetting}},
	vetting:     {"vetting", []stage{trusted}},
	trusted:     {"trusted", nil},
}

func (s stage) String() string { return stages[s].name }

func (s stage) hasCluster() bool { return s >= founding }

func (j *Joiner) current() stage { return stage(j.stage.Load()) }

// firstStage is where a disk stands at a start.
func (j *Joiner) firstStage() stage {
	switch id := j.store.Identity(); {
	case id.Cluster == 0:
		return listening
	case id.Genesis:
		return founding
	}
	return member
}

// enter is the only way in which the stage changes. The identity on disk must already agree with it.
func (j *Joiner) enter(next stage) {
	if now := j.current(); !slices.Contains(stages[now].next, next) {
		panic(fmt.Sprintf("joining went from %v to %v", now, next))
	}
	if id := j.store.Identity(); next.hasCluster() != (id.Cluster != 0) || id.Genesis && next != founding {
		panic(fmt.Sprintf("joining is at %v with the identity %+v", next, *id))
	}
	j.stage.Store(int32(next))
}
