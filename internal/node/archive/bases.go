package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// A new base is due when the changes since the last are as large as the store, and at least
	// leastChangesBytes, which bounds a restore's time. It is also due basesPerRetention times
	// in each retention, since the archive is pruned a base at a time.
	leastChangesBytes = 256 << 20
	basesPerRetention = 4
	// spareBytes are left free beside a base, for the changes.
	spareBytes = 2 * fullBytes
)

var errInDoubt = errors.New("the replica's file is suspect")

// A baseKeeper writes bases, and prunes the archive.
type baseKeeper struct {
	*Archiver
	// counted is set once recordedBytes includes the files from before the start.
	counted bool
	// based is when it took its last base, or zero.
	based time.Time
	ages  Ages
}

func (k *baseKeeper) run(ctx context.Context) {
	interval := min(reviewInterval, k.Retention/basesPerRetention)
	due := time.After(interval)
	for retry := failurePause; ; {
		select {
		case <-ctx.Done():
			return
		case <-k.restarted:
		case <-due:
		}
		pause := interval
		if err := k.review(ctx); err != nil && ctx.Err() == nil {
			k.Logger.Error("cannot give the archive a new base or prune it, and will try again", "dir", k.Dir, "error", err)
			pause, retry = retry, min(2*retry, reviewInterval)
		} else {
			retry = failurePause
		}
		due = time.After(pause)
	}
}

// review goes by what is in the directory, so it also mends an archive from which a file was taken.
func (k *baseKeeper) review(ctx context.Context) error {
	restarts := k.restarts.Load()
	files, err := k.list()
	if err != nil {
		return err
	}
	pruned := k.prune(files) // first, as a base or the recorder may need the room
	if restarts == 0 {       // the recorder has yet to show where it goes on
		return pruned
	}
	era := k.era.Load()
	files = files.without(func(f file) bool { return f.owner != k.owner || f.era != era })
	var newest chain
	if bases := files.bases(); len(bases) > 0 {
		newest = files.chainFrom(bases[len(bases)-1], never)
	}
	whole := newest != nil && files.newest().reachedBy(newest)
	if !whole {
		k.strand()
	}
	if !whole || k.doubted.Load() || k.stale(newest) && k.current(ctx) {
		if err := k.writeBase(ctx, era); err != nil {
			return errors.Join(pruned, err)
		}
	}
	if k.restarts.Load() == restarts {
		k.stranded.Store(notStranded)
	}
	return pruned
}

func (k *baseKeeper) stale(newest chain) bool {
	if !k.counted {
		k.counted = true
		for _, f := range newest[1:] {
			path := filepath.Join(k.Dir, f.name())
			size, _ := fromDisk(&k.disk, func() (int64, error) { return sizeOf(path) }) // only a hint
			k.recordedBytes.Add(size)
		}
	}
	_, inUse := k.Store.Backend.Size()
	age := time.Since(k.based)
	if k.based.IsZero() {
		age = k.now().Sub(newest[0].end.Time).Abs()
	}
	return k.recordedBytes.Load() >= max(inUse, leastChangesBytes) || age >= k.Retention/basesPerRetention
}

// current reports whether the replica has every write from before the call. One that is cut off would date an old
// state as new, and so hide the start of a gap.
func (k *baseKeeper) current(ctx context.Context) bool {
	committed, err := k.Committed()
	return err == nil && k.Store.Applier.Await(ctx, committed) == nil
}

func (k *baseKeeper) writeBase(ctx context.Context, era uint64) error {
	// A replica that has restarted may be behind its archive, and an older base would not reach the changes after a gap.
	if err := k.Store.Applier.Await(ctx, k.saved.Load()); err != nil {
		return err
	}
	if !k.Ready() {
		return errInDoubt
	}
	covered := k.recordedBytes.Load()
	checkpoint, err := k.Store.Backend.Checkpoint(ctx)
	if err != nil {
		return err
	}
	defer checkpoint.Release()
	mark, taken := checkpoint.Mark(), time.Now()
	base := file{kind: kindBase, cluster: k.Store.Identity().Cluster, owner: k.owner, era: era}
	base.end = Point{k.now(), mark.Index, mark.Revision}
	d, err := k.newDraft(kindBase)
	if err != nil {
		return err
	}
	defer d.discard()
	free, err := fromDisk(&k.disk, func() (int64, error) { return vfs.Free(k.Dir), nil })
	if err != nil {
		return err
	}
	if need := backup.Size(checkpoint) + spareBytes; free < need {
		return fmt.Errorf("a base needs %d bytes, and %d are free", need, free)
	}
	if err := backup.Write(untilDone{ctx, d}, checkpoint); err != nil {
		return err
	}
	if err := k.awaitChanges(ctx, base); err != nil {
		return err
	}
	if err := d.finish(base); err != nil {
		return err
	}
	k.doubted.Store(false)
	k.counted, k.based = true, taken
	k.recordedBytes.Add(-covered)
	k.Logger.Info("wrote a base to the archive", "file", base.name(), "bytes", d.size, "took", time.Since(taken))
	return nil
}

// awaitChanges returns nil once the era's closed files reach a base, which shows that it is of their history.
func (k *baseKeeper) awaitChanges(ctx context.Context, base file) error {
	for saved, moved := k.saved.Load(), time.Now(); saved < base.end.Index; {
		switch slept := wait.Sleep(ctx, pointInterval); {
		case !slept:
			return ctx.Err()
		case k.saved.Load() != saved:
			saved, moved = k.saved.Load(), time.Now()
		case time.Since(moved) > changesTimeout:
			return errors.New("the changes before the base have not been written")
		}
	}
	if k.era.Load() != base.era {
		return errors.New("a new era has begun since the base was taken")
	} else if !k.Ready() {
		return errInDoubt
	}
	return nil
}

// untilDone is a writer that fails once its context has ended.
type untilDone struct {
	ctx context.Context
	io.Writer
}

func (w untilDone) Write(p []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.Writer.Write(p)
}

// prune needs no sync: a file that comes back is deleted again.
func (k *baseKeeper) prune(files catalog) error {
	live, _ := files.last(func(f file) bool { return f.owner == k.owner })
	live.owner = k.owner
	for _, f := range k.ages.expired(files, horizon{k.Retention, k.now(), live}, func(file) bool { return true }) {
		if err := k.disk.do(func() error { return removeRegular(filepath.Join(k.Dir, f.name())) }); err != nil {
			return err
		}
	}
	return nil
}
