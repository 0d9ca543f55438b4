// Package proof keeps voters whose disks have gone back in time from costing the cluster a write.
//
// Raft is safe because any two majorities share a voter that remembers what it promised. A volume that was
// rolled back to a snapshot has forgotten, and looks like any other. So a voter is unproven from its start until
// one of these holds:
//
//   - It drew its ID in this run, and so has never promised anything.
//   - Its log is level with a counter that the machine has kept since it booted (counter.go).
//   - It has caught up with a leader that is still in its term (recovery.go).
//   - It has won an election.
//
// The rule is "prove, or wait for everyone". Where raft would take a majority's word about the past, it takes a
// majority of proven voters, or all voters. That is [Suffices], and it is asked twice:
//
//  1. A candidate wins only if its grants suffice. Its log then has every committed entry that any voter has.
//  2. An unproven voter counts for a leader's commits and reads only once the voters that are not past that
//     leader's term suffice. It may have forgotten that it helped to elect a later leader.
//
// So any number of disks may be rolled back, as long as one voter keeps each write. No smaller set would do: a voter
// that is left out may be the only one that remembers. A voter with an empty disk is left out too, since its
// volume may only be unmounted.
package proof

// A Voice is how a voter takes part in a decision.
type Voice uint8

// The voices.
const (
	Absent Voice = iota
	Unproven
	Proven
)

// Suffices reports whether the voters that take part remember all that any voter does.
// That takes a proven majority, or all of them.
func Suffices(voters []uint64, voice func(id uint64) Voice) bool {
	present, _ := count(voters, voice)
	return ProvenMajority(voters, voice) || len(voters) > 0 && present == len(voters)
}

// ProvenMajority reports whether most voters take part and are proven. Unlike all voters, they
// also answer for what was saved after one more voter had joined.
func ProvenMajority(voters []uint64, voice func(id uint64) Voice) bool {
	_, proven := count(voters, voice)
	return proven > len(voters)/2
}

func count(voters []uint64, voice func(id uint64) Voice) (present, proven int) {
	for _, id := range voters {
		if voice(id) != Absent {
			present++
		}
		if voice(id) == Proven {
			proven++
		}
	}
	return present, proven
}
