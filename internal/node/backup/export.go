package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/quota"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/vfs"
)

const (
	// exportBatchBytes is about how much one of bbolt's transactions holds in memory.
	exportBatchBytes = 8 << 20
	// entryOverhead is about what an entry costs there beyond its own bytes.
	entryOverhead = 200
)

var etcdBuckets = []string{"key", "meta", "lease", "alarm", "cluster", "members", "members_removed", "auth", "authUsers", "authRoles"}

// Export writes the state that a restore of a backup would give as a snapshot of etcd 3.5, which later
// versions read too. The target must not exist, and appears only once it is whole.
func Export(ctx context.Context, path, target string, opts Options) (mark backend.Mark, size int64, err error) {
	if err := requireAbsent(target); err != nil {
		return mark, 0, err
	}
	work, err := os.MkdirTemp(filepath.Dir(target), filepath.Base(target)+".*.part")
	if err != nil {
		return mark, 0, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(work)) }()
	s, err := openSource(ctx, path, opts.SkipHashCheck)
	if err != nil {
		return mark, 0, err
	}
	defer s.file.Close()
	image, err := s.settle(ctx, filepath.Join(work, "state"), opts)
	if err != nil {
		return mark, 0, err
	}
	defer func() { err = errors.Join(err, image.Close()) }()
	if mark = image.Mark(); mark.Index == 0 {
		return mark, 0, errBlank
	}
	if limits, err := quota.Count(image); err != nil {
		return mark, 0, err
	} else if opts.NoteLimits != nil {
		opts.NoteLimits(limits)
	}
	draft := filepath.Join(work, "db")
	if size, err = writeEtcdImage(ctx, image, draft); err != nil {
		return mark, 0, err
	}
	if err := cmp.Or(appendDigest(ctx, draft, size), requireAbsent(target)); err != nil {
		return mark, 0, err
	}
	if err := os.Rename(draft, target); err != nil {
		return mark, 0, err
	}
	return mark, size + sha256.Size, vfs.SyncDir(stepSync, filepath.Dir(target))
}

// settle opens a copy of a backup, made in dir, that is verified, in today's format and free of jobs.
func (s *source) settle(ctx context.Context, dir string, opts Options) (*backend.Image, error) {
	err := s.read(
		func() error { return s.buildState(ctx, dir, opts) },
		func(etcdFile) error { return errors.New("it is a snapshot of etcd already") })
	if err != nil {
		return nil, err
	}
	settled, err := backend.NewestFile(dir)
	if err != nil {
		return nil, err
	}
	return backend.OpenFile(settled)
}

func requireAbsent(target string) error {
	switch _, err := os.Lstat(target); {
	case err == nil:
		return fmt.Errorf("%s exists: move it aside, or give another name", target)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	_, err := os.Stat(filepath.Dir(target))
	return err
}

// appendDigest cuts off the room that bbolt took in advance, and appends the checksum.
func appendDigest(ctx context.Context, path string, size int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Truncate(size); err != nil {
		return err
	}
	digest := sha256.New()
	if err := (&source{file: file, size: size}).copyTo(ctx, digest); err != nil {
		return err
	}
	if _, err := file.WriteAt(digest.Sum(nil), size); err != nil {
		return err
	}
	return file.Sync()
}

func writeEtcdImage(ctx context.Context, r backend.Reader, path string) (size int64, err error) {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoSync: true, NoGrowSync: true})
	if err != nil {
		return 0, err
	}
	w := etcdWriter{ctx: ctx, db: db}
	defer func() {
		if w.tx != nil {
			_ = w.tx.Rollback() // fails only if it has ended
		}
		err = errors.Join(err, db.Close())
	}()
	if w.tx, err = db.Begin(true); err != nil {
		return 0, err
	}
	for _, name := range etcdBuckets {
		if _, err := w.tx.CreateBucket([]byte(name)); err != nil {
			return 0, err
		}
	}
	for _, part := range []func(backend.Reader) error{w.keys, w.leases, w.accounts} {
		if err := part(r); err != nil {
			return 0, err
		}
	}
	if err := w.commit(); err != nil {
		return 0, err
	}
	return w.tx.Size(), nil
}

