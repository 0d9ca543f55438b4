//go:build crashpoints

package crashtest

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/raftlog"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

const (
	// patience bounds each wait. It finds hangs, and is no goal for speed.
	patience = 45 * time.Second

	// The log is cut back to keptEntries after every trimEvery entries.
	trimEvery   = 40
	keptEntries = 10
	// trimDelay is enough for a flush and the trim that follows it.
	trimDelay = 1500 * time.Millisecond

	installsMetric = "swapline_snapshot_installs_total"
	unsentKey      = "never committed"
)

// rig is a cluster whose disks can be broken, and the load on it.
type rig struct {
	*cluster.Cluster
	t      *testing.T
	disks  []*fault.Disk
	ledger ledger
	// victim is the node whose disk is broken. It is the first unless a test picks another.
	victim   *cluster.Node
	stopLoad func()
	// partial, unless it is nil, is a node that holds only heldKeys.
	partial *cluster.Node
	// restarts is how often await may still start the victim, if it finds it down.
	restarts int
	// heavy has the nodes that start from now on treat their files as under a heavy load on a busy disk.
	heavy bool
}

// newRig lays out a cluster and starts none of it.
func newRig(t *testing.T, size int) *rig {
	r := &rig{t: t, ledger: ledger{saved: map[string]int64{}}, stopLoad: func() {}}
	r.Cluster = clustertest.New(t, cluster.Options{
		Command: []string{binary(t), "serve"},
		Size:    size,
		Flags:   []string{fmt.Sprint("--snapshot-count=", trimEvery), fmt.Sprint("--snapshot-catchup-entries=", keptEntries)},
		Env:     []string{"GOMAXPROCS=2"}, // many clusters share the machine
		NodeEnv: func(i int) []string { return []string{r.disks[i].Env(), fmt.Sprint("PRETEND_HEAVY=", r.heavy)} },
	})
	for _, n := range r.Nodes() {
		r.addDisk(n.DataDir)
	}
	r.victim = r.Node(0)
	t.Cleanup(func() {
		r.stopLoad()
		r.checkNoPanic()
		r.checkStepsAreKnown()
	})
	return r
}

func (r *rig) addDisk(dataDir string) {
	d, err := fault.NewDisk(dataDir+".faults", dataDir)
	r.must(err)
	r.disks = append(r.disks, d)
}

// The tests mostly wait, so by default more of them run at once than there are cores.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(4*runtime.GOMAXPROCS(0), 32))); err != nil {
		panic(err)
	}
	m.Run()
}

func binary(t *testing.T) string { return clustertest.Binary(t, "-tags=crashpoints") }

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// await calls try until it succeeds.
func (r *rig) await(what string, try func(context.Context) error) {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), patience)
	defer cancel()
	err := cluster.Poll(ctx, func() error {
		if r.restarts > 0 && !r.victim.Running() {
			r.restarts--
			r.checkFile()
			r.must(r.victim.Start())
		}
		attempt, cancel := context.WithTimeout(ctx, patience/8)
		defer cancel()
		return try(attempt)
	})
	if err != nil {
		r.t.Fatalf("waiting for %s: %v", what, err)
	}
}

func (r *rig) disk() *fault.Disk { return r.disks[r.victim.Index] }

// start starts every node that is down, and the load.
func (r *rig) start() {
	r.must(r.StartAll())
	r.startLoad()
}

// serve is start, and waits until every node takes writes.
func (r *rig) serve() {
	r.start()
	for _, n := range r.Nodes() {
		r.write(n, 1, valueBytes)
	}
}

func (r *rig) startLoad() {
	r.stopLoad()
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	for _, n := range r.Nodes() {
		writers.Go(func() { r.ledger.keepWriting(ctx, n) })
	}
	r.stopLoad = func() { cancel(); writers.Wait() }
}

// write has count writes acknowledged through a node.
func (r *rig) write(n *cluster.Node, count, size int) {
	r.t.Helper()
	for range count {
		r.await("a write through "+n.Name, func(ctx context.Context) error {
			_, err := r.ledger.write(ctx, n, size)
			return err
		})
	}
}

func (r *rig) leader() (leader *cluster.Node) {
	r.t.Helper()
	r.await("a leader", func(ctx context.Context) (err error) {
		leader, err = r.Leader(ctx)
		return err
	})
	return leader
}

// other returns a node that is not n.
func (r *rig) other(n *cluster.Node) *cluster.Node { return r.Node((n.Index + 1) % len(r.disks)) }

// lag stops the victim, and moves the others' logs on until they are trimmed
// past it. The file that it then needs is over 2 MB, so it is written back in parts.
func (r *rig) lag() {
	r.victim.Kill()
	peer := r.other(r.victim)
	r.write(peer, 10, 256<<10)
	r.write(peer, 3*trimEvery, 0)
	time.Sleep(trimDelay)
}

// defragment returns the result of defragmenting the victim.
func (r *rig) defragment() error {
	ctx, cancel := context.WithTimeout(r.t.Context(), patience)
	defer cancel()
	_, err := pb.NewMaintenanceClient(r.victim.Conn()).Defragment(ctx, &pb.DefragmentRequest{})
	return err
}

// set gives the victim's disk a plan.
func (r *rig) set(plan fault.Plan) {
	r.checkStepsAreKnown()
	r.must(r.disk().Forget())
	r.must(r.disk().Set(plan))
}

