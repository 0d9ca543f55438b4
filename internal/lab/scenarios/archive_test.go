//go:build faults || external

package scenarios

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/node/archive"
	"github.com/swapline/swapline/internal/node/datadir"
)

const archiveGaps, archiveLag = "swapline_archive_gaps_total", "swapline_archive_lag_seconds"

// archiving is a cluster with one read replica that keeps an archive.
type archiving struct {
	*stage
	dir    string
	reader *node
}

func startArchiving(t *testing.T, voters int, voterFlags []string, readerFlags ...string) archiving {
	return startVotersForAnArchive(t, voters, voterFlags, readerFlags...).withReader()
}

func startVotersForAnArchive(t *testing.T, voters int, voterFlags []string, readerFlags ...string) archiving {
	dir := filepath.Join(t.ArtifactDir(), "archive")
	a := archiving{dir: dir, stage: layOut(t, cluster.Options{Size: voters, NodeFlags: func(i int) []string {
		if i < voters {
			return voterFlags
		}
		return append([]string{"--archive", dir}, readerFlags...)
	}})}
	a.must(a.StartAll())
	a.whole(a.Nodes()...)
	return a
}

func (a archiving) withReader(seeds ...*node) archiving {
	var err error
	a.reader, err = a.AddReadReplica(seeds...)
	a.must(err)
	a.archived(1)
	return a
}

func (a archiving) swapline(args ...string) (string, error) {
	output, err := exec.CommandContext(a.within(patience), clustertest.Binary(a.t), args...).CombinedOutput()
	return string(output), err
}

// archived waits until a revision can be restored, and returns what else can.
func (a archiving) archived(revision int64, flags ...string) []archive.Span {
	a.t.Helper()
	var status archive.Status
	a.eventually(fmt.Sprint("the archive reaches revision ", revision), func() error {
		output, err := a.swapline(append([]string{"snapshot", "status", a.dir, "-w", "json"}, flags...)...)
		if err != nil || json.Unmarshal([]byte(output), &status) != nil || status.Spans[len(status.Spans)-1].To.Revision < revision {
			return fmt.Errorf("its status is %s", output)
		}
		return nil
	})
	return status.Spans
}

// restored starts a new store from the archive, and requires the revision and the hash that a live replica has for it.
func (a archiving) restored(revision int64, flags ...string) *stage {
	a.t.Helper()
	copied := &stage{Cluster: clustertest.New(a.t, cluster.Options{Size: 1}), t: a.t}
	n := copied.Node(0)
	copied.restore(n, a.dir, append(flags, "--keep-revision")...)
	copied.run(n)
	copied.whole(n)
	if got := copied.status(n).Header.Revision; got != revision {
		a.t.Fatalf("restoring with %q gave revision %d, want %d", flags, got, revision)
	}
	hash := func(of *node) (reply *pb.HashKVResponse) {
		a.eventually("a hash", func() (err error) {
			reply, err = pb.NewMaintenanceClient(of.Conn()).HashKV(a.within(patience), &pb.HashKVRequest{Revision: revision})
			return err
		})
		return reply
	}
	if got, want := hash(n).Hash, hash(a.reader).Hash; got != want {
		a.t.Fatalf("restoring with %q gave the hash %x, want %x", flags, got, want)
	}
	return copied
}

func (a archiving) refused(want string, flags ...string) {
	a.t.Helper()
	target := filepath.Join(a.t.TempDir(), "data")
	output, err := a.swapline(append([]string{"snapshot", "restore", a.dir, "--data-dir", target}, flags...)...)
	if err == nil || datadir.LiveIn(target).Exists() || !strings.Contains(output, want) {
		a.t.Fatalf("restoring with %q gave %v and %q, want %q and no data", flags, err, output, want)
	}
}

func until(revision int64) string { return fmt.Sprint("--until=", revision) }

