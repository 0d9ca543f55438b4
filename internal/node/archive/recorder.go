package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/cluster/follow"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

// pieceBytes of the log are copied at a time.
const pieceBytes = 1 << 20

// These end an era.
var (
	errOtherHistory = errors.New("the cluster has not gone on from the archive's last entry")
	errNoEntries    = errors.New("no replica has the next entries")
)

// A recorder copies the replica's log to files of changes.
type recorder struct {
	*Archiver
	// open describes the file in the making, whose draft is nil until it has a record.
	open     file
	draft    *draft
	checksum uint32
	pending  []byte
	// start and history are the histories before and after the open file's entries.
	start, history epoch.History
	// closed is when the last file was. It is zero when the next must be written even if it is empty.
	closed time.Time
	// confirmed is the last time by which the cluster has shown that every acknowledged write is recorded, and noted is the last point's.
	confirmed, noted time.Time
	head             head
	// complete is the head's time, as [Archiver.recorded] has it.
	complete time.Duration
	// announced is the file that the head on disk names.
	announced file
}

func (r *recorder) run(ctx context.Context) {
	for !r.Ready() {
		if !wait.Sleep(ctx, pointInterval) {
			return
		}
	}
	r.keepTrying(ctx, func() error {
		defer r.dropDraft()
		return r.record(ctx)
	})
}

