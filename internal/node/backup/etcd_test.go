package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"strings"
	"testing"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
)

type etcdEntry struct {
	bucket     string
	key, value []byte
}

func etcdRevision(revision uint64) []byte {
	return append(append(binary.BigEndian.AppendUint64(nil, revision), '_'), make([]byte, 8)...)
}

// editedEtcd returns a sample with more entries, and without its checksum.
func editedEtcd(t *testing.T, entries ...etcdEntry) string {
	data := sample(t, "etcd-3.7.4")
	path := saved(t, data[:len(data)-sha256.Size])
	db, err := bbolt.Open(path, 0o600, nil)
	check(t, err)
	check(t, db.Update(func(tx *bbolt.Tx) (err error) {
		for _, e := range entries {
			err = errors.Join(err, tx.Bucket([]byte(e.bucket)).Put(e.key, e.value))
		}
		return err
	}))
	check(t, db.Close())
	return path
}

func TestCompactionThatEtcdHadNotFinished(t *testing.T) {
	scheduled := func(revision uint64) etcdEntry {
		return etcdEntry{"meta", []byte("scheduledCompactRev"), etcdRevision(revision)}
	}
	for name, c := range map[string]struct {
		entries         []etcdEntry
		floor, revision int64
		hot             string
	}{
		"interrupted":       {[]etcdEntry{scheduled(20)}, 20, 43, "8"},
		"raised by etcdutl": {[]etcdEntry{scheduled(500), {"key", etcdRevision(500), []byte{}}}, 500, 500, "31"},
	} {
		t.Run(name, func(t *testing.T) {
			r := restore(t, editedEtcd(t, c.entries...), Options{SkipHashCheck: true})
			check(t, r.AwaitSwept(t.Context(), c.floor))
			var reply pb.RangeResponse
			check(t, r.ask(&pb.RangeRequest{Key: []byte("hot"), Revision: c.floor}, &reply))
			if reply.Header.Revision != c.revision || string(reply.Kvs[0].Value) != c.hot {
				t.Errorf("at the floor: %v", &reply)
			}
			if err := r.ask(&pb.RangeRequest{Key: []byte("hot"), Revision: c.floor - 1}, &reply); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
				t.Errorf("below the floor: %v", err)
			}
		})
	}
}

func TestEtcdFilesThatCannotBeImported(t *testing.T) {
	long, err := proto.Marshal(&mvccpb.KeyValue{Key: make([]byte, schema.MaxKeyBytes+1), Version: 1, CreateRevision: 44})
	check(t, err)
	for want, entry := range map[string]etcdEntry{
		"reads up to 3.7":             {"meta", []byte("storageVersion"), []byte("3.8.0")},
		"revision 44 has 32001 bytes": {"key", etcdRevision(44), long},
		"malformed entry":             {"authUsers", []byte("u"), []byte{0xff}},
		"malformed revision":          {"key", []byte("short"), []byte{}},
	} {
		wantCleanFailure(t.Context(), t, editedEtcd(t, entry), Options{SkipHashCheck: true}, want)
		if _, err := Inspect(t.Context(), editedEtcd(t, entry), true); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("Inspect: got %v, want %q", err, want)
		}
	}
}
