package state

// A restore, `swapline accept` and a forced promotion each give a store a new cluster. A replica of another of the
// store's clusters cannot tell whether it was replaced, or whether the voters were rolled back to an earlier cluster.
// So each cluster lists those that an operator has had it replace. Package lab/forkmodel checks this rule.

import (
	"encoding/json"
	"slices"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

var lineageKey = []byte("lineage")

// A Lineage says which clusters one has replaced.
type Lineage struct {
	// Name is what another cluster must list to replace this one. It changes when an operator chooses this cluster
	// over another, since a cluster that listed the old name knew nothing of the writes that follow.
	Name     epoch.Name
	Replaces []epoch.Name `json:",omitempty"`
	// Recorded is false for a cluster that was founded before version 6.
	// Replaces then has only those that its file still shows it to come from.
	Recorded bool `json:",omitempty"`
}

// A Succession says what a replica does about another cluster of its store, which has its voters' places.
type Succession int

const (
	// Undecided means that neither gives way or stops: an older release may have kept no record of the replacement.
	Undecided Succession = iota
	// Replaced means that an operator has given up the replica's cluster for the other.
	Replaced
	// Rivals means that the other cluster must stop, as it may lack writes that nobody has given up.
	Rivals
)

// Towards judges another cluster of the same store.
func (own Lineage) Towards(other Lineage) Succession {
	cameFromOther := slices.Contains(own.Replaces, epoch.Name{Cluster: other.Name.Cluster})
	switch {
	case other.Name.Cluster == own.Name.Cluster:
		return Undecided // two histories of one cluster are package fork's
	case slices.Contains(other.Replaces, own.Name):
		return Replaced
	case own.Recorded, cameFromOther: // every cluster that is made from a recorded one lists it
		return Rivals
	}
	return Undecided
}

// Names returns what a cluster must list to replace this one and all that this one has replaced.
func (own Lineage) Names() []epoch.Name {
	if own.Name.Cluster == 0 {
		return nil
	}
	return append(slices.Clone(own.Replaces), own.Name)
}

func (own *Lineage) add(names ...epoch.Name) {
	for _, name := range names {
		if name != own.Name && !slices.Contains(own.Replaces, name) {
			own.Replaces = append(own.Replaces, name)
		}
	}
}

// LineageOf returns that of a file's cluster. It is zero for a file that has none.
func LineageOf(r backend.Reader) (Lineage, error) {
	stored, err := r.Get(schema.MetaBucket, lineageKey)
	if err != nil {
		return Lineage{}, err
	}
	if stored == nil {
		return unrecordedLineage(r)
	}
	var lineage Lineage
	if json.Unmarshal(stored, &lineage) != nil {
		return Lineage{}, schema.Damaged("malformed lineage")
	}
	return lineage, nil
}

// unrecordedLineage reads what older releases have left: the forced promotions, and the epochs that foundings opened.
// Such an epoch has its cluster's ID, and is the first or shares its term with the one before.
func unrecordedLineage(r backend.Reader) (Lineage, error) {
	cluster, err := ClusterID(r)
	if err != nil || cluster == 0 {
		return Lineage{}, err
	}
	lineage := Lineage{Name: epoch.Name{Cluster: cluster}}
	history, err := Epochs(r)
	if err != nil {
		return Lineage{}, err
	}
	for i, e := range history.Epochs {
		if e.ID != 0 && (i == 0 || e.Term == history.Epochs[i-1].Term) {
			lineage.add(epoch.Name{Cluster: e.ID})
		}
	}
	regions, err := RegionsOf(r)
	for _, takeover := range regions.Takeovers {
		lineage.add(epoch.Name{Cluster: takeover.Cluster})
	}
	return lineage, err
}

// FoundLineage lists the file's cluster, all that it has replaced, and those that the founders have heard of.
// It comes before [Found], and may be repeated after a crash.
func FoundLineage(b *backend.Batch, cluster uint64, version compat.Version, heard []epoch.Name) error {
	if version < compat.Sixth {
		return nil
	}
	data, err := LineageOf(b)
	if err != nil {
		return err
	}
	founded := Lineage{Name: epoch.Name{Cluster: cluster}, Recorded: true}
	founded.add(data.Names()...)
	founded.add(heard...)
	b.Put(schema.MetaBucket, lineageKey, encodeJSON(founded))
	return nil
}

// replaceRivals lists the other clusters that a choice gives up, if there are any, and names this one after the choice.
func (u *update) replaceRivals(choice Choice) error {
	before, err := LineageOf(u.r)
	if err != nil {
		return err
	}
	rivals := slices.DeleteFunc(slices.Clone(choice.GivenUp), func(name epoch.Name) bool {
		return name.Cluster == before.Name.Cluster
	})
	if len(rivals) == 0 {
		return nil
	}
	after := Lineage{Name: epoch.Name{Cluster: before.Name.Cluster, ID: choice.ID}, Recorded: true}
	after.add(before.Names()...)
	after.add(rivals...)
	u.batch.Put(schema.MetaBucket, lineageKey, encodeJSON(after))
	return nil
}
