package datadir

import (
	"errors"
	"io/fs"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/raftlog"
)

// Extend returns a history after its log has taken consecutive entries, in place of any from the same index on.
// Its digests end before them: see [Digest].
func Extend(h epoch.History, entries []*raftpb.Entry) epoch.History {
	if len(entries) == 0 {
		return h
	}
	h = h.Through(entries[0].GetIndex() - 1)
	term := h.Newest().Term
	for _, e := range entries {
		if e.GetTerm() != term {
			term = e.GetTerm()
			h = h.Open(state.Command(e.GetData()).Epoch(e.GetIndex(), term))
		}
		h.Last = e.GetIndex()
	}
	return h
}

// Digest adds consecutive entries to digests, as [epoch.Digests.Add] does.
func Digest(d epoch.Digests, entries []*raftpb.Entry) epoch.Digests {
	for _, e := range entries {
		d = d.Add(e.GetIndex(), e.GetData())
	}
	return d
}

// History returns the cluster that wrote a closed disk's storage file, and the entries that the
// file and its log have between them. Both are zero if the file is blank or missing.
func (d Disk) History() (cluster uint64, h epoch.History, err error) {
	id, err := d.identityIfIntact()
	if err != nil {
		return 0, h, err
	}
	err = d.readFile(func(image *backend.Image) (err error) {
		if cluster, err = state.ClusterID(image); err == nil {
			h, err = state.Epochs(image)
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err != nil || h.Last == 0 {
		return 0, epoch.History{}, err
	}
	runs, err := raftlog.Runs(d.Log())
	if err == nil {
		h, err = d.withLog(id, cluster, h, runs[len(runs)-1])
	}
	return cluster, h, err
}

// withLog adds what the log and the identity know to the history of a storage file of this cluster.
func (d Disk) withLog(id Identity, cluster uint64, h epoch.History, last raftlog.Run) (_ epoch.History, err error) {
	if !id.OtherThan(cluster) {
		end := raftlog.Position{Index: h.Last, Term: h.Newest().Term}
		if h, err = d.salvage(h); err != nil {
			return h, err
		}
		outline, err := raftlog.Survey(d.Log(), end)
		if err != nil {
			return h, err
		}
		h.Committed = outline.Committed.Index
		h = h.Recall(asBoundaries(last.TermBoundaries)).Recall(id.Landmarks)
	}
	if epoch.Compare(h, id.Accepted) == epoch.Equal {
		h = id.Accepted
	}
	return h, nil
}

// salvage extends a history by the entries of the log that follow it with no gap.
func (d Disk) salvage(h epoch.History) (epoch.History, error) {
	for entries, err := range raftlog.Salvage(d.Log(), h.Last, h.Newest().Term) {
		if err != nil {
			return h, err
		}
		h = Extend(h, entries)
		h.Digests = Digest(h.Digests, entries)
	}
	return h, nil
}

func asBoundaries(positions []raftlog.Position) (boundaries []epoch.TermBoundary) {
	for _, p := range positions {
		boundaries = append(boundaries, epoch.TermBoundary(p))
	}
	return boundaries
}

// outlined returns the history of a disk that the third release has accepted.
func outlined(o raftlog.Outline) epoch.History {
	h := epoch.Entry(o.Committed.Index, o.Committed.Term, 0).Recall(asBoundaries(o.Landmarks))
	for _, end := range o.Ends {
		if end.Term != h.Newest().Term {
			h = h.Open(epoch.Epoch{First: h.Last + 1, Term: end.Term})
		}
		h.Last = end.Index
	}
	return h
}

// LostRevision returns the last revision of the disk that was set aside, if that may hold writes which the cluster lacks.
func (d *Dir) LostRevision() int64 {
	if id, _ := d.Doubted().Identity(); !id.Keep { // there is usually no such disk
		return 0
	}
	_, mark, _ := d.Doubted().Origin() // or it is damaged
	return mark.Revision
}
