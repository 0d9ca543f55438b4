//go:build crashpoints

package crashtest

import (
	"context"
	"fmt"
	"hash/crc32"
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
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// archivePoints has each file's first pass, which begins the archive, and its second, which adds to it.
func archivePoints() []point {
	return slices.Concat(at(mkdir("archive.mkdir")...), at(writeFile("archive.id")...), at("archive.remove"),
		passes(2, writeFile("archive.base")...), passes(2, writeFile("archive.changes")...), passes(2, writeFile("archive.head")...))
}

// The victim is a read replica, whose data directory and archive share a disk.
//
// Promises: restore-11.
func TestCrashPointsOfAnArchive(t *testing.T) {
	t.Parallel()
	for i, p := range archivePoints() {
		for j, b := range blows {
			if testing.Short() && j != i%len(blows) {
				continue
			}
			t.Run(fmt.Sprintf("%s@%d/%s", p.step, p.skip+1, b.name), func(t *testing.T) {
				t.Parallel()
				attackArchive(t, p, b)
			})
		}
	}
}

func attackArchive(t *testing.T, p point, b blow) {
	r := &rig{t: t}
	root := filepath.Join(t.TempDir(), "disk")
	dir := filepath.Join(root, "archive")
	r.must(os.MkdirAll(filepath.Join(root, "data"), 0o700))
	r.addDisk(root)
	disk := r.disks[0]
	ofReader := func(settings ...string) func(int) []string {
		return func(i int) []string { return settings[:i*len(settings)] }
	}
	r.Cluster = clustertest.Start(t, cluster.Options{
		Command: []string{binary(t), "serve"}, Size: 1, Env: []string{"GOMAXPROCS=2"}, NodeEnv: ofReader(disk.Env()),
		NodeFlags: ofReader("--data-dir="+filepath.Join(root, "data"), "--archive="+dir, "--archive-retention=6s"),
	})
	t.Cleanup(func() {
		r.checkNoPanic()
		r.checkStepsAreKnown()
	})
	r.must(disk.Set(fault.Plan{Rules: []fault.Rule{{Step: p.step, Skip: p.skip, Times: 1, Action: b.action, After: b.after}}}))
	reader, err := r.AddReadReplica()
	r.must(err)

	var written int64
	var writtenAt time.Time
	write := func(ctx context.Context) {
		reply, err := pb.NewKVClient(r.Node(0).Conn()).Put(ctx, &pb.PutRequest{Key: []byte("key"), Value: make([]byte, valueBytes)})
		r.must(err)
		written, writtenAt = reply.Header.Revision, time.Now()
	}
	// No fault may leave a damaged file or a gap, or take back a point that could be restored.
	var restorable int64
	inspect := func() {
		t.Helper()
		status, err := archive.Inspect(t.Context(), archive.Dir(dir), new(archive.Progress))
		if len(status.Damaged) > 0 || len(status.Spans) > 1 || restorable > 0 && (err != nil || status.Spans[0].To.Revision < restorable) {
			t.Fatalf("the archive had revision %d, and now has %+v and %v", restorable, status, err)
		}
	}
	r.await("the fault", func(ctx context.Context) error {
		if fired, _ := disk.Fired(); slices.Contains(fired, p.step) {
			return nil
		}
		write(ctx)
		return fmt.Errorf("%s has not been reached", p.step)
	})
	if b.action == fault.Die {
		<-reader.Exited()
	}
	r.must(disk.Set(fault.Plan{}))
	if b.loss != nil {
		r.must(b.loss(disk, uint64(crc32.ChecksumIEEE([]byte(t.Name())))))
	}
	if !reader.Running() {
		inspect()
	}
	for range 2 { // the second time, after a power cut that takes whatever the recovery did not sync
		write(t.Context())
		r.await("the archive to catch up", func(ctx context.Context) error {
			if !reader.Running() {
				r.must(reader.Start())
			}
			// The metric counts only what is durable.
			age := time.Since(writtenAt).Seconds()
			if lag, err := reader.Metric(ctx, "swapline_archive_lag_seconds"); err != nil || lag >= age {
				return fmt.Errorf("its lag is %v and %w", lag, err)
			}
			return nil
		})
		restorable = written
		reader.Kill()
		r.must(disk.PowerCut())
		inspect()
	}
	lock, err := vfs.Lock(dir) // in place of its replica, which would mend the archive
	r.must(err)
	defer lock.Close()
	output, err := exec.CommandContext(t.Context(), binary(t), "snapshot", "restore", dir, "--data-dir", filepath.Join(t.TempDir(), "data")).CombinedOutput()
	if err != nil || !strings.Contains(string(output), fmt.Sprintf("Restored revision %d ", written)) {
		t.Errorf("restoring revision %d gave %v and %s", written, err, output)
	}
}
