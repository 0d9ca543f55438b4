package migrate

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// entryBytes, as [etcd.SizeOf] counts, keeps an entry to some milliseconds of applying. entriesAtOnce share a commit.
	entryBytes    = 512 << 10
	entriesAtOnce = 8

	// maxValueBytes leaves room in a frame for the rest of an entry.
	maxValueBytes = peer.MaxFrame - 2*entryBytes

	copyingKeys = "copying keys"
	// tooLarge is for anyone to read, so it does not name the key.
	tooLarge = "the %s written at revision %d has %d bytes, and Swapline allows %d: delete it from etcd, and compact past the deletion with `etcdctl compact --physical`"
)

// A keyCopier copies etcd's keys and their history: from a snapshot, and then by a watch.
type keyCopier struct {
	*mirror
	accounts *accountCopier
}

// follow keeps the mirror's keys up with etcd's, until ctx ends.
func (k *keyCopier) follow(ctx context.Context) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause) && ctx.Err() == nil; {
		if phase := k.record.Load().Phase; phase != state.Copying && phase != state.Recopying {
			_, pause = k.progress.note(ctx, copyingKeys, k.watch(ctx)), retryPause
		} else if k.progress.note(ctx, copyingKeys, k.copySnapshot(ctx)) != nil {
			pause = min(max(2*pause, copyPause), longestCopyPause)
		} else {
			pause = 0
		}
	}
}

func (k *keyCopier) watch(ctx context.Context) error {
	following, cancel := k.until(ctx, state.Recopying)
	defer cancel()
	err := k.etcd.Changes(following, k.mark().Revision+1, func(changes []state.Change) error { return k.storeWhole(following, changes) })
	if !errors.Is(err, etcd.ErrNeedsSnapshot) {
		return err
	}
	k.opts.Logger.Warn("copying from a snapshot of etcd again", "reason", err)
	return k.recopy(ctx)
}

// storeWhole stores whole revisions, and shows them.
func (k *keyCopier) storeWhole(ctx context.Context, changes []state.Change) error {
	if len(changes) == 0 {
		return nil
	}
	k.progress.sawRevision(changes[len(changes)-1].ModRevision)
	if err := k.awaitCertainty(ctx); err != nil {
		return err
	}
	return k.store(ctx, changes, changes[len(changes)-1].ModRevision)
}

// store commits those of the changes that the mirror lacks, and shows the revisions up to whole as it gets to them. It tries until ctx ends.
func (k *keyCopier) store(ctx context.Context, changes []state.Change, whole int64) error {
	for _, c := range changes {
		if len(c.Key) > schema.MaxKeyBytes {
			return fmt.Errorf(tooLarge, "key", c.ModRevision, len(c.Key), schema.MaxKeyBytes)
		}
		if len(c.Value) > maxValueBytes {
			return fmt.Errorf(tooLarge, "value", c.ModRevision, len(c.Value), maxValueBytes)
		}
	}
	if err := k.awaitRights(ctx); err != nil {
		return err
	}
	for {
		next, err := k.next()
		if err != nil {
			return err
		}
		changes = changes[sort.Search(len(changes), func(i int) bool { return !changes[i].Position().Before(next) }):]
		if len(changes) == 0 {
			return nil
		}
		err = k.opts.Propose(ctx, entries(next, changes, whole)...)
		if errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			err = errors.New("this cluster is over its space quota: raise --quota-backend-bytes")
		}
		if k.progress.note(ctx, copyingKeys, err) != nil && !wait.Sleep(ctx, retryPause) {
			return err
		}
	}
}

// awaitRights holds changes back until the mirror has the rights that etcd had when it made them. Or else a
// permission that was revoked before a write would let its holder see that write.
func (k *keyCopier) awaitRights(ctx context.Context) error {
	for !k.Blank() {
		waiting, cancel := context.WithTimeout(ctx, lookLimit)
		err := k.accounts.awaitRights(waiting)
		cancel()
		if k.progress.note(ctx, copyingKeys, err) == nil || !wait.Sleep(ctx, retryPause) {
			return err
		}
	}
	return nil
}

// entries encodes the first of the changes, for a mirror that is at next.
func entries(next state.Position, changes []state.Change, whole int64) (commands []state.Command) {
	for len(changes) > 0 && len(commands) < entriesAtOnce {
		count := 0
		for bytes := 0; count < len(changes) && bytes < entryBytes; count++ {
			bytes += etcd.SizeOf(changes[count])
		}
		last := changes[count-1]
		entry := state.Mirrored{From: next, Changes: changes[:count], Show: min(last.ModRevision, whole)}
		if changes = changes[count:]; len(changes) > 0 {
			entry.Show = min(entry.Show, changes[0].ModRevision-1)
		}
		if next = (state.Position{Revision: last.ModRevision, Place: last.Place + 1}); entry.Show == last.ModRevision {
			next = state.Position{Revision: entry.Show + 1}
		}
		commands = append(commands, entry.Encode())
	}
	return commands
}
