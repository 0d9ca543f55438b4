package archive

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/vfs"
)

const fixtureDir = "testdata/format2"

// The fixture was written by a read replica, and must stay readable. Its files end at these revisions:
//
//	0  1   no changes
//	1  1   the base
//	2  3   a=1, b=2
//	3  5   a=3, b deleted
//	4  11  l1 to l6 put, each with a lease
//	5  17  one entry expires the six leases
//	6  18  a=4
func fixture(t *testing.T) (dir string, files catalog) {
	dir = t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(fixtureDir)))
	files, err := list(dir)
	must(t, err)
	must(t, head{files[len(files)-1], time.Now()}.write(dir))
	lock, err := vfs.Lock(dir) // as its replica does
	must(t, err)
	t.Cleanup(func() { must(t, lock.Close()) })
	return dir, files
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// restore returns the revision and the keys that a restore gives.
func restore(t *testing.T, dir, until string) (string, error) {
	t.Helper()
	var target Target
	if until != "" {
		var err error
		target, err = ParseTarget(until)
		must(t, err)
	}
	dataDir := filepath.Join(t.TempDir(), "data")
	point, err := Restore(t.Context(), Dir(dir), dataDir, target, backup.Options{KeepRevision: true}, new(Progress))
	if err != nil {
		if _, missing := os.Stat(filepath.Join(dataDir, datadir.RestoringName)); missing != nil || datadir.LiveIn(dataDir).Exists() {
			t.Errorf("a replica could start after a restore that failed with %q", err)
		}
		return "", err
	}
	restored, err := datadir.Open(dataDir)
	must(t, err)
	defer restored.Close()
	path, err := backend.NewestFile(restored.Live().State())
	must(t, err)
	image, err := backend.OpenFile(path)
	must(t, err)
	defer func() { must(t, image.Close()) }()
	if image.Mark().Revision != point.Revision {
		t.Errorf("the file has revision %d, and the restore reported %v", image.Mark().Revision, point)
	}
	all, err := state.Query(t.Context(), image, state.Server, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	must(t, err)
	found := fmt.Sprint(point.Revision, ":")
	for _, kv := range all.(*pb.RangeResponse).Kvs {
		found += fmt.Sprintf(" %s=%s", kv.Key, kv.Value)
	}
	return found, nil
}

func TestTheFixtureRestoresToEachKindOfPoint(t *testing.T) {
	dir, _ := fixture(t)
	const leased = "11: a=3 l1=x l2=x l3=x l4=x l5=x l6=x"
	for until, want := range map[string]string{
		"": "18: a=4", "1": "1:", "2": "2: a=1", "4": "4: a=3 b=2", "11": leased, "14": leased, "17": "17: a=3",
		"2027-01-08T16:55:46.794Z": "1:", "2027-01-08T16:55:46.795Z": "3: a=1 b=2", "2027-01-08 17:55:52+01:00": leased,
	} {
		if got, err := restore(t, dir, until); got != want {
			t.Errorf("until %q gave %q and %v, want %q", until, got, err, want)
		}
	}
}

func TestADamagedOrIncompleteArchiveIsRefusedWithItsLastPoint(t *testing.T) {
	rewrite := func(change func([]byte) []byte) func(string) error {
		return func(path string) error {
			data, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path, change(data), 0o600))
		}
	}
	harms := map[string]func(path string) error{
		"missing":   os.Remove,
		"emptied":   rewrite(func([]byte) []byte { return nil }),
		"cut short": rewrite(func(b []byte) []byte { return b[:len(b)-1] }),
		"flipped":   rewrite(func(b []byte) []byte { b[len(b)/2] ^= 1; return b }),
		"replaced": func(path string) error {
			others, _ := filepath.Glob(filepath.Join(filepath.Dir(path), "*-r1-*.changes"))
			return os.Rename(others[0], path)
		},
	}
	for name, harm := range harms {
		for victim, last := range map[int]string{1: "", 2: "1", 4: "5", 6: "17"} {
			t.Run(fmt.Sprint(name, "/", victim), func(t *testing.T) {
				dir, files := fixture(t)
				must(t, harm(filepath.Join(dir, files[victim].name())))
				want := "pass --until " + last
				if last == "" {
					want = "no point can be restored"
				}
				_, inspected := Inspect(t.Context(), Dir(dir), new(Progress))
				_, newest := restore(t, dir, "")
				_, named := restore(t, dir, "18")
				for _, err := range []error{inspected, newest, named} {
					if err == nil || !strings.HasSuffix(err.Error(), want) {
						t.Errorf("got %v, want %q", err, want)
					}
				}
				if got, err := restore(t, dir, last); last != "" && !strings.HasPrefix(got, last+":") {
					t.Errorf("the last point gave %q and %v", got, err)
				}
			})
		}
	}
}

