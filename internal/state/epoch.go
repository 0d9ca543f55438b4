package state

// From the fourth version on, the file records where each epoch began. It can then
// be compared with any other history, wherever a swap or a backup takes it.

import (
	"encoding/binary"
	"slices"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// EpochsSince is the cluster version from which epochs have IDs.
const EpochsSince = compat.Fourth

// OpenEpoch encodes a leader's first entry. opened is its clock, in Unix milliseconds.
func OpenEpoch(id uint64, opened int64) Command {
	return schema.AppendInt(schema.AppendInt(envelope{kind: kindOpenEpoch, credential: Server}.seal(20), int64(id)), opened)
}

func (c Command) opensEpoch() bool { return len(c) >= commandPrefix && kind(c[1]) == kindOpenEpoch }

// Blank reports whether the command only takes up its place in the log, as a marker or a leader's first entry does.
func (c Command) Blank() bool { return len(c) == 0 || c.opensEpoch() }

// Epoch returns the epoch that begins with this command, which is the first of its term.
func (c Command) Epoch(index, term uint64) epoch.Epoch {
	opened := epoch.Epoch{First: index, Term: term}
	if c.opensEpoch() {
		e, _ := c.open() // a malformed one has no ID, on every replica
		d := schema.Decoder{Rest: e.body}
		opened.ID, opened.Opened = d.Uint(), d.Int()
	}
	return opened
}

// Epochs returns the file's history. Of one from before the fourth version, only the last entry is known.
func Epochs(r backend.Reader) (epoch.History, error) {
	mark := r.Mark()
	stored, err := r.Get(schema.MetaBucket, schema.EpochsKey)
	if stored == nil {
		return epoch.Entry(mark.Index, mark.Term, 0), err
	}
	h, err := epoch.Decode(stored)
	if err != nil {
		return h, schema.Damaged("malformed epochs")
	}
	h.Committed, h.Last = mark.Index, mark.Index
	h.Digests, err = Digest(r)
	return h, err
}

// recordEpoch adds an epoch, and drops the oldest from the history if there are too many.
func recordEpoch(b *backend.Batch, e epoch.Epoch) error {
	rules, err := schema.RulesOf(b)
	if err != nil || !rules.Epochs {
		return err
	}
	h, err := Epochs(b)
	if err != nil {
		return err
	}
	for h = h.Undigested().Open(e); len(h.Epochs) > epoch.Kept; h.Epochs = h.Epochs[1:] {
		if rules.OldEpochs {
			b.Put(schema.MetaBucket, oldEpochKey(h.Epochs[0]), binary.AppendUvarint(nil, h.Epochs[1].First))
		}
	}
	b.Put(schema.MetaBucket, schema.EpochsKey, h.Append(nil))
	return nil
}

func oldEpochKey(e epoch.Epoch) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(slices.Clip(schema.OldEpochs.From), e.Term), e.ID)
}

// WentOnFrom reports whether the file is known to have all that a history has committed, if that ends before the file's own begins.
func WentOnFrom(r backend.Reader, old epoch.History) (bool, error) {
	stored, err := r.Get(schema.MetaBucket, oldEpochKey(old.At(old.Committed)))
	next, _ := binary.Uvarint(stored)
	return old.Committed < next, err
}

// BeginRecords starts the digest, and the records of epochs and of former members, at b's last entry, whose epoch has this ID.
// That is the cluster's own at a founding, which so parts from any history that it was restored from.
func BeginRecords(b *backend.Batch, id uint64) error {
	rules, err := schema.RulesOf(b)
	if err != nil || !rules.Epochs {
		return err
	}
	mark := b.Mark()
	storeFormer(b, Former{Since: mark.Index})
	if err := beginDigest(b); err != nil {
		return err
	}
	return recordEpoch(b, epoch.Epoch{First: mark.Index, Term: mark.Term, ID: id})
}
