package upkeep

import (
	"maps"
	"slices"

	"github.com/swapline/swapline/internal/cluster/raftnode"
)

// An auditResult is what the hashes for one audit add up to.
type auditResult struct {
	// decided is set if the voters have settled that hash is the right one.
	decided bool
	hash    uint64
	// differing lists those whose hash is not this replica's, and opposed the voters among them.
	differing, opposed []uint64
	// mixed is set if the hashes come from more than one build, or a voter that has given none may have another.
	mixed bool
	// favoured is set if most of the voters have hash, and not as known copies of one file. Among mixed builds that is all that can be had.
	favoured bool
	// complete is set once no hash is still to come.
	complete bool
	// awaited is set if a voter that is up has given no hash.
	awaited bool
	// silent counts the voters that have given none.
	silent int
}

// inUpgrade is the result in a cluster that is below this build's version. A silent voter may have an older build.
func (v auditResult) inUpgrade() auditResult {
	if v.silent > 0 {
		v.mixed, v.decided = true, v.decided && len(v.differing) == 0
	}
	return v
}

// A witness is one independent account of the state. A received file is as
// right or wrong as its donor's, so those of one origin that agree are one witness.
type witness struct{ origin, hash uint64 }

// prevails reports whether hash has a majority of the witnesses, whatever the silent voters hold.
func prevails(hash uint64, witnesses map[witness]bool, silent int) bool {
	count := 0
	for w := range witnesses {
		if w.hash == hash {
			count++
		}
	}
	return 2*count > len(witnesses)+silent
}

// judge counts the hashes, among which an outdated one stands for a member
// that has not given one. A hash wins with a majority of the witnesses. It also
// needs a majority of the voters, or the losers would take the quorum with them.
//
// Between two builds nothing says which is right, however many run each. So a
// disagreement among mixed builds is never decided.
func judge(own raftnode.StateHash, hashes map[uint64]raftnode.StateHash, voters []uint64) auditResult {
	v := auditResult{complete: true}
	voterCount, witnesses, silent := map[uint64]int{}, map[witness]bool{}, len(voters)
	for _, id := range slices.Sorted(maps.Keys(hashes)) {
		b, votes := hashes[id], slices.Contains(voters, id)
		if b.Index != own.Index {
			v.complete, v.awaited = false, v.awaited || votes
			continue
		}
		v.mixed = v.mixed || b.Build != own.Build
		if b.Hash != own.Hash {
			v.differing = append(v.differing, id)
		}
		if votes && b.Hash != own.Hash {
			v.opposed = append(v.opposed, id)
		}
		if votes {
			voterCount[b.Hash]++
			witnesses[witness{b.Origin, b.Hash}] = true
			silent--
		}
	}
	for hash, count := range voterCount {
		if 2*count > len(voters) {
			if v.favoured = prevails(hash, witnesses, silent); v.favoured {
				v.hash, v.decided = hash, !v.mixed || len(v.differing) == 0
			}
		}
	}
	v.complete, v.silent = v.complete && silent == 0 && len(voters) > 0, silent
	return v
}
