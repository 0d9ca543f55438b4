package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"time"

	"github.com/coreos/go-semver/semver"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// A key of etcd's "key" bucket is a revision, an underscore and a place in that
// revision, with one more byte if the change is a deletion.
const etcdRevisionBytes = 8 + 1 + 8

// firstUnknownEtcd is the first storage version whose layout has not been checked.
var firstUnknownEtcd = semver.Version{Major: 3, Minor: 8}

// An etcdFile reads a database in etcd's layout.
type etcdFile struct{ tx *bbolt.Tx }

// read calls the function for the layout that the image has.
func (s *source) read(ours func() error, etcd func(etcdFile) error) error {
	if btree.Recognizes(s.file) {
		return ours()
	}
	isEtcd := false
	err := s.view(func(tx *bbolt.Tx) error {
		if isEtcd = tx.Bucket([]byte("key")) != nil; !isEtcd {
			return nil
		}
		f := etcdFile{tx}
		if err := f.checkVersion(); err != nil {
			return err
		}
		return etcd(f)
	})
	if err != nil || isEtcd {
		return err
	}
	return ours()
}

// view opens the image with bbolt, which panics or faults on a broken page.
func (s *source) view(read func(*bbolt.Tx) error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", vfs.ErrDamaged, cause)
		}
	}()
	if s.size == 0 {
		return errors.New("it is empty")
	}
	db, err := bbolt.Open(s.file.Name(), 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return fmt.Errorf("it is not a snapshot, or a server is using it: %w", err)
	}
	defer db.Close()
	return db.View(func(tx *bbolt.Tx) error {
		if tx.Size() > s.size {
			return fmt.Errorf("%w: it is truncated, with %d of %d bytes", vfs.ErrDamaged, s.size, tx.Size())
		}
		return read(tx)
	})
}

func (f etcdFile) get(bucket, key string) []byte {
	if b := f.tx.Bucket([]byte(bucket)); b != nil {
		return b.Get([]byte(key))
	}
	return nil
}

// number reads an entry that starts with a big-endian integer, or returns 0.
func (f etcdFile) number(bucket, key string) uint64 {
	if value := f.get(bucket, key); len(value) >= 8 {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// version is empty before etcd 3.6.
func (f etcdFile) version() string { return string(f.get("meta", "storageVersion")) }

func (f etcdFile) checkVersion() error {
	if f.version() == "" {
		return nil
	}
	if v, err := semver.NewVersion(f.version()); err != nil || !v.LessThan(firstUnknownEtcd) {
		return fmt.Errorf("%w: it is from etcd %q, and this build reads up to 3.7", vfs.ErrVersion, f.version())
	}
	return nil
}

func (f etcdFile) authEnabled() bool { return string(f.get("auth", "authEnabled")) == "\x01" }

// floor counts a compaction that etcd had begun and not finished.
func (f etcdFile) floor() int64 {
	return max(int64(f.number("meta", "scheduledCompactRev")), int64(f.number("meta", "finishedCompactRev")), 0)
}

type message[M any] interface {
	*M
	proto.Message
}

// each decodes every entry of a bucket into a new M.
func each[M any, P message[M]](f etcdFile, bucket string, visit func(key []byte, m P) error) error {
	return eachFrom(f, bucket, nil, visit)
}

func eachFrom[M any, P message[M]](f etcdFile, bucket string, first []byte, visit func(key []byte, m P) error) error {
	b := f.tx.Bucket([]byte(bucket))
	if b == nil {
		return nil
	}
	cursor := b.Cursor()
	for key, value := cursor.Seek(first); key != nil; key, value = cursor.Next() {
		m := P(new(M))
		if proto.Unmarshal(value, m) != nil {
			return fmt.Errorf("%w: a malformed entry in etcd's %s bucket", vfs.ErrDamaged, bucket)
		}
		if err := visit(key, m); err != nil {
			return err
		}
	}
	return nil
}

// changes visits etcd's history in order. A deletion has a Version of 0.
func (f etcdFile) changes(visit func(kv *mvccpb.KeyValue, sub uint32) error) error {
	return f.changesFrom(nil, visit)
}

func (f etcdFile) changesFrom(first []byte, visit func(kv *mvccpb.KeyValue, sub uint32) error) error {
	return eachFrom(f, "key", first, func(key []byte, kv *mvccpb.KeyValue) error {
		if len(key) < etcdRevisionBytes || binary.BigEndian.Uint64(key[9:]) > math.MaxUint32 {
			return fmt.Errorf("%w: a malformed revision", vfs.ErrDamaged)
		}
		if len(kv.Key) == 0 {
			return nil // etcdutl marks a raised revision so, and sets the floor to it
		}
		if len(key) > etcdRevisionBytes {
			kv = &mvccpb.KeyValue{Key: kv.Key}
		}
		kv.ModRevision = int64(binary.BigEndian.Uint64(key))
		return visit(kv, uint32(binary.BigEndian.Uint64(key[9:])))
	})
}

// importInto copies everything but the members and alarms into a blank file.
func (f etcdFile) importInto(ctx context.Context, h *backend.Handle, digest []byte) error {
	im := state.NewImporter(h, max(f.number("meta", "consistent_index"), 1), f.floor())
	if err := f.changes(func(kv *mvccpb.KeyValue, sub uint32) error { return im.Change(ctx, kv, sub) }); err != nil {
		return err
	}
	// A stored lease's type is in etcd's server module. Its ID and TTL have the
	// field numbers and types of a checkpoint's two fields.
	if err := each(f, "lease", func(_ []byte, l *pb.LeaseCheckpoint) error { return im.Lease(ctx, l.ID, l.Remaining_TTL) }); err != nil {
		return err
	}
	if err := each(f, "authUsers", func(_ []byte, u *authpb.User) error { return im.User(ctx, u) }); err != nil {
		return err
	}
	if err := each(f, "authRoles", func(_ []byte, r *authpb.Role) error { return im.Role(ctx, auth.WithoutVoidPermissions(r)) }); err != nil {
		return err
	}
	im.Auth(f.authEnabled(), f.number("auth", "authRevision"), digest)
	return im.Finish(ctx)
}
