//go:build crashpoints

package crashtest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/format2"
	"github.com/swapline/swapline/internal/storage/format2/format2test"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// A point is one pass of a step.
type point struct {
	step string
	skip int
}

// A scenario takes the victim through some steps. A new step in the server
// belongs in the points of a scenario that reaches it.
type scenario struct {
	name   string
	voters int
	points []point
	// prepare runs on a healthy disk. What it returns runs once the fault is
	// set, leads to the points, and must put up with the victim's death.
	prepare func(*rig) (trigger func())
	// resume, if set, is what an operator does after the fault.
	resume func(*rig)
	// newMember says that the victim is meant to come back under a new ID.
	newMember bool
}

// at returns the first pass of each step.
func at(steps ...string) []point { return passes(1, steps...) }

// passes returns the first n passes of each step.
func passes(n int, steps ...string) (points []point) {
	for _, step := range steps {
		for skip := range n {
			points = append(points, point{step, skip})
		}
	}
	return points
}

// The steps that vfs.WriteFile and vfs.Mkdir derive from one name.
func writeFile(s string) []string {
	return []string{s + ".create", s + ".write", s + ".sync", s + ".rename", s + ".syncdir"}
}
func mkdir(s string) []string { return []string{s, s + ".syncdir"} }

var (
	batchSteps   = []string{"log.write", "log.sync", "log.mark", "log.mark.sync"}
	segmentSteps = []string{
		"log.segment.discard", "log.segment.create", "log.segment.fill", "log.segment.header",
		"log.segment.sync", "log.segment.rename", "log.segment.syncdir",
	}
	commitSteps = []string{"flush.extent", "flush.manifest", "flush.commit", "flush.root", "flush.rootsync"}
	trimSteps   = []string{"log.trim.mark", "log.trim.sync", "log.trim.remove"}
)

func scenarios() []scenario {
	return slices.Concat(startScenarios(), servingScenarios(), swapScenarios(), partialScenarios(), restoreScenarios())
}

// A sole voter has no peer to make up for what it loses, so it is the stricter
// test wherever one voter reaches the step.
func startScenarios() []scenario {
	firstStart := func(r *rig) func() { return r.start }
	return []scenario{
		{name: "first start", voters: 1, prepare: firstStart, points: slices.Concat(
			at(mkdir("datadir.layout")...), at(writeFile("log.open.marks")...), at(segmentSteps...), at(batchSteps...),
			at("open.create", "open.rename"), passes(2, "open.syncdir", "flush.commit"), passes(2, writeFile("identity.write")...),
		)},
		{name: "founding", voters: 3, prepare: firstStart, points: slices.Concat(
			passes(3, "identity.write.rename", "identity.write.syncdir"), passes(2, "log.sync", "flush.commit"),
		)},
		{name: "recovery of an unsynced batch", voters: 1, prepare: afterDeath("log.write", false), points: at(
			"datadir.create.syncdir", "log.open.mkdir.syncdir", "open.mkdir.syncdir", "open.root", "open.sync", "open.syncdir",
			"log.open.remove", "log.open.syncdir", "log.open.rewrite", "log.open.sync",
		)},
		{name: "conversion", voters: 1, prepare: goBackToFormat2, points: slices.Concat(
			at("convert.create", "open.rename", "open.remove"), passes(2, "open.syncdir"), passes(3, commitSteps...),
		)},
		{name: "recovery of a torn batch", voters: 1, prepare: afterDeath("log.write", true), points: at("log.cut", "log.cut.sync")},
		{name: "recovery of a trim", voters: 1, prepare: dieInTrim, points: at("log.trim.mark", "log.trim.sync", "log.open.remove")},
		{name: "rejoin from a copy", voters: 3, prepare: restoreCopy, newMember: true, points: slices.Concat(
			at("rejoin.rename", "rejoin.syncdir", "rejoin.drop", "install.rename"), passes(2, "identity.write.rename", "log.sync"),
		)},
	}
}

func servingScenarios() []scenario {
	steady := func(r *rig) func() { r.serve(); return func() {} }
	return []scenario{
		{name: "sole voter", voters: 1, prepare: steady, points: slices.Concat(
			at(batchSteps...), at(segmentSteps...), at(trimSteps...), passes(2, commitSteps...),
			at("log.trim.keep"), at(writeFile("log.summary")...),
		)},
		{name: "reusing the log's files", voters: 1, prepare: reuseLog, points: slices.Concat(
			at(batchSteps...), at("log.segment.header", "log.segment.sync", "log.segment.rename", "log.segment.syncdir"),
		)},
		{name: "leader", voters: 3, points: at("log.write", "log.sync", "flush.commit"), prepare: func(r *rig) func() {
			r.serve()
			r.victim = r.leader()
			return func() {}
		}},
		{name: "catching up", voters: 3, prepare: missLargeWrites, points: passes(2, "log.writeback")},
		{name: "shutdown", voters: 1, points: at("log.close"), prepare: func(r *rig) func() {
			r.serve()
			return func() { _ = r.victim.Terminate(r.t.Context()) }
		}},
	}
}

