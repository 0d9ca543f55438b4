package bench

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/record"
)

func TestAFleetHasTheRealConditionsUnlessItIsPlain(t *testing.T) {
	const conditions = "encrypted, aged 1, 10 Gbit/s, 2ms, "
	const plain = "unrelated, aged 0, 0 Gbit/s, 0s, 0 users in 0 racks, "
	for flags, want := range map[string]string{
		"kubernetes":                      conditions + "8 users in 0 racks, 1000000 keys, 60 s, 0 read replicas",
		"kubernetes --machines 500000":    conditions + "8 users in 0 racks, 1000000 keys, 40 s, 0 read replicas",
		"proxied":                         conditions + "200 users in 200 racks, 750000 keys, 60 s, 0 read replicas",
		"direct":                          conditions + "1000 users in 1000 racks, 1980000 keys, 60 s, 0 read replicas",
		"direct --fault kill-leader":      conditions + "1000 users in 1000 racks, 1980000 keys, 60 s, 1 read replicas",
		"direct --fault rolling-restart":  conditions + "1000 users in 1000 racks, 1980000 keys, 60 s, 1 read replicas",
		"direct --fault dark-zone":        conditions + "1000 users in 1000 racks, 1980000 keys, 60 s, 2 read replicas",
		"direct-idle":                     conditions + "1000 users in 1000 racks, 1980000 keys, 10 s, 0 read replicas",
		"many-keys":                       conditions + "8 users in 0 racks, 20000000 keys, 20 s, 0 read replicas",
		"large-objects --machines 100000": conditions + "8 users in 0 racks, 343000 keys, 60 s, 0 read replicas",
		"direct --plain":                  plain + "1980000 keys, 10 s, 1 read replicas",
		"proxied --endpoints u --fault none --plain": plain + "750000 keys, 10 s, 0 read replicas",
		"direct --endpoints a,b,c,d,e --certs . --fault dark-zone --copies 3": "encrypted, aged 1, 0 Gbit/s, 0s, " +
			"984 users in 984 racks, 1980000 keys, 60 s, 0 read replicas",
	} {
		o := mustParse(t, "--workers 8 --scene "+flags).derive()
		got := fmt.Sprintf("%s, aged %g, %g Gbit/s, %v, %d users in %d racks, %d keys, %s, %d read replicas",
			o.Values, o.Age, o.Link, o.RoundTrip, o.Users, o.Racks, o.dataset().Keys(), o.describeHistory(), o.ReadReplicas)
		if got != want {
			t.Errorf("%s has\n%s, want\n%s", flags, got, want)
		}
	}
	large := mustParse(t, "--scene large-objects --machines 100000")
	if rate := large.dataset().Bytes(large.traffic()); rate < 64e6 || rate > 66e6 {
		t.Errorf("100,000 machines write %.0f B of large objects a second", rate)
	}
}

// TestFleetsGiveRightAnswersWithCertifiedUsers leaves out the links, which need a privilege.
func TestFleetsGiveRightAnswersWithCertifiedUsers(t *testing.T) {
	const miniature = "--link 0 --round-trip 0 --replicas 3 --workers 2 --fault partition --retain 1s " +
		"--warmup 0s --steady 1s --settle 1s --size 0.001 --scene "
	for name, flags := range map[string]string{
		"many-keys":     "--machines 2000 --connections 6 --values real",
		"large-objects": "--machines 2000 --connections 6 --groups 6 --history 2s",
		"proxied":       "--machines 2000 --connections 12 --lapse 0",
		"direct-idle":   "--machines 500 --writes 100000 --broadcasts 2 --history 1m --relist-over 500ms",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o, binary := mustParse(t, miniature+name+" "+flags), clustertest.Binary(t)
			o.Server, o.Worker, o.Dir = binary+" serve", []string{binary, "bench", "worker"}, t.TempDir()
			r, err := Run(t.Context(), o)
			requireRight(t, r, err)
			for text := range r.Record.Errors {
				if strings.Contains(text, "permission denied") {
					t.Errorf("a request went to a user who may not make it: %s", text)
				}
			}
			resumed := r.Record.Sum(record.Whole, record.Reconnect).Count
			if r.Summary.Installs == 0 || r.Setup.Ageing.Times < 0.99 || o.Resume && resumed == 0 {
				t.Errorf("the fleet was not played:\n%s", r.Report())
			}
		})
	}
}