// record goes on from the files that are in the directory, until it fails or ctx ends.
func (r *recorder) record(ctx context.Context) error {
	err := r.resume()
	for ; ctx.Err() == nil; err = r.recordFile(ctx) {
		if errors.Is(err, errOtherHistory) || errors.Is(err, errNoEntries) || errors.Is(err, vfs.ErrDamaged) || errors.Is(err, vfs.ErrVersion) {
			r.gaps.Inc()
			r.Logger.Warn("the archive has a gap: it begins a new era, with a new base", "after", r.open.end.String(), "reason", err)
			err = r.beginEra()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *recorder) resume() error {
	files, err := r.list()
	if err != nil {
		return err
	}
	r.open, _ = files.last(func(f file) bool { return f.owner == r.owner })
	_, lasts := files.ends()
	last, ok := lasts[r.open.eraID()]
	if !ok || last.cluster != r.Store.Identity().Cluster {
		return r.beginEra()
	}
	content, err := fromDisk(&r.disk, func() (*changes, error) { return readChanges(r.Dir, last) })
	if err == nil {
		r.startAfter(last, content.historyAt(last.end.Index))
	}
	return err
}

// beginEra goes on from the replica's present state.
func (r *recorder) beginEra() error {
	point, history, err := r.present()
	if err == nil {
		era := max(r.open.era, r.era.Load()) + 1
		r.startAfter(file{kind: kindChanges, cluster: r.Store.Identity().Cluster, owner: r.owner, era: era, end: point}, history)
	}
	return err
}

func (r *recorder) startAfter(last file, history epoch.History) {
	r.dropDraft()
	r.open, r.start, r.history, r.closed = last, history, history, time.Time{}
	r.open.after = last.end.Index
	r.era.Store(last.era) // before saved, for writeBase
	r.saved.Store(last.end.Index)
}

// present reads the clock last, so that no write in the point is later than its time.
func (r *recorder) present() (Point, epoch.History, error) {
	view := r.Store.Backend.Pin()
	defer view.Release()
	history, err := state.Epochs(view)
	return Point{Index: view.Mark().Index, Revision: view.Mark().Revision, Time: r.now()}, history.Recent(), err
}

// requireOneHistory fails unless the replica has all that is recorded. It has caught up once,
// so an archive that is ahead has entries which the cluster has lost.
func (r *recorder) requireOneHistory() error {
	relation := epoch.Compare(r.Store.DigestedFor(r.Store.History(), r.history), r.history)
	if relation != epoch.Equal && relation != epoch.Behind {
		return fmt.Errorf("%w: that is %v", errOtherHistory, relation)
	}
	return nil
}

// paused reports whether the replica's state is in dispute. Its log is held meanwhile.
func (r *recorder) paused() bool {
	disputed := r.Store.Disputed()
	if disputed {
		r.doubted.Store(true)
	}
	return disputed
}

// recordFile covers one closeInterval.
func (r *recorder) recordFile(ctx context.Context) error {
	for due := time.Now().Add(closeInterval); !r.closed.IsZero() && time.Now().Before(due) && wait.Beat(ctx, pointInterval) && !r.paused(); {
		if err := r.catchUp(ctx); err != nil {
			return err
		}
	}
	asked, sinceOpened := r.now(), time.Since(r.opened)
	committed, unconfirmed := r.Committed()
	if unconfirmed == nil {
		applying, cancel := context.WithTimeout(ctx, closeInterval)
		unconfirmed = r.Store.Applier.Await(applying, committed)
		cancel()
	}
	if r.paused() {
		r.closed = time.Time{} // so that the next file brings a base
		wait.Sleep(ctx, retryPause)
		return nil
	}
	if err := r.catchUp(ctx); err != nil {
		return err
	}
	if unconfirmed == nil {
		r.confirmed = asked
	}
	if setBack(r.noted, r.now()) {
		r.noted = time.Time{}
	}
	outdated := time.Since(r.closed) >= idleInterval || r.noted.After(r.open.end.Time) || setBack(r.open.end.Time, r.now())
	if r.open.end.Index > r.open.after || r.closed.IsZero() || unconfirmed == nil && outdated {
		if err := r.closeFile(); err != nil {
			return err
		}
	}
	if unconfirmed == nil {
		r.head.complete, r.complete = asked, sinceOpened
	}
	return r.announce()
}

// announce has the head name the last closed file, and then lets the lag count that.
func (r *recorder) announce() error {
	if r.head.newest != r.announced {
		head := r.head
		if err := r.disk.do(func() error { return head.write(r.Dir) }); err != nil {
			return err
		}
	}
	r.announced = r.head.newest
	r.recorded.Store(int64(r.complete))
	return nil
}

// catchUp copies all that has been applied, and notes the point.
func (r *recorder) catchUp(ctx context.Context) error {
	goal, history, err := r.present()
	if err = cmp.Or(err, r.requireOneHistory()); err != nil || goal.Index <= r.open.end.Index {
		return err
	}
	for r.open.end.Index < goal.Index {
		entries, err := r.Store.Log.Entries(r.open.end.Index+1, goal.Index+1, pieceBytes)
		if errors.Is(err, raft.ErrCompacted) || err == nil && len(entries) == 0 {
			err = r.recall(ctx, goal.Index)
		} else if err == nil {
			err = r.add(entries)
		}
		if err = cmp.Or(err, r.requireOneHistory()); err != nil {
			return err
		}
	}
	r.open.end.Revision, r.history, r.pending = goal.Revision, history, appendPoint(r.pending, goal)
	r.noted = goal.Time
	return r.flush()
}

// recall takes from other replicas some of what a crash or a swap has kept out of this one's log. Silence alone never makes it give up.
func (r *recorder) recall(ctx context.Context, through uint64) (err error) {
	var trimmedSince time.Time
	complaints := rate.Sometimes{Interval: complaintInterval}
	for before, trimmed := r.open.end.Index, 0; ; {
		missed := r.Recall(ctx, r.history, func(entries []*raftpb.Entry) bool {
			err = r.add(entries[:min(uint64(len(entries)), through-r.open.end.Index)])
			return err == nil && r.open.end.Index < min(through, r.Store.FirstIndex()-1)
		})
		if err = cmp.Or(err, r.requireOneHistory()); err != nil || r.open.end.Index > before {
			return err
		}
		if r.open.end.Index > r.open.after {
			if err := r.closeFile(); err != nil {
				return err
			}
		}
		everywhere := errors.Is(missed, follow.ErrAllTrimmed)
		if trimmed++; !everywhere && !errors.Is(missed, follow.ErrSomeTrimmed) {
			trimmed = 0
		} else if trimmed == 1 {
			trimmedSince = time.Now()
		}
		if trimmed >= recallTries && (everywhere || time.Since(trimmedSince) >= recallPatience) {
			return errNoEntries
		} else if !wait.Sleep(ctx, recallPause) {
			return ctx.Err()
		}
		complaints.Do(func() { r.Logger.Warn("cannot get older entries for the archive, and will try again", "error", missed) })
	}
}

func (r *recorder) add(entries []*raftpb.Entry) error {
	if r.draft != nil && r.draft.size >= fullBytes {
		if err := r.closeFile(); err != nil {
			return err
		}
	}
	for _, e := range entries {
		r.pending = appendEntry(r.pending, e)
	}
	r.history = extend(r.history, entries)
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
		if err := r.write(appendHeader(nil, r.start)); err != nil {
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

// reach returns the time up to which the entries so far can stand for the store. A point that
// comes long after the last confirmation cannot, since the replica may have hung or been cut off.
func (r *recorder) reach() time.Time {
	if since := r.noted.Sub(r.confirmed); since > 0 && since <= confirmedFor {
		return r.noted
	}
	return r.confirmed
}

// date returns the time for the open file's name. Names rise with each file, unless the clock has been set back.
// They follow it then, so that a reader sees the step, and a clock that was once ahead leaves no lasting mark.
func (r *recorder) date() time.Time {
	last, reach := r.open.end.Time, r.reach()
	if setBack(last, r.now()) && setBack(last, reach) && !reach.IsZero() {
		return reach
	}
	return later(last.Add(time.Millisecond), reach)
}

func (r *recorder) closeFile() error {
	r.open.end.Time = r.date()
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
	r.head.newest = r.open
	r.recordedBytes.Add(r.draft.size)
	if r.dropDraft(); r.closed.IsZero() {
		r.restarts.Add(1)
		r.strand()
		r.restarted.Raise()
	}
	r.open.after, r.start, r.closed = r.open.end.Index, r.history, time.Now()
	r.saved.Store(r.open.after)
	return nil
}

func (r *recorder) dropDraft() {
	if r.draft != nil {
		r.draft.discard()
	}
	r.draft, r.pending = nil, r.pending[:0]
}