func TestAnOlderBaseStandsInForADamagedOne(t *testing.T) {
	dir, files := fixture(t)
	newer := files[3]
	newer.kind, newer.after = kindBase, 0
	must(t, os.WriteFile(filepath.Join(dir, newer.name()), []byte("half a copy"), 0o600))
	if got, err := restore(t, dir, ""); got != "18: a=4" {
		t.Errorf("got %q and %v", got, err)
	}
	if status, err := Inspect(t.Context(), Dir(dir), new(Progress)); err == nil || len(status.Damaged) != 1 {
		t.Errorf("the status is %+v and %v, want one damaged file", status, err)
	}
}

func TestALaterFormatIsNotTakenForDamage(t *testing.T) {
	data := order.AppendUint32([]byte(magic), formatVersion+1)
	if _, err := decodeChanges(order.AppendUint32(data, crc32.Checksum(data, castagnoli)), file{}); !errors.Is(err, vfs.ErrVersion) {
		t.Errorf("got %v", err)
	}
}

func TestPruningKeepsAllThatTheCutoffNeeds(t *testing.T) {
	at := func(k kind, second int64, after, through uint64) file {
		return file{kind: k, cluster: 1, after: after, end: Point{Time: time.Unix(second, 0), Index: through}}
	}
	files := catalog{
		at(kindBase, 1, 0, 10), at(kindChanges, 2, 10, 20), at(kindChanges, 3, 20, 30), at(kindBase, 4, 0, 25),
		at(kindChanges, 5, 30, 40), at(kindBase, 6, 0, 40),
	}
	for cutoff, expired := range map[int64]int{0: 0, 3: 0, 4: 2, 5: 2, 100: 5} {
		if got := expiredAt(files, cutoff); !slices.Equal(got, files[:expired]) {
			t.Errorf("at %d, %v have expired, want the first %d", cutoff, got, expired)
		}
	}
}

func TestALaterClusterIsTheNewestWhateverTheClockSaid(t *testing.T) {
	dir := t.TempDir()
	write := func(k kind, owner, cluster uint64, second int64, after, through uint64) (catalog, file) {
		f := file{kind: k, cluster: cluster, owner: owner, era: cluster, after: after, end: Point{Time: time.Unix(second, 0).UTC(), Index: through}}
		must(t, os.WriteFile(filepath.Join(dir, f.name()), nil, 0o600))
		files, err := list(dir)
		must(t, err)
		if newest := files.newest().last; newest.cluster != cluster || newest.end.Index != through {
			t.Fatalf("after %s, the newest point is at %d in cluster %d", f.name(), newest.end.Index, newest.cluster)
		}
		return files, f
	}
	write(kindBase, 7, 1, 1, 0, 10)
	write(kindChanges, 7, 1, 9000, 10, 20) // the clock is far ahead
	write(kindBase, 7, 1, 9001, 0, 20)
	write(kindBase, 7, 2, 5, 0, 3)
	write(kindChanges, 7, 2, 6, 3, 4)
	files, _ := write(kindChanges, 7, 2, 7, 5, 6) // after a gap
	if nearest, _ := files.cover(files.newest()); nearest[0].cluster != 2 {
		t.Errorf("the last point before the gap is %v", nearest)
	}
	if got := expiredAt(files, 5); !slices.Equal(got, files[:3]) {
		t.Errorf("%v have expired, want the old cluster's", got)
	}
	if got := expiredAt(files, 4); len(got) > 0 {
		t.Errorf("%v have expired too soon", got)
	}
	write(kindBase, 7, 3, 3, 0, 2)  // it goes back again
	write(kindBase, 8, 4, 10, 0, 1) // a new directory, copied to the same place
}

// Promises: restore-13.
func TestACopyThatMayLackItsNewestFilesNeedsAPoint(t *testing.T) {
	for problem, harm := range map[string]func(dir string, newest file) error{
		"lacks its newest files":  func(dir string, newest file) error { return os.Remove(filepath.Join(dir, newest.name())) },
		"lacks the file 0-newest": func(dir string, _ file) error { return os.Remove(filepath.Join(dir, headName)) },
		"may be a snapshot":       func(dir string, _ file) error { return os.Remove(filepath.Join(dir, "lock")) },
		"is damaged":              func(dir string, _ file) error { return os.Truncate(filepath.Join(dir, headName), 20) },
		"may be a copy":           func(dir string, newest file) error { return head{newest, time.Now().Add(-time.Hour)}.write(dir) },
	} {
		dir, files := fixture(t)
		must(t, harm(dir, files[len(files)-1]))
		if _, err := restore(t, dir, ""); err == nil || !strings.Contains(err.Error(), problem) || !strings.Contains(err.Error(), "pass --until") {
			t.Errorf("got %v, want %q", err, problem)
		}
		if got, err := restore(t, dir, "17"); got != "17: a=3" {
			t.Errorf("where it %s, a point gave %q and %v", problem, got, err)
		}
	}
}