func TestASecondRunStartsFromThePreparedFileAndUsersKeepToTheirRacks(t *testing.T) {
	t.Parallel()
	o := mustParse(t, "--scene direct --size 0.001 --link 0 --round-trip 0 --replicas 1 --workers 1 --users 2 "+
		"--fault none --warmup 0s --steady 500ms")
	o.Server, o.Dir, o.Prepared = clustertest.Binary(t)+" serve", t.TempDir(), t.TempDir()
	var own, other error
	o.Notify = func(p Progress) {
		if p.Phase != Joining {
			return
		}
		target := p.Testbed.Target
		target.CertFile = p.Testbed.Certified.File(1)
		user, err := target.Client()
		if err != nil {
			t.Fatal(err)
		}
		defer user.Close()
		data := o.derive().dataset()
		_, own = user.Get(t.Context(), data.RackPrefix(1))
		_, other = user.Get(t.Context(), data.RackPrefix(0))
	}
	for run := range 2 {
		r, err := Run(t.Context(), o)
		requireRight(t, r, err)
		if loaded := r.Setup.Load > 0; loaded != (run == 0) {
			t.Errorf("run %d loaded the data: %t", run, loaded)
		}
	}
	if files, _ := os.ReadDir(o.Prepared); len(files) != 1 {
		t.Errorf("the prepared files are %v", files)
	}
	if own != nil || !errors.Is(other, rpctypes.ErrPermissionDenied) {
		t.Errorf("a user's read of its rack gives %v, and of another %v", own, other)
	}
}

func TestTheGeneratorIsBlamedOnlyIfItsLatenessCoversEveryMiss(t *testing.T) {
	const after = 11 * time.Second
	for _, c := range []struct {
		read, lap  time.Duration
		leasesLost int
		want       bool
	}{
		{read: 40 * time.Millisecond, lap: 30 * time.Millisecond},
		{read: 70 * time.Millisecond, lap: 30 * time.Millisecond, want: true},
		{read: 90 * time.Millisecond, lap: 30 * time.Millisecond},
		{read: 70 * time.Millisecond, lap: 30 * time.Millisecond, leasesLost: 1},
	} {
		s := swapWith(func(r *Result, observe observer) {
			r.Load.RatedFor, r.Record.LeasesLost = 1, c.leasesLost
			observe(record.Read, after, c.read, nil)
			observe(record.Lap, after, c.lap, nil)
		})
		if s.GeneratorLimited != c.want {
			t.Errorf("with %+v, the generator is blamed: %t", c, s.GeneratorLimited)
		}
	}
}

func TestAMissSaysWhenItsLateRequestsWereDue(t *testing.T) {
	r := record.New()
	r.Start = time.Now()
	for due, took := range map[int]time.Duration{1000: 0, 2000: 0, 2500: time.Second, 4000: time.Second} {
		at := r.Start.Add(time.Duration(due) * time.Millisecond)
		r.Observe(record.Write, at, at.Add(took), nil)
	}
	if got := lateSeconds(r, record.Window{To: time.Minute}, record.Write); got != "50% from 2 s, 100% from 4 s" {
		t.Error(got)
	}
}

func TestASurveyEndsWithItsWorstTrial(t *testing.T) {
	missed := &Result{Load: Load{Machines: 55_000}}
	missed.Summary = Summary{Gates: []Gate{{"reads", false, "70 ms"}, {"writes", true, ""}}, GeneratorLimited: true}
	var out bytes.Buffer
	writeSurvey(&out, []*trial{
		{fleet: "proxied", values: "real", fault: "swap", Bounds: Bounds{Held: 250_000}},
		{fleet: "direct", values: "real", fault: "dark-zone", Bounds: Bounds{50_000, 55_000}, notHeld: missed},
	})
	for _, want := range []string{
		"reads (70 ms). The load generator may have been the limit",
		"Machines held: 50,000 (not 55,000), in the worst case: direct, real values, dark-zone\n",
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is not in\n%s", want, &out)
		}
	}
}