// An etcdWriter fills a database in etcd's layout, a batch at a time. After an error it writes nothing.
type etcdWriter struct {
	ctx     context.Context
	db      *bbolt.DB
	tx      *bbolt.Tx
	pending int
	err     error
}

func (w *etcdWriter) commit() (err error) {
	if err := cmp.Or(context.Cause(w.ctx), w.tx.Commit()); err != nil {
		return err
	}
	w.tx, err = w.db.Begin(true)
	w.pending = 0
	return err
}

// put keeps value.
func (w *etcdWriter) put(bucket string, key, value []byte) {
	if w.err != nil {
		return
	}
	b := w.tx.Bucket([]byte(bucket))
	b.FillPercent = 1 // entries come in order
	w.err = b.Put(key, value)
	if w.pending += len(key) + len(value) + entryOverhead; w.err == nil && w.pending >= exportBatchBytes {
		w.err = w.commit()
	}
}

func (w *etcdWriter) putMessage(bucket string, key []byte, m proto.Message) error {
	value, err := proto.Marshal(m)
	w.err = cmp.Or(w.err, err)
	w.put(bucket, key, value)
	return w.err
}

func bigEndian(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

func revisionKey(revision int64, sub uint32) []byte {
	key := binary.BigEndian.AppendUint64(make([]byte, 0, etcdRevisionBytes+1), uint64(revision))
	return binary.BigEndian.AppendUint64(append(key, '_'), uint64(sub))
}

func (w *etcdWriter) keys(r backend.Reader) error {
	mark := r.Mark()
	// A term and no storage version is how etcd knows the layout of 3.5.
	w.put("meta", []byte("consistent_index"), bigEndian(mark.Index))
	w.put("meta", []byte("term"), bigEndian(max(mark.Term, 1)))
	if mark.Floor > 0 {
		w.put("meta", []byte("scheduledCompactRev"), revisionKey(mark.Floor, 0))
		w.put("meta", []byte("finishedCompactRev"), revisionKey(mark.Floor, 0))
	}
	newest := int64(1)
	err := state.Changes(r, func(kv *mvccpb.KeyValue, sub uint32) error {
		newest = max(newest, kv.ModRevision)
		key := revisionKey(kv.ModRevision, sub)
		if kv.Version == 0 {
			key, kv = append(key, 't'), &mvccpb.KeyValue{Key: kv.Key}
		}
		return w.putMessage("key", key, kv)
	})
	if newest < mark.Floor { // etcdutl bumps from the last entry, whatever the floor, and marks a raised revision so itself
		newest = mark.Floor
		w.put("key", revisionKey(newest, 0), []byte{})
	}
	if err == nil && newest != max(mark.Revision, 1) { // etcd stores no revision but those of its changes and its floor
		return fmt.Errorf("%w: it is at revision %d, and its history ends at %d", vfs.ErrDamaged, mark.Revision, newest)
	}
	return cmp.Or(err, w.err)
}

func (w *etcdWriter) leases(r backend.Reader) error {
	err := state.Leases(r, func(l state.LeaseChange) {
		// The type stands in for etcd's own, as in importInto.
		_ = w.putMessage("lease", bigEndian(uint64(l.ID)), &pb.LeaseCheckpoint{ID: l.ID, Remaining_TTL: l.TTL}) // w.err has it
	})
	return cmp.Or(err, w.err)
}

func (w *etcdWriter) accounts(r backend.Reader) error {
	enabled, revision, err := auth.Export(r,
		func(u *authpb.User) error { return w.putMessage("authUsers", u.Name, u) },
		func(role *authpb.Role) error { return w.putMessage("authRoles", role.Name, role) })
	flag := []byte{0}
	if enabled {
		flag[0] = 1
	}
	w.put("auth", []byte("authEnabled"), flag)
	w.put("auth", []byte("authRevision"), bigEndian(revision))
	return cmp.Or(err, w.err)
}
