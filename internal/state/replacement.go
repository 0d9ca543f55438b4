package state

// The membership records a replacement, so that any leader can go on with it: see package replace.

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/compat"
)

// ReplacementsSince is the cluster version from which a read replica can take a voter's place.
const ReplacementsSince = compat.Sixth

// mostHolders bounds [Member.Formerly].
const mostHolders = 8

// ErrReplacementChanged refuses a step that was decided on an earlier membership. Nothing has happened.
var ErrReplacementChanged = status.Error(codes.Unavailable, "swapline: another replacement of a voter came first")

// A Holder is a replica that once had a member's place. Other replicas' settings may still name it.
type Holder struct {
	ID       uint64   `json:"id"`
	Name     string   `json:"name,omitempty"`
	PeerURLs []string `json:"peerURLs,omitempty"`
	// Until is the index at which it left. A member that joined at its URLs after that is another.
	Until uint64 `json:"until,omitempty"`
}

// A Replacement has the IDs of a member that is to leave, and of the heir that takes its place.
type Replacement struct {
	Old  uint64 `json:"old"`
	Heir uint64 `json:"heir"`
}

// ReplacementIn returns the one that is under way, or zero. There is at most one.
func ReplacementIn(members []Member) Replacement {
	for _, m := range members {
		if m.Replaces != 0 {
			return Replacement{Old: m.Replaces, Heir: m.ID}
		}
	}
	return Replacement{}
}

// withHeir adds the heir of a member, in place of any earlier one that has no vote yet.
func (r roster) withHeir(old, heir Member) (roster, error) {
	if earlier := ReplacementIn(r); earlier.Heir != 0 {
		i := r.index(earlier.Heir)
		if earlier.Old != old.ID || !r[i].Learner {
			return nil, ErrReplacementChanged
		}
		r = slices.Delete(r, i, i+1)
	}
	heir.Learner, heir.WantsVote, heir.Replaces = true, true, old.ID
	heir.Formerly = slices.DeleteFunc(slices.Clone(old.Formerly), func(h Holder) bool {
		return h.Name == heir.Name && slices.Equal(h.PeerURLs, heir.PeerURLs)
	})
	heir.Formerly = append(heir.Formerly, Holder{ID: old.ID, Name: old.Name, PeerURLs: old.PeerURLs})
	if len(heir.Formerly) > mostHolders { // the first is the likeliest to be in some replica's settings
		heir.Formerly = slices.Delete(heir.Formerly, 1, 2)
	}
	return append(r, heir), r.admit(heir)
}

// redirectHeir tells a member's heir of that member's new ID, which is zero if it has left.
func (r roster) redirectHeir(old, next uint64) {
	for i := range r {
		if heir := &r[i]; heir.Replaces == old {
			heir.Replaces = next
			heir.Spare = heir.Spare && next != 0
		}
	}
}

// dateSuccession notes when the old member of a replacement left.
func (r roster) dateSuccession(ended Replacement, index uint64) {
	if i := r.index(ended.Heir); i >= 0 && r[i].Replaces == 0 {
		holders := r[i].Formerly
		holders[len(holders)-1].Until = index
	}
}
