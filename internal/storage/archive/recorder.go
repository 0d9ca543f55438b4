package archive

import (
	"context"
	"errors"
	"hash/crc32"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/storage/apply"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// pointInterval is how closely a restore can meet a time.
	pointInterval = 100 * time.Millisecond
	// A file is closed after closeInterval, or at fullBytes. With no entries, one is written every idleInterval.
	closeInterval = 2 * time.Second
	fullBytes     = 32 << 20
	idleInterval  = time.Minute
	// pieceBytes of the log are copied at a time.
	pieceBytes = 1 << 20
	// recallTries fruitless searches of the other replicas' logs, recallPause apart, make a gap.
	recallTries = 4
	recallPause = 250 * time.Millisecond
	retryPause  = time.Second
)

// A recorder copies the replica's log to files of changes.
type recorder struct {
	*Archiver
	// open describes the file in the making, whose draft is nil until it has a record.
	open     file
	draft    *draft
	checksum uint32
	pending  []byte
	// closed is when the last file was. It is zero when the next must be written even if it is empty.
	closed time.Time
}

func (r *recorder) run(ctx context.Context) {
	for !r.Ready() {
		if !wait.Sleep(ctx, pointInterval) {
			return
		}
	}
	complaints := rate.Sometimes{Interval: time.Minute}
	for {
		err := r.record(ctx)
		if r.dropDraft(); ctx.Err() != nil {
			return
		}
		complaints.Do(func() {
			r.Logger.Error("cannot write to the archive, and will keep trying", "dir", r.Dir, "error", err)
		})
		if !wait.Sleep(ctx, retryPause) {
			return
		}
	}
}

