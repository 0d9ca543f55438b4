package counterfile

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/cluster/proof"
)

// elsewhere is a log's directory on another file system than any test's directory.
const elsewhere = "/proc/no/such/log"

var key = proof.Key{Cluster: 1, Member: 2}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, m machine, dir string) *Counter {
	t.Helper()
	c, err := m.open(dir, elsewhere)
	must(t, err)
	t.Cleanup(func() { must(t, c.Close()) })
	return c
}

func expect(t *testing.T, c *Counter, want proof.Reading) {
	t.Helper()
	if got := c.Read(key); got != want {
		t.Fatalf("read %+v, want %+v", got, want)
	}
}

func (m machine) rebooted() machine {
	m.boot[0]++
	return m
}

func TestCounterInTheRuntimeDirectoryIsExactForOneBoot(t *testing.T) {
	m := machine{runtimeDir: t.TempDir()}
	c := open(t, m, "")
	expect(t, c, proof.Reading{})
	must(t, c.Write(key, 6))
	must(t, c.Write(key, 7))
	expect(t, open(t, m, ""), proof.Reading{Value: 7, Exact: true})
	for _, other := range []proof.Key{{Cluster: 1, Member: 3}, {Cluster: 3, Member: 2}} {
		if got := c.Read(other); got != (proof.Reading{}) {
			t.Errorf("%+v has %+v", other, got)
		}
	}
	must(t, c.Close())
	expect(t, open(t, m.rebooted(), ""), proof.Reading{Value: 7})
	c.Distrust(key)
	expect(t, c, proof.Reading{})
}

// Its volume may have been restored together with the data's, in the same boot.
func TestCounterOnASecondDeviceExposesButNeverProves(t *testing.T) {
	m, dir := machine{boot: bootID{1}, runtimeDir: t.TempDir()}, t.TempDir()
	c := open(t, m, dir)
	must(t, c.Write(key, 7))
	must(t, c.Close())
	expect(t, open(t, m, dir), proof.Reading{Value: 7, Exact: true})

	m.runtimeDir = t.TempDir() // as in a new pod
	c = open(t, m, dir)
	expect(t, c, proof.Reading{Value: 7})
	c.Distrust(key)
	expect(t, open(t, m.rebooted(), dir), proof.Reading{Value: 7})
}

// That release reads only this directory, and takes a counter of the same boot for a proof.
func TestRelease5FindsItsBootOnASecondDeviceOnlyWhileTheDiskIsProven(t *testing.T) {
	m, dir := machine{boot: bootID{1}, runtimeDir: t.TempDir()}, t.TempDir()
	c := open(t, m, dir)
	must(t, c.Write(key, 7))
	if got, _ := readRecordIn(ownDir(dir), key); got != (record{value: 7, boot: m.boot}) {
		t.Errorf("while the disk is proven, the file has %+v", got)
	}
	c.Distrust(key)
	if got, _ := readRecordIn(ownDir(dir), key); got != (record{value: 7}) {
		t.Errorf("while it is not, the file has %+v", got)
	}
}

// tend runs Tend until the function that it returns is called.
func tend(t testing.TB, c *Counter) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var tending sync.WaitGroup
	tending.Go(func() { c.Tend(ctx, slog.New(slog.DiscardHandler)) })
	return func() {
		cancel()
		tending.Wait()
	}
}

func TestCounterOnTheRootDiskOutlastsARebootByDefault(t *testing.T) {
	unusable, order := filepath.Join(t.TempDir(), "missing"), proof.Key{Member: 9}
	m := machine{runtimeDir: t.TempDir(), lasting: []string{unusable, t.TempDir()}}
	c := open(t, m, "")
	stop := tend(t, c)
	must(t, c.Write(order, 1))
	for value := range uint64(8) {
		must(t, c.Write(key, value))
	}
	stop()
	expect(t, open(t, m, ""), proof.Reading{Value: 7, Exact: true})

	m.runtimeDir = t.TempDir()
	c = open(t, m.rebooted(), "")
	c.Distrust(key)
	expect(t, c, proof.Reading{Value: 7})
	if !c.Read(order).Exposes(0) {
		t.Error("the key that was written first is lost")
	}
}

func TestRootDiskThatHasTheDataGetsNoCounter(t *testing.T) {
	dir := t.TempDir()
	m := machine{lasting: []string{dir}}
	if m.rootCopy(filepath.Join(dir, "data", "log")) != nil {
		t.Error("it gets one")
	}
}

func TestDamagedCounterProvesNothing(t *testing.T) {
	c := open(t, machine{runtimeDir: t.TempDir()}, "")
	must(t, c.Write(key, 7))
	path := c.places[0].path(key)
	whole, err := os.ReadFile(path)
	must(t, err)
	for i := range whole {
		must(t, os.WriteFile(path, whole[:i], 0o600))
		expect(t, c, proof.Reading{})
		whole[i] ^= 1
		if must(t, os.WriteFile(path, whole, 0o600)); i < wordSize {
			expect(t, c, proof.Reading{})
		} else {
			expect(t, c, proof.Reading{Value: 7})
		}
		whole[i] ^= 1
	}
}

