package datadir

// A disk is usually set aside because a part of it is damaged or missing. The rest may still hold the last copy of
// a write. So each part is read by itself, and one that cannot be read never passes for an empty one.

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/raftlog"
)

// Provenance is what the log needs of the storage file in order to be compared with other histories.
// The identity has a copy, in case the file is damaged.
type Provenance struct {
	Store   state.StoreID `json:",omitempty"`
	Lineage state.Lineage
	// Epoch is the one in which the log begins. Its first entry, which has its ID, may have been trimmed.
	Epoch epoch.Epoch
}

// An Account is all that can be read of a closed disk's place in its cluster.
type Account struct {
	// Identity is zero if it is missing or damaged.
	Identity Identity
	// Cluster is the identity's, or without an identity the storage file's, which is FileCluster.
	Cluster, FileCluster uint64
	// Histories has that of the storage file with the log that follows it,
	// and those of the log's first and last runs if damage has parted them from those.
	Histories []epoch.History
	// These are the storage file's, or as much as the identity knows of it.
	Members  []state.Member
	Choice   state.Choice
	Revision int64
	Store    state.StoreID
	Lineage  state.Lineage
	// Unknown says why the disk may hold something that this account does not show.
	Unknown error
}

var errNoEpoch = errors.New("nothing shows which history the end of the log is of")

// Account reads the disk. It fails only if the system has refused a read, which may yet succeed.
func (d Disk) Account() (a Account, err error) {
	a.Identity, err = d.Identity()
	hasIdentity := err == nil
	if refused(err) {
		return Account{}, err
	}
	a.Unknown = unlessMissing(err)

	var history epoch.History
	fileErr := d.readFile(func(image *backend.Image) (err error) {
		history, err = a.takeFile(image)
		return err
	})
	if refused(fileErr) {
		return Account{}, fileErr
	}
	a.Cluster = a.Identity.Cluster
	if !hasIdentity {
		a.Cluster = a.FileCluster
	}
	runs, err := raftlog.Runs(d.Log())
	if err == nil {
		err = a.takeLog(d, history, runs)
	}
	if refused(err) {
		return Account{}, err
	}
	if slices.ContainsFunc(runs, hasEntries) { // the log then stands in for the file, whose last entries it has
		fileErr = nil
	}
	a.Unknown = errors.Join(a.Unknown, unlessMissing(fileErr), err)
	a.recallFile()
	return a, nil
}

// takeFile returns the file's history. It takes nothing from a file that fails.
func (a *Account) takeFile(image *backend.Image) (epoch.History, error) {
	cluster, clusterErr := state.ClusterID(image)
	history, historyErr := state.Epochs(image)
	members, membersErr := state.Members(image)
	choice, choiceErr := state.LastChoice(image)
	store, storeErr := state.StoreOf(image)
	lineage, lineageErr := state.LineageOf(image)
	if err := errors.Join(clusterErr, historyErr, membersErr, choiceErr, storeErr, lineageErr); err != nil {
		return epoch.History{}, err
	}
	a.FileCluster = cluster
	if !a.Identity.OtherThan(cluster) {
		a.Members, a.Choice, a.Revision, a.Store, a.Lineage = members, choice, image.Mark().Revision, store, lineage
	}
	return history, nil
}

func hasEntries(run raftlog.Run) bool { return run.Last > run.After.Index }

// takeLog sets the histories, from that of the file and the first and last runs of the log.
// Whatever has gone on from the last run has gone on from those between.
func (a *Account) takeLog(d Disk, history epoch.History, runs []raftlog.Run) (err error) {
	first, last := runs[0], runs[len(runs)-1]
	if history.Last == 0 || a.Identity.OtherThan(a.FileCluster) {
		history = epoch.History{}
	} else {
		if history, err = d.withLog(a.Identity, a.FileCluster, history, last); err != nil {
			return err
		}
		a.Histories = append(a.Histories, history)
	}
	for _, run := range []raftlog.Run{first, last} {
		covered := run.Last <= history.Last && run.Committed <= history.Committed
		if covered || history.Last == 0 && run.Begins && !hasEntries(run) {
			continue
		}
		var own epoch.History
		own, err = d.historyOf(run, history.Newest(), a.Identity.provenance().Epoch)
		if refused(err) {
			return err
		} else if err == nil {
			history, a.Histories = own, append(a.Histories, own)
		}
	}
	return err
}

// historyOf returns that of a run of the log by itself, which may begin in one of the known epochs.
// It has no digests, since those are summed from the file's.
func (d Disk) historyOf(run raftlog.Run, known ...epoch.Epoch) (epoch.History, error) {
	head := slices.IndexFunc(known, func(e epoch.Epoch) bool {
		return e.First != 0 && e.First <= run.After.Index && e.Term == run.After.Term
	})
	start := epoch.History{Epochs: []epoch.Epoch{{First: run.After.Index, Term: run.After.Term}}, Last: run.After.Index}
	if head >= 0 {
		start.Epochs[0] = known[head]
	}
	h, err := d.salvage(start)
	if err != nil {
		return epoch.History{}, err
	}
	if head < 0 { // with no ID it would pass for another leader's
		h.Epochs = h.Epochs[1:]
	}
	h.Committed = min(run.Committed, h.Last)
	if h.At(h.Committed).First == 0 {
		return epoch.History{}, errNoEpoch
	}
	return h.Undigested(), nil
}

// recallFile fills in what the storage file has not said.
func (a *Account) recallFile() {
	if len(a.Identity.Members) > 0 {
		a.Members = a.Identity.Members
	}
	if copied := a.Identity.provenance(); a.Lineage.Name.Cluster == 0 {
		a.Store, a.Lineage = cmp.Or(a.Store, copied.Store), copied.Lineage
	}
}

// Last returns the last index that the disk is known to have.
func (a Account) Last() (last uint64) {
	for _, h := range a.Histories {
		last = max(last, h.Last)
	}
	return last
}

// mayHaveData is false only for a disk that is known to have no entry.
func (a Account) mayHaveData() bool { return a.Last() > 0 || a.FileCluster != 0 || a.Unknown != nil }

// provenance is zero if the copy is from before the disk was given to another cluster.
func (id Identity) provenance() Provenance {
	if id.Provenance.Lineage.Name.Cluster != id.Cluster {
		return Provenance{}
	}
	return id.Provenance
}

// identityIfIntact returns the zero Identity for one that is missing or damaged.
func (d Disk) identityIfIntact() (Identity, error) {
	id, err := d.Identity()
	if err != nil && !refused(err) {
		return Identity{}, nil
	}
	return id, err
}

// refused reports whether the system has failed a read. Such an error says nothing about what is on the disk.
func refused(err error) bool {
	_, bySystem := errors.AsType[syscall.Errno](err)
	return bySystem && !errors.Is(err, fs.ErrNotExist)
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
