//go:build crashpoints

package crashtest

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// The scenarios restore with --keep-revision, for their ledger's sake. By
// default the founding raises the revision, and all must raise it alike, once.
func TestPowerCutWhileTheRevisionIsRaised(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"identity.write.rename", "identity.write.syncdir", "flush.commit", "log.sync"} {
		for _, after := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/after=%t", step, after), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, 3)
				r.serve()
				r.saveBackup("new")
				r.wipeAll()
				for _, n := range r.Nodes() {
					r.must(r.command(n, "snapshot", "restore", r.backupPath("new")))
				}
				r.set(fault.Plan{Rules: []fault.Rule{{Step: step, Times: 1, Action: fault.Die, After: after}}})
				r.must(r.StartAll())
				r.awaitFired(step)
				r.awaitExit()
				r.KillAll()
				r.set(fault.Plan{})
				for i, d := range r.disks {
					r.Node(i).LoseCounter()
					r.must(d.PowerCut())
				}
				r.must(r.StartAll())
				r.await("equal replicas", r.compareReplicas)
				r.await("the keys", r.checkRaisedKeys)
				r.await("equal replicas, now that one has served", r.compareReplicas) // voters that wait for a majority are equal too
			})
		}
	}
}

// checkRaisedKeys requires the state that was saved, under a higher revision.
func (r *rig) checkRaisedKeys(ctx context.Context) error {
	keys, err := pb.NewKVClient(r.victim.Conn()).Range(ctx, everyKey)
	if err != nil {
		return err
	}
	acknowledged, saved := r.ledger.acknowledged(), int64(0)
	for _, kv := range keys.Kvs {
		saved = max(saved, kv.ModRevision)
	}
	if newest := slices.Max(slices.Collect(maps.Values(acknowledged))); saved < newest || keys.Header.Revision <= saved {
		r.t.Errorf("revision %d was acknowledged, the last write is at %d, and the store is at %d", newest, saved, keys.Header.Revision)
	}
	keys.Header.Revision = saved
	r.must(checkState(keys, acknowledged))
	return nil
}