// record goes on from the files that are in the directory, until it fails or ctx ends.
func (r *recorder) record(ctx context.Context) error {
	files, err := list(r.Dir)
	if err != nil {
		return err
	}
	cluster, from := r.Store.Identity().Cluster, r.present()
	for _, k := range []kind{kindBase, kindChanges} { // a base counts only if pruning has left no changes
		if newest, ok := files.last(func(f file) bool { return f.kind == k && f.cluster == cluster }); ok {
			from = newest.end
		}
	}
	r.open = file{kind: kindChanges, cluster: cluster, owner: r.owner, era: files.eraOf(r.owner, cluster), end: from}
	r.startAt(from.Index)
	for ctx.Err() == nil {
		if err := r.recordFile(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *recorder) startAt(index uint64) {
	r.open.after, r.open.end.Index, r.closed = index, index, time.Time{}
	r.saved.Store(index)
}

// present reads the clock last, so that no write in the point is later than its time.
func (r *recorder) present() Point {
	view := r.Store.Backend.Pin()
	defer view.Release()
	return Point{Index: view.Mark().Index, Revision: view.Mark().Revision, Time: now()}
}

// recordFile covers one closeInterval.
func (r *recorder) recordFile(ctx context.Context) error {
	for due := time.Now().Add(closeInterval); !r.closed.IsZero() && time.Now().Before(due) && wait.Beat(ctx, pointInterval); {
		if err := r.catchUp(ctx); err != nil {
			return err
		}
	}
	asked := now()
	committed, unconfirmed := r.Committed()
	if unconfirmed == nil {
		applying, cancel := context.WithTimeout(ctx, pointInterval)
		unconfirmed = r.Store.Applier.Await(applying, committed)
		cancel()
	}
	if err := r.catchUp(ctx); err != nil {
		return err
	}
	if r.open.end.Index > r.open.after || r.closed.IsZero() || unconfirmed == nil && time.Since(r.closed) >= idleInterval {
		if err := r.closeFile(); err != nil {
			return err
		}
	}
	if unconfirmed == nil {
		r.recorded.Store(asked.UnixMilli())
	}
	return nil
}

// catchUp copies all that has been applied, and notes the point.
func (r *recorder) catchUp(ctx context.Context) error {
	goal := r.present()
	if goal.Index <= r.open.end.Index { // after a crash, the archive can be ahead of the replica
		return nil
	}
	for fruitless := 0; r.open.end.Index < goal.Index; {
		before := r.open.end.Index
		entries, err := r.Store.Log.Entries(before+1, goal.Index+1, pieceBytes)
		if errors.Is(err, raft.ErrCompacted) {
			err = r.recall(ctx, goal.Index)
		} else if err == nil {
			err = r.add(entries)
		}
		switch {
		case err != nil:
			return err
		case r.open.end.Index > before:
			fruitless = 0
		case fruitless+1 == recallTries:
			return r.skip()
		case !wait.Sleep(ctx, recallPause):
			return ctx.Err()
		default:
			fruitless++
		}
	}
	r.open.end.Revision, r.pending = goal.Revision, appendPoint(r.pending, goal)
	return r.flush()
}

// recall takes from other replicas what a crash or a swap has kept out of this one's log. Only a failure to write is an error.
func (r *recorder) recall(ctx context.Context, through uint64) (err error) {
	missed := r.Recall(ctx, r.open.end.Index, func(entries []*raftpb.Entry) bool {
		err = r.add(entries[:min(uint64(len(entries)), through-r.open.end.Index)])
		return err == nil && r.open.end.Index < min(through, r.Store.FirstIndex()-1)
	})
	if missed != nil {
		r.Logger.Debug("cannot get older entries for the archive", "error", missed)
	}
	return err
}

// skip leaves a gap, and goes on from the oldest entry that this replica has.
func (r *recorder) skip() error {
	if r.open.end.Index > r.open.after {
		if err := r.closeFile(); err != nil {
			return err
		}
	}
	r.gaps.Inc()
	r.Logger.Warn("the archive has a gap, since no replica has the next entries: it goes on with a new base", "after", r.open.end.String())
	r.dropDraft()
	r.startAt(r.Store.FirstIndex() - 1)
	return r.closeFile()
}

func (r *recorder) add(entries []*raftpb.Entry) error {
	if r.draft != nil && r.draft.size >= fullBytes {
		if err := r.closeFile(); err != nil {
			return err
		}
	}
	for _, e := range entries {
		r.pending = appendEntry(r.pending, apply.FromLog(e))
	}
	if r.open.end.Index += uint64(len(entries)); len(r.pending) < pieceBytes/2 {
		return nil
	}
	return r.flush()
}

func (r *recorder) flush() (err error) {
	if r.draft == nil {
		d, err := r.newDraft(kindChanges)
		if err != nil {
			return err
		}
		r.draft, r.checksum = d, 0
		if err := r.write(appendHeader(nil)); err != nil {
			return err
		}
	}
	err = r.write(r.pending)
	if r.pending = r.pending[:0]; cap(r.pending) > 4*pieceBytes {
		r.pending = nil
	}
	return err
}

func (r *recorder) write(p []byte) error {
	r.checksum = crc32.Update(r.checksum, castagnoli, p)
	_, err := r.draft.Write(p)
	return err
}

func (r *recorder) closeFile() error {
	// Names sort in the order of writing, even if the clock goes back.
	if r.open.end.Time = r.open.end.Time.Add(time.Millisecond); now().After(r.open.end.Time) {
		r.open.end.Time = now()
	}
	r.pending = appendName(r.pending, r.open)
	if err := r.flush(); err != nil {
		return err
	}
	if err := r.write(order.AppendUint32(nil, r.checksum)); err != nil {
		return err
	}
	if err := r.draft.finish(r.open); err != nil {
		return err
	}
	r.recordedBytes.Add(r.draft.size)
	if r.dropDraft(); r.closed.IsZero() {
		r.restarts.Add(1)
		r.strand()
		r.restarted.Raise()
	}
	r.open.after, r.closed = r.open.end.Index, time.Now()
	r.saved.Store(r.open.after)
	return nil
}

func (r *recorder) dropDraft() {
	if r.draft != nil {
		r.draft.discard()
	}
	r.draft, r.pending = nil, r.pending[:0]
}
