// Package proof keeps a voter whose disk may have gone back in time from costing
// the cluster a write. A reverted volume looks like any other, so a voter is
// unproven from its start until one of these holds:
//
//   - It drew its ID in this run, and so has never promised anything.
//   - Its log is level with a counter that is kept off the volume (counter.go).
//   - It has caught up with a leader that is still in its term (recovery.go).
//   - It has won an election.
//
// Raft is safe because any two majorities share a voter that remembers. With one
// disk reverted, the only voter that two majorities share may be the one that
// forgot. So wherever raft would take a majority's word about the past, a set of
// voters must do more: it must share with every majority either a proven voter, or
// two voters, of which at most one has forgotten. That is Suffices, and it is asked twice:
//
//  1. A candidate wins only if its grants suffice. One of them then
//     comes from a voter that remembers each committed entry, and each vote that
//     made another leader. The winner's log is therefore complete, and its term its own.
//  2. An unproven voter counts for a leader's commits and reads only once the voters
//     that are not past that leader's term suffice (recovery.go). It may have
//     forgotten that it helped to elect a later leader.
//
// The rule covers any number of reverted disks whose counters survive, and one without
// a counter, while any disk still has the write. It asks for no more than that takes: for every
// majority that it makes wait, there is a run with one reverted disk in which going on loses a write.
package proof

// A Voice is how a voter takes part in a decision.
type Voice uint8

// The voices.
const (
	Absent Voice = iota
	Unproven
	Proven
)

// Suffices reports whether the voters that take part remember all that any majority
// has saved, even if one unproven disk among them was reverted. That takes a
// proven majority, or else four of five, three of four, or all of a smaller cluster.
func Suffices(voters []uint64, voice func(id uint64) Voice) bool {
	present, proven := count(voters, voice)
	return proven >= majority(len(voters)) || present >= needed(len(voters))
}

// SufficesAcrossAChange is Suffices, also for what was saved after one voter had joined
// or left. Those majorities can take in one less of an even number of voters.
func SufficesAcrossAChange(voters []uint64, voice func(id uint64) Voice) bool {
	present, proven := count(voters, voice)
	return proven >= majority(len(voters)) || present >= needed(len(voters))+1-len(voters)%2
}

// needed returns how many of so many voters suffice whatever their disks: enough to
// share two with every majority. A sole voter has nobody to wait for.
func needed(voters int) int {
	if voters <= 1 {
		return 1
	}
	return voters - majority(voters) + 2
}

func majority(voters int) int { return voters/2 + 1 }

func count(voters []uint64, voice func(id uint64) Voice) (present, proven int) {
	for _, id := range voters {
		switch voice(id) {
		case Proven:
			present, proven = present+1, proven+1
		case Unproven:
			present++
		case Absent:
		}
	}
	return present, proven
}
