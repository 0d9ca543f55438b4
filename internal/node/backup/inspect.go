package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Status describes a backup or an etcd snapshot. Where `etcdutl snapshot status`
// has the same field, the JSON name is the same.
type Status struct {
	// Hash is the start of the file's SHA-256. It tells copies of a file apart.
	Hash            uint32 `json:"hash"`
	Revision        int64  `json:"revision"`
	CompactRevision int64  `json:"compactRevision"`
	Keys            int64  `json:"totalKey"` // that exist at Revision
	Size            int64  `json:"totalSize"`
	Format          string `json:"format"`
	AuthEnabled     bool   `json:"authEnabled"`
	// Mirror is set for a backup from before a migration's cut, which needs [Options.EtcdIsGone].
	Mirror bool `json:"mirror,omitempty"`
	// largestPut is the largest request that would write a key of an etcd snapshot again, in bytes.
	largestPut int
}

// CheckRewritable fails if a snapshot of etcd has a key that no request could write again.
func (s Status) CheckRewritable(limits state.Limits) error {
	if s.largestPut > limits.RequestBytes {
		return fmt.Errorf("it takes a request of %d bytes, and --max-request-bytes is %d", s.largestPut, limits.RequestBytes)
	}
	return nil
}

// Inspect checks a whole file and describes the state that a restore gives. It refuses one that cannot be restored.
func Inspect(ctx context.Context, path string, skipHashCheck bool) (Status, error) {
	s, err := openSource(ctx, path, skipHashCheck)
	if err != nil {
		return Status{}, fmt.Errorf("cannot read %s: %w", path, err)
	}
	defer s.file.Close()
	status := Status{Hash: binary.BigEndian.Uint32(s.digest), Size: s.size}
	err = s.read(
		func() error { return status.readBackup(ctx, s) },
		func(f etcdFile) error { return status.readEtcd(ctx, f) })
	if err != nil {
		return Status{}, fmt.Errorf("cannot read %s: %w", path, err)
	}
	return status, nil
}

func (s *Status) readBackup(ctx context.Context, from *source) (err error) {
	image, err := backend.OpenFile(from.file.Name())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, image.Close()) }()
	if err := image.Verify(ctx); err != nil {
		return err
	}
	job, err := state.JobIn(image)
	if err := cmp.Or(err, state.RequireWhole(image)); err != nil {
		return err
	}
	if job == 0 {
		return s.describe(ctx, image)
	}
	if err := s.describeAfterJob(ctx, from); err != nil {
		return fmt.Errorf("it was taken during a large write, which must be finished in a copy under $TMPDIR: %w", err)
	}
	return nil
}

func (s *Status) describeAfterJob(ctx context.Context, from *source) (err error) {
	work, err := os.MkdirTemp("", "swapline-status-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(work)) }()
	image, err := from.settle(ctx, filepath.Join(work, "state"), Options{AllowMissingWrites: true})
	if err != nil {
		return err
	}
	return errors.Join(s.describe(ctx, image), image.Close())
}

func (s *Status) describe(ctx context.Context, image *backend.Image) error {
	migration, err := state.MigrationOf(image)
	if err := cmp.Or(err, state.RequireCopied(image)); err != nil {
		return err
	}
	s.Mirror = migration.Mirrors()
	all, err := state.Query(ctx, image, state.Server, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, CountOnly: true})
	if err != nil {
		return err
	}
	s.Format, s.Keys = "swapline", all.(*pb.RangeResponse).Count
	s.Revision, s.CompactRevision = image.Mark().Revision, image.Mark().Floor
	s.AuthEnabled, err = auth.Enabled(image)
	return err
}

func (s *Status) readEtcd(ctx context.Context, f etcdFile) error {
	s.Format = "etcd " + cmp.Or(f.version(), "3.5 or earlier")
	s.Revision, s.CompactRevision = max(f.floor(), 1), f.floor()
	s.AuthEnabled = f.authEnabled()
	live := map[string]int{}
	err := f.changes(func(kv *mvccpb.KeyValue, _ uint32) error {
		s.Revision = max(s.Revision, kv.ModRevision)
		if kv.Version == 0 {
			delete(live, string(kv.Key))
		} else {
			live[string(kv.Key)] = proto.Size(&pb.PutRequest{Key: kv.Key, Value: kv.Value, Lease: kv.Lease})
		}
		return cmp.Or(state.CheckImported(kv), ctx.Err())
	})
	s.Keys = int64(len(live))
	for _, size := range live {
		s.largestPut = max(s.largestPut, size)
	}
	return cmp.Or(err,
		each(f, "lease", func([]byte, *pb.LeaseCheckpoint) error { return nil }),
		each(f, "authUsers", func(_ []byte, u *authpb.User) error { return auth.CheckImportedName(u.Name) }),
		each(f, "authRoles", func(_ []byte, r *authpb.Role) error { return auth.CheckImportedName(r.Name) }))
}
