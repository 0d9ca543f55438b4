package join

import (
	"encoding/json"
	"errors"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// acceptedAt returns the starter of an accepted disk whose entries, all of one epoch, end at last. The tenth puts this value.
func acceptedAt(t *testing.T, last, tenth uint64) *starter {
	return acceptedWith(t, last, map[uint64]state.Command{10: storetest.Put(tenth)})
}

// acceptedWith is acceptedAt with these commands, by index, in place of puts.
func acceptedWith(t *testing.T, last uint64, commands map[uint64]state.Command) *starter {
	disk, logger := storetest.Found(t, store.Retention{}, state.Member{ID: 1}), slog.New(slog.DiscardHandler)
	for index := uint64(2); index <= last; index++ {
		entry, applied := &raftpb.Entry{Index: &index, Term: new(uint64(2)), Data: storetest.Put(index)}, make(chan struct{})
		if command, ok := commands[index]; ok {
			entry.Data = command
		}
		disk.Append([]*raftpb.Entry{entry}, &raftpb.HardState{Term: entry.Term, Commit: &index})
		disk.Applier.Enqueue([]apply.Entry{apply.FromLog(entry)}, func([]state.Member) { close(applied) })
		<-applied
	}
	storetest.Must(t, errors.Join(disk.Log.Sync(), disk.Backend.Flush(t.Context())))
	disk.Stop()
	_, err := seed.Accept(t.Context(), disk.Dir.Path(), seed.AcceptOptions{}, logger)
	storetest.Must(t, err)
	disk, err = storetest.Open(t, disk.Dir.Path(), store.Retention{})
	storetest.Must(t, err)
	network := peer.New(peer.Options{Identity: func() peer.Identity { return peer.Identity{} }, Logger: logger, Metrics: prometheus.NewRegistry()})
	t.Cleanup(network.Close)
	return New(Settings{}, disk.Store, network, logger).starter
}

func TestAcceptedDisksThatForkedWithinAnEpochAreNotRankedByLength(t *testing.T) {
	longer := acceptedAt(t, 300, 10)
	for tenth, forked := range map[uint64]bool{10: false, 0: true} {
		shorter, err := acceptedAt(t, 20, tenth).nodeStatus()
		storetest.Must(t, err)
		reply, err := longer.serveStatus(t.Context(), peer.Identity{}, shorter.History.Append(nil))
		var best NodeStatus
		storetest.Must(t, errors.Join(err, json.Unmarshal(reply, &best)))
		_, err = choose([]NodeStatus{shorter, best})
		storetest.Equal(t, "the founder is refused", err != nil, forked)

		longer.claims.heard = map[string]Claim{"reader": {History: shorter.History}}
		storetest.Equal(t, "its claim is refused", requireClaimsMet(best.undigested(), []Claim{longer.situation().claims["reader"]}) != nil, forked)
	}
}

// Promises: fork-3.
func TestAcceptedDisksThatForkedBeforeACompactionAreNotRankedByLength(t *testing.T) {
	compaction, err := state.Internal(&pb.CompactionRequest{Revision: 280})
	storetest.Must(t, err)
	longer := acceptedWith(t, 2100, map[uint64]state.Command{300: compaction}) // compacted digests go every 2,048 entries
	shorter, err := acceptedAt(t, 20, 0).nodeStatus()
	storetest.Must(t, err)
	reply, err := longer.serveStatus(t.Context(), peer.Identity{}, shorter.History.Append(nil))
	var best NodeStatus
	storetest.Must(t, errors.Join(err, json.Unmarshal(reply, &best)))
	var fault error
	if _, err := choose([]NodeStatus{shorter, best}); err == nil {
		fault = errors.New("a disk is chosen, though each has a write that the other lacks")
	}
	knownbug.Fails(t, fault)
}

func (s NodeStatus) undigested() NodeStatus {
	s.History = s.History.Undigested()
	return s
}
