package torture

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/history"
	"github.com/swapline/swapline/internal/node/archive"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// archivePoints is how many points of an archive a run restores.
const archivePoints = 4

// backUpNowAndThen takes backups from any replica, and records what each restores.
func (w *Workload) backUpNowAndThen(random *rand.Rand) {
	path := filepath.Join(w.dir, "backup")
	defer os.Remove(path)
	for sleep(w.clients.ctx, between(random, 0, 15*w.chorePause(time.Minute))) {
		r := pick(random, w.replicas)
		record := &history.Record{Node: r.index, Call: w.log.Now(), Copy: new(history.Copy)}
		if w.saveBackup(r, path) != nil {
			continue // the faults are at work
		}
		err := w.recordCopy(record, func(ctx context.Context, dataDir string) error {
			_, err := backup.Restore(ctx, path, dataDir, backup.Options{KeepRevision: true})
			return err
		})
		if err != nil {
			w.stuck(r.index, "its backup cannot be restored: %v", err)
		}
	}
}

func (w *Workload) saveBackup(r *replica, path string) error {
	ctx, cancel := context.WithTimeout(w.clients.ctx, 10*w.chorePause(time.Minute))
	defer cancel()
	stream, err := r.Snapshot(ctx, &pb.SnapshotRequest{})
	if err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	for err == nil {
		var piece *pb.SnapshotResponse
		if piece, err = stream.Recv(); err == nil {
			_, err = file.Write(piece.Blob)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return errors.Join(err, file.Close())
}

// restoreArchive waits for the archive to have the run's last write, and records what some of its points restore.
func (w *Workload) restoreArchive(ctx context.Context) {
	var dir string
	var spans []archive.Span
	last, random := w.witnessed.Load(), w.newRandom()
	archived := w.await(ctx, history.Recorder, "archive the last write", patience, func(ctx context.Context) (err error) {
		sleep(ctx, 2*time.Second) // each look reads every file
		if dir, err = w.load.Archive(); err != nil {
			return err
		}
		status, err := archive.Inspect(ctx, archive.Dir(dir), new(archive.Progress))
		if spans = status.Spans; err == nil && spans[len(spans)-1].To.Revision < last {
			err = fmt.Errorf("it ends at %v, and not at revision %d", spans[len(spans)-1].To, last)
		}
		return err
	})
	for i := 0; archived && i < archivePoints; i++ {
		n := random.IntN(len(spans))
		if err := w.restorePoint(dir, spans[n], n < len(spans)-1, random); err != nil {
			w.stuck(history.Recorder, "the archive does not restore a point that it lists: %v", err)
		}
	}
}

// restorePoint names a point of a span by its revision or its time.
func (w *Workload) restorePoint(dir string, span archive.Span, beforeGap bool, random *rand.Rand) error {
	record := &history.Record{Node: history.Recorder, Call: w.log.Now(), Copy: new(history.Copy)}
	var until string
	if revisions := span.To.Revision - span.From.Revision; revisions > 0 && random.IntN(2) == 0 {
		record.Copy.UntilRevision = span.To.Revision - random.Int64N(revisions)
		until = fmt.Sprint(record.Copy.UntilRevision)
	} else {
		moment := span.From.Time.Add(between(random, 0, span.To.Time.Sub(span.From.Time)+1))
		record.Copy.UntilTime = max(1, -time.Since(moment)+w.log.Now())
		until = moment.Format(time.RFC3339Nano)
	}
	target, err := archive.ParseTarget(until)
	if err != nil {
		return err
	}
	err = w.recordCopy(record, func(ctx context.Context, dataDir string) error {
		opts := backup.Options{KeepRevision: true}
		_, err := archive.Restore(ctx, archive.Dir(dir), dataDir, target, opts, new(archive.Progress))
		return err
	})
	switch text := fmt.Sprint(err); {
	case strings.Contains(text, "each have a revision"):
		return nil // a replica that has lost its disk may begin an era at a revision that it had archived
	case beforeGap && record.Copy.UntilTime > 0 && strings.Contains(text, "does not reach"):
		return nil // in time, a gap begins when the replica was last known to be current
	}
	return err
}

// recordCopy restores into a new directory, and adds the run's keys there to the history.
func (w *Workload) recordCopy(record *history.Record, restore func(ctx context.Context, dataDir string) error) error {
	ctx, dataDir := context.Background(), filepath.Join(w.dir, fmt.Sprint("restored-", w.serial.Add(1)))
	defer os.RemoveAll(dataDir)
	if err := restore(ctx, dataDir); err != nil {
		return err
	}
	span := history.Prefix(w.prefix)
	keys, err := ReadRestored(ctx, dataDir, &pb.RangeRequest{Key: []byte(span.Key), RangeEnd: []byte(span.End)})
	if err != nil {
		return err
	}
	record.Return = w.log.Now()
	record.Copy.Revision, record.Copy.Span, record.Copy.KVs = keys.Header.Revision, span, pairs(keys.Kvs...)
	w.log.Add(record)
	return nil
}

// ReadRestored answers a read from the file that a restore has left in a data directory.
func ReadRestored(ctx context.Context, dataDir string, read *pb.RangeRequest) (*pb.RangeResponse, error) {
	path, err := backend.NewestFile(datadir.LiveIn(dataDir).State())
	if err != nil {
		return nil, err
	}
	image, err := backend.OpenFile(path)
	if err != nil {
		return nil, err
	}
	reply, err := state.Query(ctx, image, state.Server, read)
	keys, _ := reply.(*pb.RangeResponse)
	return keys, errors.Join(err, image.Close())
}
