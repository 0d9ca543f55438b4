package join

// On an empty disk, a voter with --follow has only the inputs of a new read replica, and would follow whichever cluster
// has those addresses. So it keeps a note off its volume, beside its counter, of the cluster in which it votes.

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// A NotePlace keeps one replica's note. Losing that makes no answer wrong that would be right without it.
type NotePlace interface {
	// Read returns nil if there is none. files has its paths, for an operator.
	Read() (note []byte, files []string)
	// Write deletes it if it is given nil.
	Write(note []byte)
}

// A VoteNote says where a replica last was a member. The zero VoteNote says nothing.
type VoteNote struct {
	Cluster uint64
	Members []state.Member
	Regions state.Regions
	// Seeds were those of --follow. An operator who changes them has chosen another cluster.
	Seeds []string

	files []string
}

// ReadVoteNote returns the note that an earlier disk of this replica has left under the same --follow.
func ReadVoteNote(place NotePlace, seeds []string) (note VoteNote) {
	text, files := place.Read()
	if json.Unmarshal(text, &note) != nil || !slices.Equal(note.Seeds, seeds) {
		return VoteNote{}
	}
	note.files = files
	return note
}

// KeepVoteNote keeps a member's note up to date until ctx ends. It deletes that of a read replica which has its data.
func KeepVoteNote(ctx context.Context, place NotePlace, seeds []string, disk *store.Store) {
	var written []byte
	for running := true; running; running = wait.Beat(ctx, reminderRest) {
		id := disk.Identity()
		if id.Cluster == 0 || disk.Applier.Applied() == 0 {
			continue
		}
		if id.ReadReplica {
			place.Write(nil)
			return
		}
		// Strings and numbers cannot fail.
		text, _ := json.Marshal(VoteNote{Cluster: id.Cluster, Members: id.Members, Regions: id.Regions, Seeds: seeds})
		if !bytes.Equal(text, written) {
			place.Write(text)
			written = text
		}
	}
}

// requireVotedIn returns why an empty disk must not follow the cluster of an answer, if it must not.
func (s situation) requireVotedIn(a answer) error {
	voted := datadir.Identity{Cluster: s.Voted.Cluster, Members: s.Voted.Members, Regions: s.Voted.Regions}
	if s.former.Cluster != 0 || !wouldDesert(voted, a) { // a quarantined disk is the later word
		return nil
	}
	voters := Roster{Members: voted.Members}.voters()
	if 2*len(slices.DeleteFunc(slices.Clone(voters), a.lacksEveryHolderOf)) > len(voters) {
		return nil // a restore may be on the first voters, whose places have gone to heirs since
	}
	return notYetf("this replica was a member of cluster %x, which does not answer, and cluster %x has not taken that "+
		"one's places: to follow it, change --follow, or delete %q and restart", voted.Cluster, a.Cluster, s.Voted.files)
}

// lacksEveryHolderOf reports whether the cluster that answered has neither a member nor any whose place that has taken.
func (a answer) lacksEveryHolderOf(place state.Member) bool {
	holders := []state.Member{place}
	for _, h := range place.Formerly {
		holders = append(holders, state.Member{Name: h.Name, PeerURLs: h.PeerURLs})
	}
	return len(a.placesOf(a.Members, holders)) == 0
}
