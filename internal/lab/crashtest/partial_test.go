//go:build crashpoints

package crashtest

import (
	"path/filepath"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// heldKeys is everyKey for a partial replica, which would pass that to its upstream.
var heldKeys = &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z"), KeysOnly: true, Serializable: true}

func partialScenarios() []scenario {
	return []scenario{
		{name: "first partial file", voters: 1, prepare: emptyPartial, newMember: true, points: at(
			"identity.write.rename", "stage.create", "install.rename", "install.syncdir",
		)},
		{name: "new partial file", voters: 1, prepare: outdatePartial(1), points: slices.Concat(
			at("stage.create", "install.rename", "install.syncdir", "retire.remove"), at(commitSteps...), []point{{"flush.commit", 1}, {"flush.root", 1}},
		)},
		{name: "partial file of two commits", voters: 1, prepare: outdatePartial(18), points: []point{{"flush.manifest", 1}}},
	}
}

// servePartial makes the victim a partial replica that has caught up.
func (r *rig) servePartial() {
	r.serve()
	r.addDisk(filepath.Join(filepath.Dir(r.victim.DataDir), "replica-2"))
	var prefixes []string
	for first := heldKeys.Key[0]; first < heldKeys.RangeEnd[0]; first++ {
		prefixes = append(prefixes, string(first))
	}
	partial, err := r.AddPartialReplica(prefixes...)
	r.must(err)
	r.victim, r.partial = partial, partial
	r.awaitMetric(partial, installsMetric, 1)
	r.converge()
}

func emptyPartial(r *rig) func() {
	r.servePartial()
	r.must(r.victim.Wipe())
	r.must(r.disk().Settle())
	return r.start
}

// outdatePartial compacts the changes that a stopped partial replica has missed.
func outdatePartial(megabytes int) func(*rig) func() {
	return func(r *rig) func() {
		r.servePartial()
		r.victim.Kill()
		voter := r.other(r.victim)
		r.write(voter, 2*megabytes, 512<<10)
		revision, err := r.ledger.write(r.t.Context(), voter, 0)
		r.must(err)
		_, err = pb.NewKVClient(voter.Conn()).Compact(r.t.Context(), &pb.CompactionRequest{Revision: revision})
		r.must(err)
		return r.start
	}
}
