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

// Each of releases names an archive of what that release's own build left: the directories of three
// voters that were killed together, a backup, and a [testimony]. The first voter has all of the history
// in its log, the second has part of it in its file, and the third was down for the last part.
// TestMakingAReleasesSample made them. Never replace one; add another.
var releases = []string{"release-1", "release-2", "release-3", "release-4"}

const releaseVoters = 3

// A testimony is what a release said of its store.
type testimony struct {
	Survey string
	// Hash is that of the whole state at Index.
	Index uint64
	Hash  uint32
}

// A releaseSample is the directory into which an archive was unpacked.
type releaseSample string

func (r releaseSample) voter(i int) string { return filepath.Join(string(r), fmt.Sprint("voter-", i)) }
func (r releaseSample) backup() string     { return filepath.Join(string(r), "backup.db") }
func (r releaseSample) testimony() string  { return filepath.Join(string(r), "testimony.json") }

func forEachRelease(t *testing.T, test func(t *testing.T, r releaseSample, want testimony)) {
	for _, name := range releases {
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

// Promises: upgrade-3.
func TestEachReleasesBackupRestores(t *testing.T) {
	forEachRelease(t, func(t *testing.T, r releaseSample, want testimony) {
		want.holdsFor(t, restore(t, r.backup(), Options{}))
	})
}

// Promises: upgrade-3.
func TestEachReleasesLogAppliesAsItDid(t *testing.T) {
	forEachRelease(t, func(t *testing.T, r releaseSample, want testimony) {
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
	forEachRelease(t, func(t *testing.T, r releaseSample, want testimony) {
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
			want.holdsFor(t, (&server{n, t, ctx}).login())
		}
	})
}
