package sim

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/node/archive"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// archiver returns the first whole read replica that no region has, which keeps an archive, or nil.
func (w *world) archiver() *machine {
	if w.Bystanders > 0 {
		return w.bystanders()[0]
	}
	if w.ReadReplicas == w.PartialReplicas || w.Regions {
		return nil
	}
	return w.machines[w.Voters]
}

// archiveDir is on the disk that has the data, so that every fault strikes both.
func (p *process) archiveDir() string { return filepath.Join(p.dataDir, "..", "archive") }

// checkArchive requires the archive to restore a random point, and its newest with the keys that the cluster has.
func (o operator) checkArchive() {
	m := o.archiver()
	last := o.write(o.machines[0])
	written, dir := time.Now(), filepath.Join(o.dir, fmt.Sprint("archive-", last.number))
	o.await(m, "archive a write", func(ctx context.Context) error {
		metrics, _ := m.Metrics(ctx) // it may be starting
		if lag, known := metrics["swapline_archive_lag_seconds"]; !known || lag >= time.Since(written).Seconds() {
			return fmt.Errorf("its lag is %v", lag)
		}
		return copyOut(m.operator.archiveDir(), dir)
	})
	status, err := archive.Inspect(o.ctx, archive.Dir(dir), new(archive.Progress))
	o.must(err)

	newest := status.Spans[len(status.Spans)-1]
	o.restoreNewest(dir, o.pointIn(newest, newest.To.Revision), last.revision)
	if _, _, err := o.restoreArchive(dir, archive.Target{}); !strings.Contains(fmt.Sprint(err), "it is a copy") {
		o.must(errors.Join(errors.New("a restore with no target did not refuse a copy as one"), err))
	}
	o.must(hideCopying(dir))
	lock, err := vfs.Lock(dir) // as its replica does
	o.must(err)
	defer lock.Close()
	if reached := o.restoreNewest(dir, archive.Target{}, last.revision); reached.Index != newest.To.Index {
		o.must(fmt.Errorf("a restore with no target ends at entry %d, and the archive at %d", reached.Index, newest.To.Index))
	}

	span := pick(o.random, status.Spans)
	revision := span.To.Revision - o.random.Int64N((span.To.Revision-span.From.Revision)*9/10+1)
	target := o.pointIn(span, revision)
	if revision == span.From.Revision && span.InJob {
		revision++ // a restore to the base's time finishes its large write
	}
	if got, _, err := o.restoreArchive(dir, target); err == nil && got.Header.Revision > revision {
		o.must(fmt.Errorf("a restore to revision %d gave %d", revision, got.Header.Revision))
	} else if text := fmt.Sprint(err); !strings.Contains(text, "each have a revision") && !strings.Contains(text, "during a large write") {
		o.must(err)
	}
}

// restoreNewest requires a restore to reach a revision that the lag has covered, with the keys that the cluster has.
func (o operator) restoreNewest(dir string, target archive.Target, covered int64) archive.Point {
	got, reached, err := o.restoreArchive(dir, target)
	if o.must(err); got.Header.Revision < covered {
		o.must(fmt.Errorf("the archive ends at revision %d, though its lag has covered %d", got.Header.Revision, covered))
	}
	o.await(o.machines[0], "list its keys", func(ctx context.Context) error {
		want, err := pb.NewKVClient(o.machines[0].conn()).Range(ctx, everything(got.Header.Revision))
		if err == nil && !slices.EqualFunc(got.Kvs, want.Kvs, func(a, b *mvccpb.KeyValue) bool { return proto.Equal(a, b) }) {
			o.must(fmt.Errorf("at revision %d, the archive has other keys than the cluster", got.Header.Revision))
		}
		return err
	})
	return reached
}

// pointIn names a revision of a span. Its first has only a time.
func (o operator) pointIn(span archive.Span, revision int64) archive.Target {
	until := fmt.Sprint(revision)
	if revision == span.From.Revision {
		until = span.From.Time.Format(time.RFC3339Nano)
	}
	target, err := archive.ParseTarget(until)
	o.must(err)
	return target
}

func everything(revision int64) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: revision}
}

// copyOut replaces a real directory with a copy of a simulated one.
func copyOut(from, to string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	entries, err := vfs.ReadDir(from)
	if err == nil {
		err = os.Mkdir(to, 0o700)
	}
	for ; err == nil && len(entries) > 0; entries = entries[1:] {
		var content []byte
		if content, err = vfs.ReadFile(filepath.Join(from, entries[0].Name())); err == nil {
			err = os.WriteFile(filepath.Join(to, entries[0].Name()), content, 0o600)
		}
	}
	return err
}

// hideCopying lets a copy pass for the original, which a restore cannot read from a simulated disk.
// It leaves only what the fourth release wrote in the head.
func hideCopying(dir string) error {
	var head struct {
		File     string `json:"file"`
		Complete string `json:"complete"`
	}
	path := filepath.Join(dir, "0-newest")
	text, err := os.ReadFile(path)
	if err = cmp.Or(err, json.Unmarshal(text, &head)); err != nil {
		return err
	}
	text, _ = json.Marshal(head) // it has only strings
	return os.WriteFile(path, text, 0o600)
}

// restoreArchive returns the keys and the point that a restore on a spare machine gives.
func (o operator) restoreArchive(dir string, target archive.Target) (keys *pb.RangeResponse, reached archive.Point, _ error) {
	err := o.newMachine("restorer").command("restore", func(p *process) error {
		opts := backup.Options{KeepRevision: true}
		restored, err := archive.Restore(o.ctx, archive.Dir(dir), p.dataDir, target, opts, new(archive.Progress))
		if err != nil {
			return err
		}
		reached = restored.Point
		keys, err = torture.ReadRestored(o.ctx, p.dataDir, everything(0))
		return err
	})
	return keys, reached, err
}