// awaitFired waits until the plan has acted at a step with this prefix.
func (r *rig) awaitFired(prefix string) {
	r.t.Helper()
	r.await("a fault at "+prefix, func(context.Context) error {
		fired, err := r.disk().Fired()
		if slices.ContainsFunc(fired, func(step string) bool { return strings.HasPrefix(step, prefix) }) {
			return nil
		}
		return errors.Join(err, errors.New("the step has not been reached"))
	})
}

func (r *rig) awaitExit() {
	r.t.Helper()
	select {
	case <-r.victim.Exited():
	case <-time.After(patience):
		r.t.Fatalf("%s is still running", r.victim.Name)
	}
}

// converge stops the load, and waits until no member is a learner and all nodes
// have one state, which must hold every acknowledged write.
func (r *rig) converge() {
	r.t.Helper()
	r.write(r.victim, 3, valueBytes)
	r.stopLoad()
	r.await("equal replicas", r.compareReplicas)
	for _, n := range r.Nodes() {
		r.checkKeys(n, r.ledger.acknowledged())
	}
}

// checkKeys waits until a node's own state has reached the given writes, and checks it.
func (r *rig) checkKeys(n *cluster.Node, acknowledged map[string]int64) {
	r.t.Helper()
	newest := slices.Max(slices.Collect(maps.Values(acknowledged)))
	own := everyKey
	if n == r.partial {
		own = heldKeys
	}
	r.await("the keys of "+n.Name, func(ctx context.Context) error {
		keys, err := pb.NewKVClient(n.Conn()).Range(ctx, own)
		if err != nil {
			return err
		}
		r.must(checkState(keys, acknowledged))
		if keys.Header.Revision < newest {
			return fmt.Errorf("they end at revision %d, but %d was acknowledged", keys.Header.Revision, newest)
		}
		return nil
	})
}

func (r *rig) compareReplicas(ctx context.Context) error {
	var states []string
	for _, n := range r.Nodes() {
		if n == r.partial { // which gives no hash, but is healthy only if its own file is up to date
			if err := n.WaitHealthy(ctx); err != nil {
				return err
			}
			continue
		}
		status, err := n.Status(ctx)
		if err != nil || status.IsLearner && !n.ReadReplica {
			return errors.Join(fmt.Errorf("%s is not a running voter", n.Name), err)
		}
		hash, err := pb.NewMaintenanceClient(n.Conn()).Hash(ctx, &pb.HashRequest{})
		if err != nil {
			return err
		}
		states = append(states, fmt.Sprintf("cluster %x index %d hash %x", status.Header.ClusterId, status.RaftAppliedIndex, hash.Hash))
	}
	if len(slices.Compact(slices.Clone(states))) > 1 {
		return fmt.Errorf("they differ: %q", states)
	}
	return nil
}

// checkFile checks the storage file on which the stopped victim would start. It
// must be intact, and hold exactly the state that its own mark names.
func (r *rig) checkFile() {
	r.t.Helper()
	path, err := backend.NewestFile(r.live().State())
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	r.must(err)
	image, err := backend.OpenFile(path)
	r.must(err)
	defer func() { r.must(image.Close()) }()
	r.must(image.Verify(r.t.Context()))
	keys, err := state.Query(r.t.Context(), image, state.Credential{}, everyKey)
	r.must(err)
	r.must(checkState(keys.(*pb.RangeResponse), r.ledger.acknowledged()))
}

// appendUnsent adds writes to the stopped victim's log, as if it had proposed
// them in the term that it led and never sent them. It returns the last index.
// They leave the counter alone, so checkState fails if even one is ever applied.
func (r *rig) appendUnsent(count int, term uint64) uint64 {
	write, err := state.Request(state.Credential{}, &pb.PutRequest{Key: []byte(unsentKey)})
	r.must(err)
	log := r.openLog()
	last, err := log.LastIndex()
	for range count {
		last++
		log.Append([]*raftpb.Entry{{Index: new(last), Term: &term, Data: write}}, nil)
	}
	r.must(errors.Join(err, log.Sync(), log.Close(), r.disk().Settle()))
	return last
}

// countUnsent returns how many of those writes the stopped victim's log has.
func (r *rig) countUnsent() (count int) {
	log := r.openLog()
	first, _ := log.FirstIndex()
	last, err := log.LastIndex()
	for index := first; index <= last; index++ {
		entries, err := log.Entries(index, index+1, 1)
		if r.must(err); bytes.Contains(entries[0].GetData(), []byte(unsentKey)) {
			count++
		}
	}
	r.must(errors.Join(err, log.Close(), r.disk().Settle()))
	return count
}

func (r *rig) openLog() *raftlog.Log {
	log, err := raftlog.Open(raftlog.Options{Dir: r.live().Log(), Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
	r.must(err)
	return log
}

func (r *rig) live() datadir.Disk { return datadir.Disk(filepath.Join(r.victim.DataDir, "replica")) }

// copyDisk replaces the stopped victim's files with copies, as a restore would.
func (r *rig) copyDisk() {
	live := string(r.live())
	r.must(os.Rename(live, live+".original"))
	r.must(os.CopyFS(live, os.DirFS(live+".original")))
	r.must(os.RemoveAll(live + ".original"))
	r.must(r.disk().Settle())
}

// A disk fault may stop a replica, but with a message and not a stack trace.
func (r *rig) checkNoPanic() {
	for _, n := range r.Nodes() {
		for _, sign := range []string{"panic: ", "fatal error: "} {
			if _, trace, found := strings.Cut(n.Log(), sign); found {
				r.t.Errorf("%s: %s%.2000s", n.Name, sign, trace)
			}
		}
	}
}
