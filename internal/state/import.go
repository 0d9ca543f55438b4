package state

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// importBatchBytes is about how much an Importer publishes at a time.
const importBatchBytes = 4 << 20

// An Importer fills a blank file with another store's state. The same input
// gives the same state, so each member of a cluster can import for itself.
//
// It runs offline and, unlike the rest of the package, holds an entry for every
// key in memory. That lets it write the index once, in order.
type Importer struct {
	handle  *backend.Handle
	batch   *backend.Batch
	pending int
	mark    backend.Mark
	last    locator
	index   map[string]importedKey
}

// An importedKey is a key's index entry.
type importedKey struct {
	entry  []byte
	weight uint32
}

// NewImporter starts an import that will end at the given log index and
// compaction floor. The importer is h's applier until Finish.
func NewImporter(h *backend.Handle, index uint64, floor int64) *Importer {
	mark := backend.Mark{Index: index, Term: 1, Revision: max(floor, 1), Floor: floor}
	return &Importer{handle: h, batch: h.Begin(), mark: mark, index: map[string]importedKey{}}
}

// wrote publishes the batch once it is large, and waits for the flusher.
func (im *Importer) wrote(ctx context.Context, size int) error {
	if im.pending += size + keyValueOverhead; im.pending < importBatchBytes {
		return nil
	}
	im.batch.Publish()
	select {
	case <-im.handle.Room():
	case <-ctx.Done():
	}
	im.batch, im.pending = im.handle.Begin(), 0
	return context.Cause(ctx)
}

// CheckImported returns why an Importer would refuse a change, whatever came before it.
func CheckImported(kv *mvccpb.KeyValue) error {
	if len(kv.Key) == 0 || len(kv.Key) > schema.MaxKeyBytes {
		return fmt.Errorf("the key written at revision %d has %d bytes, and Swapline allows 1 to %d. It starts with %.40q: "+
			"delete it, compact past the deletion with `etcdctl compact --physical`, and take another snapshot", kv.ModRevision, len(kv.Key), schema.MaxKeyBytes, kv.Key)
	}
	return nil
}

// Change adds the next change, in order of kv.ModRevision and then of sub. A
// kv.Version of 0 is a deletion.
func (im *Importer) Change(ctx context.Context, kv *mvccpb.KeyValue, sub uint32) error {
	v := version{key: kv.Key, at: locator{kv.ModRevision, sub}, number: kv.Version, created: kv.CreateRevision, lease: kv.Lease, value: kv.Value}
	if err := CheckImported(kv); err != nil {
		return err
	}
	if v.at.revision < max(im.last.revision, 1) || v.at.revision == im.last.revision && sub <= im.last.sub {
		return fmt.Errorf("revision %d is out of order", v.at.revision)
	}
	var old version
	if entry := im.index[string(v.key)].entry; entry != nil {
		if err := old.decodeIndexEntry(v.key, entry); err != nil {
			return err
		}
	}
	indexEntry, record := v.encode(old.appendSuccessorLinks(nil, v.at.revision, im.mark.Floor))
	im.batch.Put(schema.RecordBucket, v.recordKey, record)
	im.index[string(v.key)] = importedKey{slices.Clone(indexEntry), v.weight()} // without the value's buffer
	im.last, im.mark.Revision = v.at, max(im.mark.Revision, v.at.revision)
	return im.wrote(ctx, len(record))
}

// Lease adds a lease, which starts again at its full TTL.
func (im *Importer) Lease(ctx context.Context, id, ttl int64) error {
	storeLease(im.batch, LeaseChange{LeaseStamp: LeaseStamp{id, im.mark.Index}, TTL: min(max(ttl, minTTL), maxTTL)})
	return im.wrote(ctx, 0)
}

// User adds a user, and keeps u.
func (im *Importer) User(ctx context.Context, u *authpb.User) error {
	if err := auth.ImportUser(im.batch, u); err != nil {
		return err
	}
	return im.wrote(ctx, len(u.Name))
}

// Role adds a role, and keeps role.
func (im *Importer) Role(ctx context.Context, role *authpb.Role) error {
	if err := auth.ImportRole(im.batch, role); err != nil {
		return err
	}
	return im.wrote(ctx, len(role.Name))
}

// Auth sets whether authentication is enabled: see [auth.ImportSettings].
func (im *Importer) Auth(enabled bool, revision uint64, seed []byte) {
	auth.ImportSettings(im.batch, enabled, revision, seed)
}

// Finish writes the index and publishes the imported state.
func (im *Importer) Finish(ctx context.Context) error {
	var v version
	for _, key := range slices.Sorted(maps.Keys(im.index)) {
		imported := im.index[key]
		if err := v.decodeIndexEntry([]byte(key), imported.entry); err != nil {
			return err
		}
		im.batch.PutWeighted(schema.IndexBucket, v.key, imported.entry, imported.weight, false)
		if v.lease != 0 {
			im.batch.Put(schema.LeaseKeysBucket, leaseKey(v.lease, v.key), []byte{})
		}
		if err := im.wrote(ctx, len(key)); err != nil {
			return err
		}
	}
	im.batch.SetMark(im.mark)
	im.batch.Publish()
	return nil
}
