package backup

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.uber.org/goleak"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

// The files in testdata hold the same history, whose survey is survey.txt. The
// external tests made them: etcd-* with those releases of etcd, and swapline-*
// with those formats of our own. Never replace one; add another.
var samples = []string{"etcd-3.5.21", "etcd-3.6.4", "etcd-3.7.4", "swapline-2", "swapline-3"}

func sample(t *testing.T, name string) []byte {
	packed, err := os.ReadFile(filepath.Join("testdata", name+".db.gz"))
	check(t, err)
	r, err := gzip.NewReader(bytes.NewReader(packed))
	check(t, err)
	data, err := io.ReadAll(r)
	check(t, err)
	return data
}

func saved(t *testing.T, data []byte) string {
	path := filepath.Join(t.TempDir(), "snapshot.db")
	check(t, os.WriteFile(path, data, 0o600))
	return path
}

func (r restored) backup() []byte {
	checkpoint, err := r.Checkpoint(r.t.Context())
	check(r.t, err)
	defer checkpoint.Release()
	var out bytes.Buffer
	check(r.t, Write(&out, checkpoint))
	if int64(out.Len()) != Size(checkpoint) || out.Len()%512 != sha256.Size {
		r.t.Fatalf("wrote %d bytes, after promising %d", out.Len(), Size(checkpoint))
	}
	return out.Bytes()
}

func wantSurvey(t *testing.T, s store) {
	t.Helper()
	want, err := os.ReadFile(filepath.Join("testdata", "survey.txt"))
	check(t, err)
	if diff := cmp.Diff(string(want), survey(t, s)); diff != "" {
		t.Fatalf("the store differs from what etcd answered (-etcd +got):\n%s", diff)
	}
}

func forEachSample(t *testing.T, test func(t *testing.T, data []byte)) {
	for _, name := range samples {
		t.Run(name, func(t *testing.T) { test(t, sample(t, name)) })
	}
}

func TestRestoreKeepsEverything(t *testing.T) {
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())
	forEachSample(t, func(t *testing.T, data []byte) {
		path := saved(t, data)
		r := restore(t, path, Options{})
		wantSurvey(t, r)
		wantSurvey(t, restore(t, saved(t, r.backup()), Options{}))

		var login pb.AuthenticateResponse
		check(t, r.ask(auth.Login(&pb.AuthenticateRequest{Name: "alice", Password: "alice's"}), &login))
		fellow := restore(t, path, Options{})
		if fellow.seed.Contents != r.seed.Contents {
			t.Errorf("two restores of one file differ: %+v and %+v", r.seed, fellow.seed)
		}
		alice := auth.Present(fellow.completeLogin(login.Token), "")
		check(t, fellow.askAs(alice, &pb.RangeRequest{Key: []byte("a")}, &pb.RangeResponse{}))
		if err := fellow.askAs(alice, &pb.RangeRequest{Key: []byte("hot")}, &pb.RangeResponse{}); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
			t.Errorf("alice read another's key: %v", err)
		}
	})
}

// completeLogin opens the session that a login needs.
func (r restored) completeLogin(claim string) (token string) {
	command, tokenAt := state.OpenSession(auth.ClockReading{TTL: time.Hour}, claim, "", time.Hour)
	b := r.Begin()
	result, err := state.Apply(b, b.Mark().Index+1, b.Mark().Term, command, true, new(state.Effects))
	check(r.t, errors.Join(err, result.Err))
	b.Publish()
	return tokenAt(result.Index)
}

func TestInspect(t *testing.T) {
	for i, format := range []string{"etcd 3.5 or earlier", "etcd 3.6.0", "etcd 3.7.0", "swapline", "swapline"} {
		data := sample(t, samples[i])
		got, err := Inspect(t.Context(), saved(t, data), false)
		check(t, err)
		want := Status{Hash: got.Hash, Revision: 43, CompactRevision: 7, Keys: 4, Size: int64(len(data) - sha256.Size), Format: format, AuthEnabled: true, largestPut: got.largestPut}
		if got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestBumpedRevisionIsCompacted(t *testing.T) {
	forEachSample(t, func(t *testing.T, data []byte) {
		r := restore(t, saved(t, data), Options{BumpRevision: 1000})
		check(t, r.AwaitSwept(t.Context(), 1043))
		var reply pb.RangeResponse
		check(t, r.ask(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}, &reply))
		if reply.Header.Revision != 1043 || len(reply.Kvs) != 4 {
			t.Errorf("got %v", &reply)
		}
		if err := r.ask(&pb.RangeRequest{Key: []byte("a"), Revision: 1042}, &reply); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			t.Errorf("a read before the bump gave %v", err)
		}
	})
}