func swapScenarios() []scenario {
	return []scenario{
		{name: "install", voters: 3, prepare: fallBehind, points: slices.Concat(
			at("stage.create", "stage.write", "stage.writeback", "stage.extend", "stage.sync"),
			at("install.rename", "install.syncdir", "retire.remove", "log.trim.remove"), passes(2, batchSteps...),
		)},
		{name: "install over a divergent log", voters: 3, prepare: diverge, points: slices.Concat(
			at("install.rename", "install.syncdir"), passes(2, "log.write", "log.sync"),
		)},
		{name: "install ahead of a slow applier", voters: 3, prepare: applySlowly, points: at(
			"stage.sync", "install.rename", "install.syncdir", "retire.remove",
		)},
		{name: "install on a read replica", voters: 1, prepare: followAndFallBehind, points: slices.Concat(
			at("stage.sync", "install.rename", "install.syncdir"), passes(2, "log.write", "log.sync"),
		)},
		{name: "recovery of an install", voters: 3, prepare: dieInInstall, points: at("open.syncdir", "open.remove", "log.write", "log.sync")},
		{name: "defragmentation", voters: 1, prepare: defragment(0), points: slices.Concat(
			passes(2, "clean.extent"), at("clean.sync", "clean.truncate", "clean.punch"), passes(4, "flush.root"),
		)},
		{name: "defragmentation beside a backup", voters: 1, prepare: defragmentBesideBackup, points: at(
			"erase.create", "erase.syncdir", "erase.remove",
		)},
		{name: "retiring a large file", voters: 3, prepare: retireLargeFile, points: at("retire.truncate")},
	}
}

// dieAfter runs trigger, and waits until the victim has died just after a step.
func (r *rig) dieAfter(step string, trigger func()) {
	r.set(fault.Plan{Rules: []fault.Rule{{Step: step, Action: fault.Die, After: true}}})
	trigger()
	r.awaitFired(step)
	r.awaitExit()
}

// afterDeath prepares the restart that follows a death just after a step.
func afterDeath(step string, torn bool) func(*rig) func() {
	return func(r *rig) func() {
		r.serve()
		r.stopLoad() // so that the batch is a write, which spans many sectors
		r.dieAfter(step, func() { _, _ = r.ledger.write(r.t.Context(), r.victim, valueBytes) })
		if torn {
			r.must(r.disk().TornPowerCut(1))
		}
		return r.start
	}
}

// reuseLog waits until batches go to a file that has held others.
func reuseLog(r *rig) func() {
	r.serve()
	for _, step := range []string{"log.trim.keep", "log.segment.rename", "log.summary.rename"} {
		r.set(fault.Plan{})
		r.await(step, func(context.Context) error {
			passed, err := r.disk().Passed()
			if !slices.Contains(passed, step) {
				return errors.Join(err, errors.New("it has not been reached"))
			}
			return nil
		})
	}
	return func() {}
}

// dieInTrim leaves segments that only an unsynced mark disowns.
func dieInTrim(r *rig) func() {
	r.dieAfter("log.trim.mark", r.start)
	return r.start
}

// goBackToFormat2 leaves the storage file as the first release would have.
func goBackToFormat2(r *rig) func() {
	r.serve()
	r.write(r.victim, trimEvery, valueBytes)
	r.must(r.victim.Terminate(r.t.Context()))
	path, err := backend.NewestFile(r.live().State())
	r.must(err)
	image, err := backend.OpenFile(path)
	r.must(err)
	mark, old := image.Mark(), filepath.Join(r.t.TempDir(), "old.db")
	r.must(format2test.Write(old, format2.Header{Index: mark.Index, Term: mark.Term, Revision: mark.Revision, Floor: mark.Floor},
		func(bucket int, visit func(key, value []byte) bool) error {
			return image.Scan(backend.Bucket(bucket), nil, nil, visit)
		}))
	contents, err := os.ReadFile(old)
	r.must(errors.Join(err, image.Close(), os.WriteFile(path, contents, 0o600), r.disk().Settle()))
	return r.start
}

func restoreCopy(r *rig) func() {
	r.serve()
	r.victim.Kill()
	r.copyDisk()
	return r.start
}

func fallBehind(r *rig) func() {
	r.serve()
	r.lag()
	return r.start
}

// missLargeWrites has a follower get more of the log at once than raft keeps in flight, and too little to need a file.
func missLargeWrites(r *rig) func() {
	r.serve()
	leader := r.leader()
	r.victim = r.other(leader)
	r.converge()
	return func() {
		// The entries may outrun the reports that tell the victim of its lag.
		r.await("a batch that gives way", func(context.Context) error {
			passed, err := r.disk().Passed()
			if err != nil || slices.Contains(passed, "log.writeback") {
				return err
			}
			r.victim.Pause()
			r.write(leader, keptEntries-2, 1400<<10)
			r.victim.Resume()
			time.Sleep(trimDelay)
			return errors.New("there was none")
		})
	}
}