// Two histories get the same names if the archive's disk is reverted with the voters', and both are copied to one place.
//
// Promises: restore-12.
func TestFilesOfTwoHistoriesAreNotJoined(t *testing.T) {
	dir, files := fixture(t)
	path := filepath.Join(dir, files[4].name())
	data, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, sealed(bytes.Replace(data[:len(data)-crc32.Size], []byte("\x02l6"), []byte("\x02l7"), 1)), 0o600))
	_, inspected := Inspect(t.Context(), Dir(dir), new(Progress))
	_, restored := restore(t, dir, "18")
	for _, err := range []error{inspected, restored} {
		if err == nil || !strings.Contains(err.Error(), errForeign.Error()) || !strings.HasSuffix(err.Error(), "pass --until 11") {
			t.Errorf("got %v", err)
		}
	}
}

func sealed(data []byte) []byte {
	return order.AppendUint32(slices.Clip(data), crc32.Checksum(data, castagnoli))
}

func TestARevisionOfTwoErasIsRefused(t *testing.T) {
	dir, files := fixture(t)
	later := files[1]
	later.era++
	must(t, os.Link(filepath.Join(dir, files[1].name()), filepath.Join(dir, later.name())))
	if got, err := restore(t, dir, "1"); err == nil || !strings.Contains(err.Error(), "each have a revision 1") {
		t.Errorf("got %q and %v", got, err)
	}
}

// Its revision is from before the deletion, which a restore must finish.
func TestABaseWithAJobInItRestoresNoLaterRevisionThanWasAskedFor(t *testing.T) {
	disk, dir := storetest.Found(t, store.Retention{}, state.Member{ID: 1}), t.TempDir()
	storetest.BeginDeletion(t, disk.Backend)
	a, err := Open(Options{Dir: dir, Store: disk.Store, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
	must(t, err)
	defer a.Close()
	a.Ready = func() bool { a.saved.Store(math.MaxUint64); return true } // in place of a recorder
	must(t, (&baseKeeper{Archiver: a}).writeBase(t.Context(), 0))
	files, err := list(dir)
	must(t, err)
	if got, err := restore(t, dir, fmt.Sprint(files[0].end.Revision)); err == nil || !strings.Contains(err.Error(), "a base that was taken afterwards") {
		t.Errorf("got %.20q and %v", got, err)
	}
	if status, _ := Inspect(t.Context(), Dir(dir), new(Progress)); len(status.Spans) != 1 || !status.Spans[0].InJob {
		t.Errorf("its status is %+v", status)
	}
	if got, err := restore(t, dir, files[0].end.Time.Format(time.RFC3339Nano)); got != fmt.Sprint(files[0].end.Revision+1, ":") {
		t.Errorf("its time gave %.20q and %v", got, err)
	}
}

func TestThePointThatARefusalOffersHasWhatChangedAfterTheLastRevision(t *testing.T) {
	t.Run("the replica was current", func(t *testing.T) { requireOfferOfALateRole(t, 0) })
	t.Run("it had lost touch", func(t *testing.T) { requireOfferOfALateRole(t, 2*confirmedFor) })
}

// requireOfferOfALateRole adds a role, which arrives this long after the time in its file's name.
func requireOfferOfALateRole(t *testing.T, delay time.Duration) {
	dir, files := fixture(t)
	last := files[len(files)-1]
	before, err := readChanges(dir, last)
	must(t, err)
	command, err := state.Request(state.Server, &pb.AuthRoleAddRequest{Name: "late"})
	must(t, err)
	history, entry := before.historyAt(last.end.Index), before.stretches[0].entries[0]
	entry.Data = slices.Concat(bytes.TrimSuffix(entry.Data, apply.FromLog(entry).Command), []byte(command))
	last.after, last.end = last.end.Index, Point{last.end.Time.Add(time.Second), last.end.Index + 1, last.end.Revision}
	arrival := Point{last.end.Time.Add(delay), last.end.Index, last.end.Revision}
	data := appendName(appendPoint(appendEntry(appendHeader(nil, history), entry), arrival), last)
	must(t, errors.Join(os.WriteFile(filepath.Join(dir, last.name()), sealed(data), 0o600), head{last, time.Now().Add(-time.Hour)}.write(dir)))

	_, refusal := restore(t, dir, "")
	_, advice, _ := strings.Cut(fmt.Sprint(refusal), "pass --until ")
	offered, _, _ := strings.Cut(advice, " ")
	target, err := ParseTarget(offered)
	must(t, err)
	got, err := Restore(t.Context(), Dir(dir), t.TempDir(), target, backup.Options{}, new(Progress))
	if got.Point != arrival {
		t.Errorf("--until %s gave entry %d and %v, want entry %d", offered, got.Index, err, last.end.Index)
	}
}

// An archiver whose directory was emptied or reverted counts its eras again, and the copy still has the old ones.
func TestAHeadVouchesOnlyForItsOwnEra(t *testing.T) {
	dir, files := fixture(t)
	newest := files[0]
	newest.era, newest.end.Time = newest.era-1, time.Now()
	must(t, head{newest, time.Now()}.write(dir))
	if got, err := restore(t, dir, ""); err == nil || !strings.Contains(err.Error(), "another era") {
		t.Errorf("got %q and %v", got, err)
	}
	if _, err := Inspect(t.Context(), Dir(dir), new(Progress)); err == nil {
		t.Error("the check passed")
	}
}