func TestFileWithoutChecksumNeedsTheFlag(t *testing.T) {
	forEachSample(t, func(t *testing.T, data []byte) {
		path := saved(t, data[:len(data)-sha256.Size])
		wantCleanFailure(t.Context(), t, path, Options{}, "--skip-hash-check")
		opts := Options{SkipHashCheck: true}
		if strings.Contains(t.Name(), "swapline") { // a replica's file is the same just after a swap
			wantCleanFailure(t.Context(), t, path, opts, "--allow-missing-writes")
			opts.AllowMissingWrites = true
		}
		wantSurvey(t, restore(t, path, opts))
	})
}

func wantCleanFailure(ctx context.Context, t *testing.T, path string, opts Options, want string) {
	t.Helper()
	dataDir := filepath.Join(t.TempDir(), "new", "data")
	_, failure := Restore(ctx, path, dataDir, opts)
	if failure == nil || !strings.Contains(failure.Error(), want) {
		t.Errorf("got %v, want an error with %q", failure, want)
	}
	var left []string
	_ = fs.WalkDir(os.DirFS(dataDir), ".", func(name string, _ fs.DirEntry, err error) error { // it may be missing
		if name != "." {
			left = append(left, name)
		}
		return err
	})
	mark := []string{lockName, datadir.RestoringName}
	if ctx.Err() != nil { // it never began
		mark = nil
	}
	if !slices.Equal(left, mark) {
		t.Errorf("after %v, %v is left, and not %v", failure, left, mark)
	}
}

func TestBadFilesLeaveOnlyTheMarkOfARestore(t *testing.T) {
	forEachSample(t, func(t *testing.T, data []byte) {
		flipped := slices.Clone(data)
		flipped[len(data)/2] ^= 1
		zeroed := slices.Clone(data)
		clear(zeroed[len(data)/2:])
		lenient := Options{SkipHashCheck: true, AllowMissingWrites: true}
		for _, c := range []struct {
			data []byte
			opts Options
			want string
		}{
			{nil, Options{}, "truncated"},
			{nil, lenient, "empty"},
			{data[:len(data)-1], Options{}, "truncated"},
			{data[:len(data)-512], Options{}, "checksum does not match"},
			{flipped, Options{}, "checksum does not match"},
			{data[:len(data)-5000], lenient, "truncated"},
			{zeroed, lenient, "damaged"},
			{bytes.Repeat([]byte("not a snapshot\n"), 9000), lenient, "not a snapshot"},
			{data, Options{BumpRevision: 1 << 63}, "too large"},
		} {
			path := saved(t, c.data)
			wantCleanFailure(t.Context(), t, path, c.opts, c.want)
			if _, err := Inspect(t.Context(), path, c.opts.SkipHashCheck); err == nil && c.opts.BumpRevision == 0 {
				t.Errorf("Inspect passed a file that is refused with %q", c.want)
			}
		}
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		wantCleanFailure(cancelled, t, saved(t, data), Options{}, "canceled")
	})
}

func TestRestoreNeverOverwrites(t *testing.T) {
	path, dataDir := saved(t, sample(t, "swapline-2")), t.TempDir()
	check(t, os.MkdirAll(filepath.Join(dataDir, "restoring", "state", "left by a kill"), 0o700))
	_, err := Restore(t.Context(), path, dataDir, Options{})
	check(t, err)
	if _, err := Restore(t.Context(), path, dataDir, Options{}); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Errorf("a second restore gave %v", err)
	}
	_, err = os.Stat(filepath.Join(dataDir, "replica", "identity.json"))
	check(t, err)
}
