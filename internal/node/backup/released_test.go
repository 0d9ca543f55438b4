package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// Each of releases names a zip file of what that release's own build left: the directories of three
// voters that were killed together, a backup, and a [testimony]. The first voter has all of the history
// in its log, the second has part of it in its file, and the third was down for the last part.
// TestMakingAReleasesSample made them. Never replace one; add another.
var releases = []string{"release-1", "release-2", "release-3", "release-4", "release-5", "release-6"}

// Each of archives names a zip file of a read replica's archive and a [testimony]. Release 4 brought archives.
// The last is from release 5 in a cluster that it held at version 3, where a long entry applied whole.
// TestMakingAnArchivesSample made them.
var archives = []string{"archive-release-4", "archive-release-5", "archive-release-6", "archive-version-3"}

const releaseVoters = 3

// A testimony is what a release said of its store.
type testimony struct {
	Survey string
	// Limits are the quotas and rate limits. Only samples made from release 5 on have them.
	Limits   string `json:",omitempty"`
	Revision int64  `json:",omitempty"`
	// Hash is that of the whole state at Index.
	Index uint64
	Hash  uint32
}

// A releaseSample is the directory into which a zip file was unpacked.
type releaseSample string

func (r releaseSample) voter(i int) string { return filepath.Join(string(r), fmt.Sprint("voter-", i)) }
func (r releaseSample) backup() string     { return filepath.Join(string(r), "backup.db") }
func (r releaseSample) archive() string    { return filepath.Join(string(r), "archive") }
func (r releaseSample) testimony() string  { return filepath.Join(string(r), "testimony.json") }

func forEachOf(t *testing.T, names []string, test func(t *testing.T, r releaseSample, want testimony)) {
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := releaseSample(t.TempDir())
			unpack(t, name, string(r))
			encoded, err := os.ReadFile(r.testimony())
			check(t, err)
			var want testimony
			check(t, json.Unmarshal(encoded, &want))
			test(t, r, want)
		})
	}
}

func (want testimony) holdsFor(t *testing.T, s store) {
	t.Helper()
	if diff := cmp.Diff(want.Survey, survey(t, s)); diff != "" {
		t.Errorf("(-the release +this build):\n%s", diff)
	}
}

// holdsAt is holdsFor with what only a running server can show.
func (want testimony) holdsAt(t *testing.T, s *server) {
	t.Helper()
	want.holdsFor(t, s)
	if want.Limits == "" {
		return
	}
	if diff := cmp.Diff(want.Limits, s.limits(clustertest.Binary(t))); diff != "" {
		t.Errorf("(-the release +this build):\n%s", diff)
	}
}

// operate runs one of a build's commands as root.
func (s *server) operate(build string, args ...string) string {
	return run(s.t, build, append(args, "--endpoints", s.ClientURL, "--user=root:root's")...)
}

func (s *server) limits(build string) string {
	return s.operate(build, "quota", "list") + s.operate(build, "rate", "list")
}

// Promises: upgrade-3.
func TestEachReleasesBackupRestores(t *testing.T) {
	forEachOf(t, releases, func(t *testing.T, r releaseSample, want testimony) {
		want.holdsFor(t, restore(t, r.backup(), Options{}))
	})
}

// Promises: upgrade-3.
func TestEachReleasesLogAppliesAsItDid(t *testing.T) {
	forEachOf(t, releases, func(t *testing.T, r releaseSample, want testimony) {
		for i := range releaseVoters - 1 {
			dir, err := datadir.Open(r.voter(i))
			check(t, err)
			t.Cleanup(func() { dir.Close() })
			file := openState(t, dir.Live())
			batch := file.Begin()
			for _, e := range entriesAfter(t, dir.Live(), file.Flushed(), t.Logf) {
				if entry := apply.FromLog(e); entry.Index <= want.Index {
					result, err := state.Apply(batch, entry.Index, entry.Term, entry.Command, false, new(state.Effects))
					check(t, err)
					check(t, state.ExtendDigest(batch, entry.Index, func(uint64) state.Fingerprint {
						return state.Fingerprint{Sum: entry.Fingerprint, Revision: result.Revision}
					}))
				}
			}
			batch.Publish()
			want.holdsFor(t, file)
			var got pb.HashResponse
			if check(t, file.ask(&pb.HashRequest{}, &got)); got.Hash != want.Hash {
				t.Errorf("voter %d has hash %x at index %d, and the release had %x", i, got.Hash, want.Index, want.Hash)
			}
		}
	})
}

// The directories are copies, and so must be accepted. TestFullStopUpgradesAnOlderRelease upgrades in place.
//
// Promises: upgrade-3.
func TestEachReleasesVotersServeTogether(t *testing.T) {
	forEachOf(t, releases, func(t *testing.T, r releaseSample, want testimony) {
		c := clustertest.New(t, cluster.Options{Size: releaseVoters})
		for i, n := range c.Nodes() {
			check(t, os.CopyFS(n.DataDir, os.DirFS(r.voter(i))))
			run(t, clustertest.Binary(t), "accept", "--keep-revision", "--data-dir", n.DataDir)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		check(t, c.StartAll())
		for _, n := range c.Nodes() {
			check(t, n.WaitHealthy(ctx))
			want.holdsAt(t, (&server{n, t, ctx}).login())
		}
	})
}

// Promises: upgrade-3.
func TestEachReleasesArchiveRestores(t *testing.T) {
	forEachOf(t, archives, func(t *testing.T, r releaseSample, want testimony) {
		c := clustertest.New(t, cluster.Options{Size: 1})
		n := c.Node(0)
		// A copy may lack its newest files, so its restore must name a point.
		run(t, clustertest.Binary(t), "snapshot", "restore", r.archive(),
			"--keep-revision", fmt.Sprint("--until=", want.Revision), "--name", n.Name, "--data-dir", n.DataDir)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		check(t, c.StartAll())
		check(t, n.WaitHealthy(ctx))
		want.holdsAt(t, (&server{n, t, ctx}).login())
	})
}
