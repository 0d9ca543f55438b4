package bench

import (
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// runCopies returns each copy's result, as its file has it.
func runCopies(t *testing.T, o Options) []*Result {
	t.Helper()
	parts := make([]*Result, o.Copies)
	copies, ctx := errgroup.WithContext(t.Context())
	for i := range parts {
		own, path := o, filepath.Join(t.TempDir(), "result.json")
		own.Copy = i
		copies.Go(func() error {
			r, err := Run(ctx, own)
			if err == nil {
				err = r.Save(path)
			}
			if err == nil {
				parts[i], err = Open(path)
			}
			return err
		})
	}
	if err := copies.Wait(); err != nil {
		t.Fatal(err)
	}
	return parts
}

func TestCopiesPlayTheRealConditionsThroughFaultsThatOthersMake(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Size: 3, TLS: true, MutualTLS: true})
	users := client.CertifiedUsers{Count: 4, Dir: filepath.Dir(c.CAFile())}
	for number := range users.Count {
		if err := c.Authority().Certify(users.Name(number), users.File(number)); err != nil {
			t.Fatal(err)
		}
	}
	options := func(flags string) Options {
		return mustParse(t, "--scene direct --size 0.0002 --scale 0.002 --users 4 --copies 2 --workers 1 "+
			"--warmup 0s --steady 500ms --settle 500ms --certs "+users.Dir+
			" --endpoints "+strings.Join(c.Endpoints(), ",")+" "+flags)
	}
	play := func(o Options, fault func(victim string) error) *Result {
		var once sync.Once
		o.Notify = func(p Progress) {
			if p.Phase != Away {
				return
			}
			once.Do(func() {
				victim := ""
				if p.Victim != nil {
					victim = p.Victim.Endpoint
				}
				if err := fault(victim); err != nil {
					t.Error(err)
				}
			})
		}
		whole, err := Merge(runCopies(t, o))
		requireRight(t, whole, err)
		return whole
	}

	rolled := play(options("--fault rolling-restart"), func(string) (err error) {
		for _, n := range c.Nodes() {
			err = errors.Join(err, n.Terminate(t.Context()), n.Start(), n.WaitHealthy(t.Context()))
		}
		return err
	})
	if rolled.Setup.CertifiedUsers != users.Count || rolled.Setup.Ageing.Times < 0.99 || rolled.Timeline.Returned == 0 {
		t.Error(rolled.Report())
	}

	other := options("--skip-load --fault none --users 2")
	if _, err := Run(t.Context(), other); err == nil || !strings.Contains(err.Error(), "holds other data") {
		t.Errorf("a load with other racks gives %v", err)
	}

	killed := play(options("--skip-load --fault kill-leader"), func(victim string) error {
		for _, n := range c.Nodes() {
			if n.ClientURL == victim {
				n.Kill()
			}
		}
		return nil
	})
	if killed.Timeline.Away == 0 {
		t.Error(killed.Report())
	}
}

func TestCopiesWithOtherFlagsAreRefused(t *testing.T) {
	t.Parallel()
	o := tiny(t, NoFault)
	o.Endpoints, o.Copies = clustertest.Start(t, cluster.Options{Size: 1}).Endpoints(), 2
	var copies sync.WaitGroup
	for number := range o.Copies {
		own := o
		own.Copy, own.Workers = number, number+1
		copies.Go(func() {
			if _, err := Run(t.Context(), own); !errors.Is(err, errOtherFlags) {
				t.Errorf("copy %d gives %v", number, err)
			}
		})
	}
	copies.Wait()
}
