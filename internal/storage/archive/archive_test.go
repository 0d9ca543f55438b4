package archive

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/backup"
	"github.com/swapline/swapline/internal/storage/datadir"
	"github.com/swapline/swapline/internal/storage/vfs"
)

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
	must(t, os.CopyFS(dir, os.DirFS("testdata/format1")))
	files, err := list(dir)
	must(t, err)
	return dir, files
}

func must(t *testing.T, err error) {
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
	point, err := Restore(t.Context(), dir, dataDir, target, backup.Options{KeepRevision: true})
	if err != nil {
		if _, missing := os.Stat(dataDir); missing == nil {
			t.Errorf("a restore that failed with %q left its directory", err)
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
		"2027-01-06T16:17:02.374Z": "1:", "2027-01-06T16:17:02.375Z": "3: a=1 b=2", "2027-01-06 17:17:09+01:00": leased,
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
			if name == "missing" && victim == 6 {
				continue // nothing shows that a newer file ever existed
			}
			t.Run(fmt.Sprint(name, "/", victim), func(t *testing.T) {
				dir, files := fixture(t)
				must(t, harm(filepath.Join(dir, files[victim].name())))
				want := "pass --until " + last
				if last == "" {
					want = "no point can be restored"
				}
				_, inspected := Inspect(t.Context(), dir)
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
	if status, err := Inspect(t.Context(), dir); err == nil || len(status.Damaged) != 1 {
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
		if got := files.expired(time.Unix(cutoff, 0)); !slices.Equal(got, files[:expired]) {
			t.Errorf("at %d, %v have expired, want the first %d", cutoff, got, expired)
		}
	}
}

func TestALaterClusterIsTheNewestWhateverTheClockSaid(t *testing.T) {
	dir := t.TempDir()
	write := func(k kind, owner, cluster uint64, second int64, after, through uint64) (catalog, file) {
		files, err := list(dir)
		must(t, err)
		f := file{kind: k, cluster: cluster, owner: owner, era: files.eraOf(owner, cluster), after: after, end: Point{Time: time.Unix(second, 0).UTC(), Index: through}}
		must(t, os.WriteFile(filepath.Join(dir, f.name()), nil, 0o600))
		files, err = list(dir)
		must(t, err)
		if newest := files.newest(); newest.cluster != cluster || newest.index != through {
			t.Fatalf("after %s, the newest point is at %d in cluster %d", f.name(), newest.index, newest.cluster)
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
	if got := files.expired(time.Unix(5, 0)); !slices.Equal(got, files[:3]) {
		t.Errorf("%v have expired, want the old cluster's", got)
	}
	if got := files.expired(time.Unix(4, 0)); len(got) > 0 {
		t.Errorf("%v have expired too soon", got)
	}
	write(kindBase, 7, 3, 3, 0, 2)  // it goes back again
	write(kindBase, 8, 4, 10, 0, 1) // a new directory, copied to the same place
}