// Promises: restore-10.
func TestArchiveRestoresAnyPointThroughCrashesAndAFailover(t *testing.T) {
	a := startArchiving(t, 3, nil, shortLog...)
	leader, followers := a.roles()
	a.fill(leader, "before/", 200, 100)
	good := a.put(leader, "saved", "good")
	a.archived(good)
	when := time.Now()
	a.put(leader, "saved", "a mistake")
	for range 3 { // its file gets ahead of its archive, and its own log is short
		a.fill(a.reader, "crash/", 300, 100)
		a.must(a.reader.Restart())
	}
	leader.Kill()
	a.fill(followers[0], "failover/", 200, 100)
	a.must(a.reader.Wipe())
	a.fill(followers[0], "wiped/", 200, 100)
	a.run(a.reader)
	last := a.put(followers[0], "saved", "last")
	if spans := a.archived(last); len(spans) != 1 {
		t.Fatalf("the archive has a gap, though the voters had every entry: %+v", spans)
	}

	for _, flag := range []string{until(good), "--until=" + when.Format(time.RFC3339Nano)} {
		copied := a.restored(good, flag)
		copied.expect("saved", "good", copied.Node(0))
	}
	a.restored(good+450, until(good+450))
	a.restored(last)
	a.refused(fmt.Sprint("pass --until ", last), until(last+1))
	a.refused("ends before that", "--until="+time.Now().Add(time.Hour).Format(time.RFC3339))
	a.refused("The first point that can be restored", "--until=2001-01-01T00:00:00Z")
	a.refused("neither a revision nor a time", "--until=yesterday")
	a.refused("neither a revision nor a time", "--until=")
}

// Promises: restore-10.
func TestArchiveSaysWhereASwapLeftAGap(t *testing.T) {
	a := startArchiving(t, 1, shortLog)
	before := a.put(a.Node(0), "saved", "before")
	a.archived(before)
	a.lag(a.reader)
	a.awaitMetric(a.reader, archiveLag, 3)
	a.Heal()
	a.awaitMetric(a.reader, archiveGaps, 1)
	a.awaitLog(a.reader, "the archive has a gap")
	last := a.put(a.Node(0), "saved", "after")
	if spans := a.archived(last); len(spans) != 2 || spans[0].To.Revision != before {
		t.Fatalf("the archive has %+v, want a gap after revision %d", spans, before)
	}
	if output, err := a.swapline("snapshot", "status", a.dir); err != nil || !strings.Contains(output, fmt.Sprint("after revision ", before)) {
		t.Errorf("its status gave %v and %q", err, output)
	}
	a.refused(fmt.Sprint("pass --until ", before), until(before+100))
	a.restored(before, until(before))
	a.restored(last)
	a.eventually("the lag falls", func() error {
		if lag := a.metric(a.reader, archiveLag); lag > 3 {
			return fmt.Errorf("it is %v", lag)
		}
		return nil
	})
}

