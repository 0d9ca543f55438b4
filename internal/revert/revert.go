// Package revert puts the keys under a prefix back as they were at an earlier revision, while other clients go on
// writing. It is a client: it lists the two revisions side by side, and writes what differs.
//
// The rule is that each write has the condition "nobody has written or deleted this key since Plan.Seen", which the
// server judges as it applies the write. So no later change is undone, and a write can be sent any number of times:
// once one copy has been applied, the condition fails for every other.
//
// etcd's own comparisons will not do. To them, a key that was created and deleted again equals one that was absent
// all along, so a revert would bring back what a client has deleted on purpose.
package revert

import (
	"bytes"
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
)

const (
	// A batch is one transaction. These fit the server's default limits.
	batchKeys, batchBytes = 64, 512 << 10
	// batchesInFlight hides the time of a commit.
	batchesInFlight = 16
)

// A Plan says what to put back.
type Plan struct {
	Prefix  []byte // empty for every key
	To      int64  // the revision to go back to
	Seen    int64  // the revision that it is compared with
	Present int64  // the store's revision
	Write   bool   // or else only report
	Saved   string // what [Plan.Save] has returned, or empty to read the history as it runs
	// Anyway recreates the keys that would be [Untraceable], unless they change after Present.
	Anyway bool
}

// An Action is what one key needs.
type Action int

// The actions.
const (
	Restore  Action = iota // it has another value or lease
	Recreate               // it has been deleted
	Delete                 // it has been created
)

// A Skip is why a key is left alone.
type Skip int

// The reasons.
const (
	NotSkipped Skip = iota
	ChangedMeanwhile
	LeaseEnded
	TooLarge // for the server's present limit on a request
	OverQuota
	Untraceable // it is absent, and a compaction may hide that somebody created and deleted it meanwhile
)

// A Change is one key that differs between the two revisions. Old or Seen is nil if it did not exist then.
type Change struct {
	Old, Seen *mvccpb.KeyValue
	Skip      Skip
	// anyway is set once its condition counts from Plan.Present.
	anyway bool
}

// Key returns the key.
func (c Change) Key() []byte {
	if c.Old != nil {
		return c.Old.Key
	}
	return c.Seen.Key
}

// Action returns what would undo the change.
func (c Change) Action() Action {
	switch {
	case c.Old == nil:
		return Delete
	case c.Seen == nil:
		return Recreate
	}
	return Restore
}

// same reports whether a key, which may be absent, has the same value and lease in both.
func same(a, b *mvccpb.KeyValue) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Lease == b.Lease && bytes.Equal(a.Value, b.Value)
}

type batch struct {
	changes []Change
	bytes   int
	done    chan error
}

// Run reports each change in key order, once it has been undone or skipped. After an
// error, keys beyond the last one reported may have been put back too.
// If some were [Untraceable], it does all the rest, and then fails with [ErrCompacted].
func (p Plan) Run(ctx context.Context, conn grpc.ClientConnInterface, report func(Change) error) error {
	group, ctx := errgroup.WithContext(ctx)
	w, started := newWriter(conn, p), make(chan batch, batchesInFlight)
	start := func(b batch) error {
		b.done = make(chan error, 1)
		select {
		case started <- b:
		case <-ctx.Done():
			return ctx.Err()
		}
		group.Go(func() error { b.done <- w.settle(ctx, b.changes); return nil })
		return nil
	}
	group.Go(func() error {
		defer close(started)
		var b batch
		err := p.changes(ctx, conn, func(c Change) error {
			size := 3*len(c.Key()) + len(c.Old.GetValue())
			if len(b.changes) == batchKeys || len(b.changes) > 0 && b.bytes+size > batchBytes {
				if err := start(b); err != nil {
					return err
				}
				b = batch{}
			}
			b.changes, b.bytes = append(b.changes, c), b.bytes+size
			return nil
		})
		if err != nil {
			return err
		}
		return start(b)
	})
	var untraceable bool
	group.Go(func() error {
		for b := range started {
			if err := <-b.done; err != nil {
				return err
			}
			for _, c := range b.changes {
				untraceable = untraceable || c.Skip == Untraceable
				if err := report(c); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil || !untraceable {
		return err
	}
	return compacted(p.Seen)
}

func (p Plan) changes(ctx context.Context, conn grpc.ClientConnInterface, visit func(Change) error) error {
	if p.Saved != "" {
		return readSaved(p.Saved, visit)
	}
	return p.compare(ctx, conn, visit)
}

// compare walks the two revisions side by side.
func (p Plan) compare(ctx context.Context, conn grpc.ClientConnInterface, visit func(Change) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	olds, seens := newListing(conn, p.Prefix, p.To), newListing(conn, p.Prefix, p.Seen)
	for {
		old, err := olds.peek(ctx)
		if err != nil {
			return err
		}
		seen, err := seens.peek(ctx)
		if err != nil || old == nil && seen == nil {
			return err
		}
		if old != nil && seen != nil {
			if order := bytes.Compare(old.Key, seen.Key); order < 0 {
				seen = nil
			} else if order > 0 {
				old = nil
			}
		}
		if old != nil {
			olds.advance()
		}
		if seen != nil {
			seens.advance()
		}
		if same(old, seen) {
			continue
		}
		if seen != nil {
			seen.Value = nil // a batch is bounded only by the values that it writes
		}
		if err := visit(Change{Old: old, Seen: seen}); err != nil {
			return err
		}
	}
}
