package join

import (
	"context"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/raftlog"
)

// Roster is the membership as of one log index.
type Roster struct {
	Members []state.Member
	Index   uint64
}

// roster returns the applied membership, or the identity's if the file is from
// before this replica joined. Index is then zero.
func (s surveyor) roster() (Roster, error) {
	members, index, err := s.store.Members()
	if id := s.store.Identity(); index < id.Since {
		return Roster{Members: id.Members}, err
	}
	return Roster{members, index}, err
}

func (r Roster) voters() []state.Member {
	return slices.DeleteFunc(slices.Clone(r.Members), func(m state.Member) bool { return m.Learner })
}

// newest returns the latest membership of this cluster, of one that is known and those in the answers.
func (s surveyor) newest(known Roster, answers []answer) Roster {
	id := s.store.Identity()
	for _, a := range answers {
		if a.Cluster == id.Cluster && a.AsOf >= id.Since && a.AsOf > known.Index {
			known = Roster{a.Members, a.AsOf}
		}
	}
	return known
}

// NewestRoster asks the members for the latest membership that any of them has applied.
func (s surveyor) NewestRoster(ctx context.Context) Roster {
	known, _ := s.roster() // the store is told of a failed read
	return s.newest(known, s.survey(ctx, s.othersURLs(nil, known.Members)))
}

// only returns the member with this ID, if it is listed.
func (r Roster) only(id uint64) []state.Member {
	return slices.DeleteFunc(slices.Clone(r.Members), func(m state.Member) bool { return m.ID != id })
}

// unappliedChange returns the index of the last committed change of members, or zero if the file has it.
func (s surveyor) unappliedChange() (lastChange uint64, _ error) {
	log := s.store.Log
	for entries, err := range between(log, s.store.Applier.Applied(), log.HardState().GetCommit()) {
		if err != nil {
			return 0, err
		}
		for _, e := range entries {
			if e.GetType() == raftpb.EntryConfChange {
				lastChange = e.GetIndex()
			}
		}
	}
	return lastChange, nil
}

// runBytes is how much of a log is read at a time.
const runBytes = 4 << 20

// between yields a log's entries after one index, up to another.
func between(log *raftlog.Log, after, last uint64) iter.Seq2[[]*raftpb.Entry, error] {
	return func(yield func([]*raftpb.Entry, error) bool) {
		for after < last {
			entries, err := log.Entries(after+1, last+1, runBytes)
			if !yield(entries, err) || err != nil {
				return
			}
			after += uint64(len(entries))
		}
	}
}