// applySlowly restarts a follower, before the log has left it behind, with an applier that cannot keep up with the load.
// Its next start is an ordinary one.
func applySlowly(r *rig) func() {
	r.serve()
	r.victim = r.other(r.leader())
	r.converge()
	r.victim.Kill()
	return func() {
		r.must(r.victim.StartWith(nil, []string{"APPLY_PAUSE=500ms", "MOST_UNAPPLIED=5"}))
		r.await("its return", func(ctx context.Context) error {
			if _, err := r.ledger.write(ctx, r.victim, valueBytes); r.victim.Running() {
				return err
			}
			return nil
		})
		r.startLoad()
	}
}

// It acknowledges every entry in time, so raft never offers it a file.
//
// Promises: swap-8.
func TestASlowApplierIsOvertakenByFiles(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	applySlowly(r)()
	r.await("three files that it was not offered", func(ctx context.Context) error {
		log := r.victim.Log()
		if unasked := strings.Count(log, "swap: publish") - strings.Count(log, "behind the trimmed log"); unasked < 3 {
			return fmt.Errorf("it has taken %d", unasked)
		}
		return nil
	})
	member := r.memberOnDisk()
	r.converge()
	r.wantMember(member)
}

func followAndFallBehind(r *rig) func() {
	r.serve()
	r.addDisk(filepath.Join(filepath.Dir(r.victim.DataDir), "replica-2"))
	follower, err := r.AddReadReplica()
	r.must(err)
	r.victim = follower
	r.converge()
	return fallBehind(r)
}

// diverge leaves a former leader with entries that were never committed, and
// that reach past the file which it will be sent.
func diverge(r *rig) func() {
	r.serve()
	r.stopLoad()
	r.victim = r.leader()
	led, err := r.victim.Status(r.t.Context())
	r.must(err)
	r.KillAll()
	end := r.appendUnsent(1000, led.RaftTerm)
	r.must(r.other(r.victim).Start())
	r.must(r.other(r.other(r.victim)).Start())
	r.lag()
	status, err := r.other(r.victim).Status(r.t.Context())
	r.must(err)
	if end <= status.RaftAppliedIndex {
		r.t.Fatalf("the old log ends at %d, and so does not reach past %d", end, status.RaftAppliedIndex)
	}
	return r.start
}

// With peers about, the leader usually overwrites such a log before it can do harm. So this one starts alone.
func TestRestartAfterAnInstallDropsADivergentLog(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.dieAfter("install.rename", diverge(r))
	r.must(r.disk().Set(fault.Plan{}))
	r.stopLoad()
	r.KillAll()
	if r.countUnsent() == 0 {
		t.Fatal("the log had lost its tail before the crash")
	}
	r.must(r.victim.Start())
	r.await("the start", func(ctx context.Context) error {
		_, err := r.victim.Status(ctx)
		return err
	})
	r.must(r.victim.Terminate(t.Context()))
	if kept := r.countUnsent(); kept > 0 {
		t.Errorf("the log has kept %d entries that the installed file contradicts", kept)
	}
	r.start()
	r.converge()
}

// dieInInstall leaves two generations, and a log that belongs to the older.
func dieInInstall(r *rig) func() {
	r.dieAfter("install.rename", fallBehind(r))
	return r.start
}

func defragment(megabytes int) func(*rig) func() {
	return func(r *rig) func() {
		r.serve()
		r.write(r.victim, megabytes, 1<<20)
		r.write(r.victim, trimEvery, valueBytes)
		// Whether one of them cuts the file, or leaves a hole, depends on where the load's extents fall.
		return func() {
			for tries := 0; tries < 20 && r.defragment() == nil; tries++ {
				time.Sleep(2 * writeRest)
			}
		}
	}
}

// defragmentBesideBackup leaves something to erase, which a backup that is not read holds until it is given up.
func defragmentBesideBackup(r *rig) func() {
	r.serve()
	r.write(r.victim, 24, 1<<20)
	ctx, giveUp := context.WithCancel(r.t.Context())
	backup, err := pb.NewMaintenanceClient(r.victim.Conn()).Snapshot(ctx, &pb.SnapshotRequest{})
	r.must(err)
	_, err = backup.Recv()
	r.must(err)
	r.write(r.victim, trimEvery, valueBytes)
	return func() {
		defer giveUp()
		_ = r.defragment() // the fault may fail it
	}
}

// retireLargeFile reaches the freeing of a file in pieces. That is skipped for a
// file with a second link, so the shadow's link goes while the removal waits.
func retireLargeFile(r *rig) func() {
	r.serve()
	r.write(r.victim, 36, 1<<20)
	r.must(r.defragment()) // which flushes
	r.lag()
	trigger := r.start
	old, err := backend.NewestFile(r.live().State())
	r.must(err)
	r.set(fault.Plan{Rules: []fault.Rule{{Step: "retire.remove", Action: fault.Stall}}})
	trigger()
	r.awaitFired("retire.remove")
	r.must(r.disk().Unlink(filepath.Base(old)))
	return func() {}
}