func TestArchivePrunesOnlyItsOwnFiles(t *testing.T) {
	a := startArchiving(t, 1, nil, "--archive-retention=3s")
	bases, err := filepath.Glob(filepath.Join(a.dir, "*.db"))
	a.must(err)
	others := []string{
		bases[0] + ".copy", filepath.Join(a.dir, "notes.changes"), filepath.Join(a.dir, ".0000000000000001.db.partial"),
		filepath.Join(a.dir, "20010101T000000.000Z-0000000000000001-0-1-r1-0000000000000001-e1.db"), // of another archive
	}
	base, err := os.ReadFile(bases[0])
	a.must(err)
	for _, path := range others {
		a.must(os.WriteFile(path, base, 0o600))
	}
	var last int64
	a.eventually("the first base is pruned", func() error {
		last = a.put(a.Node(0), "saved", "again")
		if _, err := os.Stat(bases[0]); err == nil {
			return fmt.Errorf("%s is there", bases[0])
		}
		return nil
	})
	a.archived(last)
	a.must(a.reader.Terminate(a.within(patience)))
	if spans := a.archived(last); time.Since(spans[len(spans)-1].From.Time) < 3*time.Second {
		t.Errorf("the archive no longer reaches back over its retention: %+v", spans)
	}
	// It also prunes while it can record nothing, or a full disk would stay full.
	a.Node(0).Kill()
	a.run(a.reader)
	a.eventually("only the newest base is left, and the other archive's", func() error {
		if left, _ := filepath.Glob(filepath.Join(a.dir, "*.db")); len(left) != 2 {
			return fmt.Errorf("it has %q", left)
		}
		return nil
	})
	if slices.ContainsFunc(others, func(path string) bool { _, err := os.Stat(path); return err != nil }) {
		t.Errorf("one of %q was deleted", others)
	}
	if output, err := a.swapline("snapshot", "restore", a.dir, "--data-dir", filepath.Join(t.TempDir(), "data")); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

// This is the manual's way back from a mistake.
func TestArchiveGoesOnAfterItsClusterIsRestoredFromIt(t *testing.T) {
	a := startArchiving(t, 3, nil)
	good := a.put(a.Node(0), "saved", "good")
	a.archived(a.put(a.Node(0), "saved", "a mistake"))
	voters := a.Voters()
	for _, n := range voters {
		a.restore(n, a.dir, until(good), foundersFlag(voters...))
	}
	a.run(voters...)
	a.expect("saved", "good", a.Nodes()...)
	last := a.put(a.Node(0), "saved", "mended")
	if spans := a.archived(last); len(spans) != 2 || spans[0].Cluster == spans[1].Cluster {
		t.Errorf("the archive has %+v, want a span for each cluster", spans)
	}
	a.restored(last)
}

func TestArchiveRestoresTheLaterClusterThoughTheEarlierIsDatedInTheFuture(t *testing.T) {
	a := startArchiving(t, 1, nil)
	good := a.put(a.Node(0), "saved", "good")
	a.archived(good)
	a.must(a.reader.Terminate(a.within(patience)))
	bases, err := filepath.Glob(filepath.Join(a.dir, "*.db"))
	a.must(err)
	a.must(os.Link(bases[0], filepath.Join(a.dir, "2999"+filepath.Base(bases[0])[len("2999"):])))
	a.restore(a.Node(0), a.dir, until(good), foundersFlag(a.Node(0)))
	a.run(a.Node(0), a.reader)
	last := a.put(a.Node(0), "saved", "later")
	a.archived(last)
	a.restored(last)
}

func TestArchiveRefusesSettingsThatCannotWork(t *testing.T) {
	a := startArchiving(t, 1, nil)
	data := filepath.Join(t.TempDir(), "data")
	spare := func() string {
		url, err := a.SpareURL()
		a.must(err)
		return url
	}
	serve := []string{"serve", "--data-dir", data, "--listen-client-urls", spare(), "--listen-peer-urls", spare()}
	follow := "--follow=" + a.Node(0).PeerURL
	for want, flags := range map[string][]string{
		"is for a read replica":    {"--archive", a.dir},
		"another replica is using": {follow, "--archive", a.dir},
		"is inside --data-dir":     {follow, "--archive", filepath.Join(data, "archive")},
		"needs every key":          {follow, "--archive", a.dir, "--follow-prefix=a"},
		"give at least":            {follow, "--archive", a.dir, "--archive-retention=0"},
		"not a directory":          {follow, "--archive", a.reader.LogPath},
	} {
		if output, err := a.swapline(slices.Concat(serve, flags)...); err == nil || !strings.Contains(output, want) {
			t.Errorf("%q gave %v and %q, want %q", flags, err, output, want)
		}
	}
}

func TestArchiveRestoresToEitherSideOfALargeDeletion(t *testing.T) {
	a := startArchiving(t, 1, nil)
	n := a.Node(0)
	a.fill(n, "many/", 20_000, 1)
	good := a.put(n, "saved", "good")
	a.succeeds(pb.NewKVClient(n.Conn()).DeleteRange(a.within(patience), &pb.DeleteRangeRequest{Key: []byte("many/"), RangeEnd: []byte("many0")}))
	a.archived(a.put(n, "saved", "later"))
	a.restored(good, until(good))
	a.restored(good+1, until(good+1))
}

// The voter comes to have other entries at all of the archive's indexes, and more.
//
// Promises: restore-12.
func TestArchiveBeginsANewEraAfterARollback(t *testing.T) {
	t.Run("the next entries are in the voter's log", func(t *testing.T) {
		archiveThroughARollback(t, func(_ archiving, write func()) { write() })
	})
	t.Run("they are in the replica's own", func(t *testing.T) {
		archiveThroughARollback(t, func(a archiving, write func()) {
			a.must(os.Rename(a.dir, a.dir+".away"))
			a.run(a.reader)
			a.archived(1)
			write()
			a.expect("saved", "after the rollback", a.reader)
			time.Sleep(2 * time.Second) // for its log to be synced, or the start resets that
			a.must(errors.Join(a.reader.Terminate(a.within(patience)), os.RemoveAll(a.dir), os.Rename(a.dir+".away", a.dir)))
		})
	})
}

func archiveThroughARollback(t *testing.T, diverge func(a archiving, write func())) {
	a := startArchiving(t, 1, nil)
	voter := a.Node(0)
	disk := a.picture(voter)
	a.fill(voter, "lost/", 20, 1)
	lost := a.put(voter, "saved", "before the rollback")
	a.archived(lost)
	a.must(a.reader.Wipe()) // so that only the archive knows of that history
	voter.Kill()
	a.must(disk.RollBack())
	a.run(voter)
	diverge(a, func() {
		a.fill(voter, "new/", 60, 1)
		a.put(voter, "saved", "after the rollback")
	})
	a.run(a.reader)
	last := a.put(voter, "saved", "last")
	if spans := a.archived(last); len(spans) != 2 || spans[0].Era == spans[1].Era || spans[0].To.Revision != lost {
		t.Fatalf("the archive has %+v, want a new era after revision %d", spans, lost)
	}
	a.restored(last)
	a.restore(voter, a.dir, until(lost), foundersFlag(voter))
	a.run(voter)
	a.expect("saved", "before the rollback", voter)
}

func TestArchivePausesInADisputeAndThenTakesANewBase(t *testing.T) {
	a := startVotersForAnArchive(t, 2, nil)
	right, wrong := a.Node(0), a.Node(1)
	a = a.withReader(right)
	a.archived(a.put(right, "key", "right"))
	a.expect("key", "right", wrong)
	count := func(pattern string) int {
		paths, err := filepath.Glob(filepath.Join(a.dir, pattern))
		a.must(err)
		return len(paths)
	}
	a.disputeAndForget(right, wrong, func() {
		a.disputed(a.reader)
		lag := a.metric(a.reader, archiveLag)
		a.awaitMetric(a.reader, archiveLag, lag+1)
		before := count("*.changes")
		a.awaitMetric(a.reader, archiveLag, lag+7) // audits go on adding entries
		if after := count("*.changes"); after > before+1 {
			t.Errorf("%d files were closed during the dispute", after-before)
		}
	})
	last := a.put(right, "saved", "after")
	a.eventually("a second base", func() error {
		if count("*.db") < 2 {
			return errors.New("there is one")
		}
		return nil
	})
	if spans := a.archived(last); len(spans) != 1 {
		t.Errorf("the pause has left a gap: %+v", spans)
	}
	a.restored(last)
}

// No read round confirms the last file, since the cluster is gone by then.
func TestACopyWithoutTheLastFileOfALostClusterIsRefused(t *testing.T) {
	a := startArchiving(t, 1, nil)
	last := a.put(a.Node(0), "saved", "last")
	a.expect("saved", "last", a.reader)
	a.awaitMetric(a.reader, currentRevision, float64(last))
	a.Node(0).Kill()
	a.archived(last)
	a.must(a.reader.Terminate(a.within(patience)))
	files, err := filepath.Glob(filepath.Join(a.dir, "*.changes"))
	a.must(errors.Join(err, os.Remove(files[len(files)-1])))
	a.refused("lacks its newest files")
}

// Promises: restore-13.
func TestFailedRestoreOfAnArchiveFoundsNothing(t *testing.T) {
	a := startArchiving(t, 1, nil)
	a.eventually("the status shows the lag", func() error {
		if output, _ := a.command(a.reader, "status"); !strings.Contains(output, "The archive at "+a.reader.Name+" lags by") {
			return errors.New(output)
		}
		return nil
	})
	a.reader.Kill()
	a.failToRestore(a.Node(0), "ends before that", a.dir, until(1000))
}
