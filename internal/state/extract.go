package state

// A partial file that is blank or behind gets its deltas from a view. They are found through
// the index, so the work goes by the keys under the prefixes, whatever else has been written.

import (
	"cmp"
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// A delta from a view ends soon after deltaBytes.
	deltaBytes = 256 << 10
	// MostDeltaBytes is the most that a huge revision can make of it.
	MostDeltaBytes = 16 << 20
)

// ErrNeedsFile means that no deltas lead on from a partial file, so that it must be replaced.
var ErrNeedsFile = errors.New("only a new file can bring the replica up to date")

// An Extract is what one view of a whole file has for a partial one.
type Extract struct {
	View backend.Reader
	Held schema.SpanSet
	// Send takes each delta, as its head and its other fields. It may append to those, and must not keep them.
	Send func(DeltaHead, []byte) error
	// MayEndAt reports whether Send could complete a delta that ends at an index before the view's.
	MayEndAt func(index uint64) bool
	// MayHold reports whether a large delta may grow to a size. If not, Since gives [memory.ErrShort].
	MayHold func(bytes int) bool
	// Memory is charged with the list of the changes.
	Memory *memory.Account
}

// File sends a new file.
func (x Extract) File(ctx context.Context) error {
	end, err := MilestoneOf(x.View)
	if err != nil {
		return err
	}
	var body []byte
	grow := func(grown []byte) error {
		if body = grown; len(body) < deltaBytes {
			return nil
		}
		body = body[:0]
		return x.Send(DeltaHead{Milestone: end, Kind: DeltaPiece}, grown)
	}
	if err := eachCommon(x.View, func(e CommonEntry) error { return grow(e.AppendToDelta(body)) }); err != nil {
		return err
	}
	var sharing int64 // the last revision with a difference, whose bases must follow all of its changes
	err = x.eachChange(ctx, 0, func(v *version) error {
		if v.at.revision != sharing {
			if err := grow(body); err != nil {
				return err
			}
		}
		body = v.appendToDelta(body)
		if v.form == recordDifference {
			sharing = v.at.revision
		}
		return nil
	})
	if err != nil {
		return err
	}
	return x.Send(DeltaHead{Milestone: end, Kind: DeltaEndFile}, body)
}

// Since sends the changes of keys after a milestone. Send must add the common entries that have changed, and set
// the floor. It may fail with [ErrNeedsFile] after some deltas.
func (x Extract) Since(ctx context.Context, have Milestone) error {
	if have.CompactedIn(x.View) {
		return ErrNeedsFile
	}
	end, err := MilestoneOf(x.View)
	if err != nil {
		return err
	}
	var body []byte
	var next Milestone // where the delta ends, once it is large
	err = x.eachChange(ctx, have.Revision, func(v *version) (err error) {
		if next.Index != 0 && v.at.revision > next.Revision {
			err = x.Send(DeltaHead{Milestone: next, Kind: DeltaLeap}, body)
			have, next, body = next, Milestone{}, body[:0]
		}
		switch body = v.appendToDelta(body); {
		case err != nil:
		case len(body) > MostDeltaBytes:
			err = ErrNeedsFile
		case len(body) > 2*deltaBytes && !x.MayHold(len(body)):
			err = memory.ErrShort
		case len(body) >= deltaBytes && next.Index == 0:
			next, err = milestoneWith(x.View, have.Index, v.at.revision, x.MayEndAt)
			next = cmp.Or(next, end)
		}
		return err
	})
	if err != nil {
		return err
	}
	return x.Send(DeltaHead{Milestone: end, Kind: DeltaLeap}, body)
}

// eachChange visits the changes after a revision that a read or a watcher can reach, oldest first.
func (x Extract) eachChange(ctx context.Context, after int64, visit func(*version) error) error {
	q := query{keyspace: keyspaceOf(x.View), ctx: ctx}
	q.window = new(window)
	job, err := loadJobCursor(x.View)
	if err != nil {
		return err
	}
	indexed := q.revision
	if job.expiring != 0 { // the index lacks some of its deletions
		indexed--
	}
	turn := cores.Turn{Rank: cores.CatchUp}
	found := firstLocators{account: x.Memory}
	defer found.release()
	var key [locatorBytes]byte
	for more := true; more; more = found.advance() {
		var v version
		for _, span := range x.Held {
			err := schema.Scan(x.View, schema.IndexBucket, span, func(key, entry []byte) (bool, error) {
				if err := v.decodeIndexEntry(key, entry); err != nil {
					return false, err
				}
				turn.Step()
				return true, cmp.Or(q.step(), q.eachVersion(&v, after, func(at locator) {
					if turn.Step(); at.revision <= indexed {
						found.add(at)
					}
				}))
			})
			if err != nil {
				return err
			}
		}
		for _, at := range found.sorted() {
			turn.Step()
			if err := q.read(&v, at.append(key[:0])); err != nil {
				return err
			}
			if err := visit(&v); err != nil {
				return err
			}
		}
	}
	if max(indexed, after) >= q.revision {
		return nil
	}
	return q.records(locator{revision: q.revision}, func(v *version) (bool, error) {
		if turn.Step(); !x.Held.Holds(v.key) {
			return true, q.step()
		}
		return true, visit(v)
	})
}

// eachVersion goes back from v through the key's versions after a revision. It reads only records that the sweep must keep.
func (k keyspace) eachVersion(v *version, after int64, visit func(locator)) error {
	for v.at.revision > after && (v.live() || v.at.revision >= k.floor) {
		visit(v.at)
		previous := v.previous()
		if previous.revision <= after || previous.revision < k.floor && (v.at.revision <= k.floor || v.number == 1) {
			break
		}
		if err := k.readRecord(v, previous.key()); err != nil {
			return err
		}
	}
	return nil
}

// HashWithin digests the common entries and the live keys of a set. At one index, a partial file and a whole one agree on it.
func HashWithin(ctx context.Context, r backend.Reader, held schema.SpanSet) (uint64, error) {
	h := hasher{query: &query{keyspace: keyspaceOf(r), ctx: ctx}, digest: xxhash.New()}
	h.window = new(window)
	h.add(nil, nil, h.revision, h.floor)
	turn := cores.Turn{Rank: cores.Deferrable}
	err := eachCommon(r, func(e CommonEntry) error {
		turn.Step()
		h.add(e.Key, e.Value, int64(e.Bucket))
		return h.step()
	})
	for i := 0; err == nil && i < len(held); i++ {
		err = h.eachLive(held[i], h.revision, func(v *version) (bool, error) {
			turn.Step()
			err := h.load(v)
			h.addVersion(v, v.value)
			return true, err
		})
	}
	return h.digest.Sum64(), err
}