func TestNoCounterIsKeptOnTheDatasVolume(t *testing.T) {
	dir := t.TempDir()
	m, log := machine{shared: [][]string{{dir}}}, filepath.Join(dir, "data", "log")
	if _, err := m.open(dir, log); err == nil {
		t.Error("a directory on the data's volume was accepted")
	}
	c, err := m.open("", log)
	must(t, err)
	if err := c.Write(key, 7); err == nil || !strings.Contains(err.Error(), "on the data's volume") {
		t.Errorf("a write with no place gave %v", err)
	}
	if _, err := m.open(filepath.Join(dir, "not mounted"), elsewhere); err == nil {
		t.Error("a missing directory was accepted")
	}
}

func TestADirectoryThatOthersControlIsNotBelieved(t *testing.T) {
	for name, expose := range map[string]func(dir string) error{
		"open to all": func(dir string) error { return os.Chmod(dir, 0o777) },
		"a link": func(dir string) error {
			must(t, os.Rename(dir, dir+"-real"))
			return os.Symlink(dir+"-real", dir)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := machine{shared: [][]string{{t.TempDir()}, {t.TempDir()}}}
			must(t, open(t, m, "").Write(key, 99))
			must(t, expose(ownDir(m.shared[0][0])))
			c := open(t, m, "")
			expect(t, c, proof.Reading{})
			must(t, c.Write(key, 7)) // in the next best place
			expect(t, c, proof.Reading{Value: 7, Exact: true})
		})
	}
}

func TestEitherOfTwoPlacesIsEnoughAndACleanedOneIsFilledAgain(t *testing.T) {
	m := machine{shared: [][]string{{t.TempDir(), t.TempDir()}}}
	c := open(t, m, "")
	must(t, c.Write(key, 7))
	for _, parent := range m.shared[0] {
		must(t, os.RemoveAll(ownDir(parent)))
		expect(t, open(t, m, ""), proof.Reading{Value: 7, Exact: true})
		c.refresh()
	}
}

func TestCounterThatMissedAWriteIsRemoved(t *testing.T) {
	c := open(t, machine{runtimeDir: t.TempDir()}, "")
	must(t, c.Write(key, 7))
	must(t, c.places[0].file.Close())
	if c.Write(key, 8) == nil || c.Write(key, 9) == nil {
		t.Fatal("a failed write was not reported")
	}
	expect(t, c, proof.Reading{})
	c.refresh()
	expect(t, c, proof.Reading{Value: 9, Exact: true})
	must(t, c.Write(key, 10))
}

func TestOnlyTheOldestUnusedCountersAreSwept(t *testing.T) {
	for age, want := range map[time.Duration]int{time.Second: keptFiles + 11, time.Hour: keptFiles + 1} {
		c := open(t, machine{runtimeDir: t.TempDir()}, "")
		dir := c.places[0].dir
		for i := range keptFiles + 10 {
			path, used := filepath.Join(dir, fmt.Sprint(i, suffix)), time.Now().Add(-time.Duration(i)*age)
			must(t, os.WriteFile(path, nil, 0o600))
			must(t, os.Chtimes(path, used, used))
		}
		must(t, c.Write(key, 7))
		left, err := os.ReadDir(dir)
		must(t, err)
		if _, err := os.Stat(filepath.Join(dir, fmt.Sprint(keptFiles-1, suffix))); err != nil || len(left) != want {
			t.Errorf("%d files are left, want %d and the newest among them: %v", len(left), want, err)
		}
	}
}

func BenchmarkWrite(b *testing.B) {
	for name, lasting := range map[string][]string{"runtime": nil, "runtime and root disk": {b.TempDir()}} {
		b.Run(name, func(b *testing.B) {
			c := open(b, machine{runtimeDir: b.TempDir(), lasting: lasting}, "")
			defer tend(b, c)()
			for value := uint64(0); b.Loop(); value++ {
				if err := c.Write(key, value); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestANoteLastsAsLongAsItsCounter(t *testing.T) {
	m := machine{runtimeDir: t.TempDir()}
	c := open(t, m, "")
	c.SetNote([]byte("set before the first copy"))
	must(t, c.Write(key, 6))
	expect(t, open(t, m, ""), proof.Reading{Value: 6, Exact: true, Note: "set before the first copy"})
	c.SetNote([]byte("shorter"))
	must(t, c.Write(key, 7))
	expect(t, open(t, m, ""), proof.Reading{Value: 7, Exact: true, Note: "shorter"})
	_, err := c.places[0].file.WriteAt([]byte("?"), 55)
	must(t, err)
	expect(t, open(t, m, ""), proof.Reading{})
}
