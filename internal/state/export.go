package state

import (
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/storage/backend"
)

// Changes lends visit what an [Importer] would need to rebuild r's keys and history: every
// change that compaction keeps, in order. A kv.Version of 0 is a deletion.
func Changes(r backend.Reader, visit func(kv *mvccpb.KeyValue, sub uint32) error) error {
	k := keyspaceOf(r)
	return k.records(locator{}, func(v *version) (bool, error) {
		if compacted, err := k.compacted(v); err != nil || compacted {
			return true, err
		}
		return true, visit(v.keyValue(), v.at.sub)
	})
}
