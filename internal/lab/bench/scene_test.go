package bench

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

func parse(flags string) (o Options, err error) {
	if o, err = parseOptions(strings.Fields(flags)); err == nil {
		err = o.check()
	}
	return o, err
}

func mustParse(t *testing.T, flags string) Options {
	t.Helper()
	o, err := parse(flags)
	if err != nil {
		t.Fatalf("%s: %v", flags, err)
	}
	return o
}

func TestEverySceneIsMadeOfRealFlags(t *testing.T) {
	known := map[string]bool{}
	for _, flag := range kong.Must(&Options{}).Model.Flags {
		known[flag.Name] = true
	}
	for _, name := range scaledFlags {
		if !known[name] {
			t.Errorf("--size scales --%s, which does not exist", name)
		}
	}
	for _, scene := range scenes {
		for name := range (Staging{Scene: scene.name, Size: 0.5}).values(Pause, false) {
			if !known[name] {
				t.Errorf("%s sets --%s, which does not exist", scene.name, name)
			}
		}
		mustParse(t, "--scene "+scene.name)
		mustParse(t, "--size 0.001 --scene "+scene.name)
	}
	if plain := mustParse(t, ""); plain.Load != Defaults().Load || plain.Script != Defaults().Script {
		t.Errorf("with no scene the load is %+v", plain.Load)
	}
}

func TestSizeScalesASceneAndFlagsOverrideIt(t *testing.T) {
	full := mustParse(t, "--scene standard")
	if full.Data != 6e9 || !full.TLS || full.retention() != 0 || full.History != 2*time.Minute {
		t.Errorf("at full size: %+v", full)
	}
	o := mustParse(t, "--machines 77 --tls=false --scene standard --size 0.1")
	if o.Data != 600e6 || o.pace().Writes != 600 || o.retention() == 0 || o.Machines != 77 || o.TLS || !o.Auth {
		t.Errorf("scaled down: %+v", o)
	}
	if o := mustParse(t, "--scene tight --size 0.001"); o.Memory != leastMemory || o.Streams != 8 || o.StreamSize != 100e3 {
		t.Errorf("tight: %+v", o)
	}
}

func TestSenselessScenesAreRefused(t *testing.T) {
	for flags, want := range map[string]string{
		"--scene calm":                     "--scene must be one of",
		"--size 0":                         "--size must be",
		"--size NaN":                       "--size must be",
		"--herd 2":                         "need --broadcasts",
		"--streams=-1":                     "negative",
		"--scene failure --replicas 3":     "five replicas",
		"--scene direct --fault partition": "add --link 0",
		"--client-certs":                   "needs --tls",
		"--small-bytes 10":                 "--small-bytes must be",
		"--scene cloud --endpoints u":      "--round-trip",
		"--scene direct --endpoints u":     "need --certs",
		"--certs .":                        "needs --endpoints",
	} {
		if _, err := parse(flags); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", flags, err)
		}
	}
}

func TestMemoryLimitIsRefusedWithoutACgroup(t *testing.T) {
	for _, parent := range []string{"", t.TempDir()} {
		o := mustParse(t, "--scene tight --size 0.001 --server unused")
		o.Dir, o.Cgroup = t.TempDir(), parent
		if _, err := Run(t.Context(), o); !errors.Is(err, testbed.ErrNoMemoryLimit) {
			t.Errorf("in %q: %v", parent, err)
		}
		for _, dir := range []string{o.Dir, parent} {
			if left, _ := os.ReadDir(dir); len(left) > 0 {
				t.Errorf("the run left %v behind", left)
			}
		}
	}
}

func TestWatchersAreCurrentAfterTheirLastLateEvent(t *testing.T) {
	s := swapWith(func(_ *Result, observe observer) {
		observe(record.VictimEvent, time.Second, 15*time.Second, nil) // before it left
		observe(record.VictimEvent, 6*time.Second, 5*time.Second, nil)
		observe(record.VictimEvent, 12*time.Second, 201*time.Millisecond, nil)
		observe(record.VictimEvent, 14*time.Second, 200*time.Millisecond, nil)
	})
	if s.WatchersCurrent != 2201*time.Millisecond {
		t.Errorf("they are current after %v", s.WatchersCurrent)
	}
}

func TestDiskRatesSetTheVictimApartAndOutlastARestart(t *testing.T) {
	written := func(totals ...float64) (samples []DiskSample) {
		for i, total := range totals {
			samples = append(samples, DiskSample{time.Duration(i) * time.Second, testbed.DiskUse{Written: total}})
		}
		return samples
	}
	s := swapWith(func(r *Result, _ observer) {
		r.Replicas = []Trace{{Disk: written(0, 10, 20)}, {Disk: written(5, 35, 65)}, {Victim: true, Disk: written(900, 0, 100)}}
	}).Steady
	if s.Disk.Written != 20 || s.VictimDisk.Written != 50 {
		t.Errorf("the others write %v and the victim %v", s.Disk, s.VictimDisk)
	}
}
