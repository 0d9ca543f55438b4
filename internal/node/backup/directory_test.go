package backup

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/raftlog"
)

// Each directory in testdata is that of a killed member, whose file came by
// install and whose log goes on past it. Together, file and log hold the sample
// history: in "early" all of it is in the log, and in "late" most is in the file.
// TestMakingADirectory made them. Never replace one; add another.
var directories = []string{"directory-2-early", "directory-2-late", "directory-3-early", "directory-3-late"}

// unpack copies a recorded directory to a new path.
func unpack(t *testing.T, name, to string) {
	archive, err := zip.OpenReader(filepath.Join("testdata", name+".zip"))
	check(t, err)
	defer archive.Close()
	check(t, os.CopyFS(to, archive))
}

func TestStoredDirectoryReadsBack(t *testing.T) {
	for _, name := range directories {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			unpack(t, name, path)
			want, err := os.ReadFile(filepath.Join("testdata", name+".txt"))
			check(t, err)
			if diff := cmp.Diff(string(want), readBack(t, path)); diff != "" {
				t.Errorf("(-as written +as read):\n%s", diff)
			}
		})
	}
}

func TestStoredDirectoryServesOnceAccepted(t *testing.T) {
	for _, name := range directories {
		t.Run(name, func(t *testing.T) {
			n := clustertest.New(t, cluster.Options{Size: 1}).Node(0)
			unpack(t, name, n.DataDir)
			if out := run(t, clustertest.Binary(t), "accept", "--keep-revision", "--give-up=replica-1,replica-2,replica-3", "--data-dir", n.DataDir); !strings.Contains(out, "at revision 43 ") {
				t.Errorf("accept printed %s", out)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			check(t, n.Start())
			check(t, n.WaitHealthy(ctx))
			s := (&server{n, t, ctx}).login()
			wantSurvey(t, s)
			s.wantLeasesAtWork()
		})
	}
}

// readBack opens each part of a data directory, applies the log to the file, and
// requires the sample history. It describes what no client can see.
func readBack(t *testing.T, path string) string {
	var out strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&out, format+"\n", args...) }
	dir, err := datadir.Open(path)
	check(t, err)
	defer dir.Close()
	id, err := dir.Live().Identity()
	check(t, err)
	say("member %x of cluster %x since %d", id.Member, id.Cluster, id.Since)
	sayMembers(say, id.Members)

	verifyFile(t, dir.Live())
	file := openState(t, dir.Live())
	mark := file.Flushed()
	sayFile(file, say)
	entries := entriesAfter(t, dir.Live(), mark, say)
	batch := file.Begin()
	for _, e := range entries {
		entry := apply.FromLog(e)
		result, err := state.Apply(batch, entry.Index, entry.Term, entry.Command, false, new(state.Effects))
		check(t, errors.Join(err, result.Err))
	}
	batch.Publish()
	sayFile(file, say)
	wantSurvey(t, file)
	return out.String()
}

func verifyFile(t *testing.T, d datadir.Disk) {
	path, err := backend.NewestFile(d.State())
	check(t, err)
	image, err := backend.OpenFile(path)
	check(t, err)
	check(t, errors.Join(image.Verify(t.Context()), image.Close()))
}

// entriesAfter returns the part of the log that the file lacks, which must not be empty.
func entriesAfter(t *testing.T, d datadir.Disk, mark backend.Mark, say func(string, ...any)) []*raftpb.Entry {
	log, err := raftlog.Open(raftlog.Options{Dir: d.Log(), AllowCopy: true, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
	check(t, err)
	defer log.Close()
	first, _ := log.FirstIndex()
	last, _ := log.LastIndex()
	hard := log.HardState()
	say("log %d to %d, term %d, vote %x, commit %d, counter %d, note %s", first, last, hard.GetTerm(), hard.GetVote(), hard.GetCommit(), log.Counter(), log.Note())
	if term, err := log.Term(mark.Index); err != nil || term != mark.Term || last <= mark.Index {
		t.Fatalf("the log, %d to %d, does not go on from %+v: term %d, %v", first, last, mark, term, err)
	}
	entries, err := log.Entries(mark.Index+1, last+1, math.MaxUint64)
	check(t, err)
	return entries
}

// Replicas of different versions compare hashes, so the hash is a stored format too.
func sayFile(file restored, say func(string, ...any)) {
	v := file.Pin()
	defer v.Release()
	hash, err := state.Hash(file.t.Context(), v)
	check(file.t, err)
	members, err := state.Members(v)
	check(file.t, err)
	mark := v.Mark()
	say("state at index %d, term %d, revision %d, floor %d: hash %x", mark.Index, mark.Term, mark.Revision, mark.Floor, hash)
	sayMembers(say, members)
}

func sayMembers(say func(string, ...any), members []state.Member) {
	for _, m := range members {
		say("  %x %q at %q and %q, learner %v, claim %x", m.ID, m.Name, m.PeerURLs, m.ClientURLs, m.Learner, m.Claim)
	}
}

// wantLeasesAtWork requires that revoking a lease of the sample history deletes its keys.
func (s *server) wantLeasesAtWork() {
	var revoked pb.LeaseRevokeResponse
	check(s.t, s.ask(&pb.LeaseRevokeRequest{ID: 2}, &revoked))
	if deleted := s.events(44, 44); revoked.Header.Revision != 44 || len(deleted) != 2 {
		s.t.Errorf("revoking a restored lease gave %v and %v", &revoked, deleted)
	}
}
