//go:build !race

package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/region"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
	"github.com/swapline/swapline/internal/wait"
)

// A drill loses the primary under writes and troubles one replica of the standby.
// Its operator does only what docs/operate/standby-region.md and the messages say.
type drill struct {
	*twoRegions
	acknowledged []marker
	// reached has the revision that each replica of the standby had when the primary was lost.
	reached map[*machine]int64

	victim *machine
	// mend ends the victim's trouble. It is nil if the victim is gone for good.
	mend    func()
	givenUp []string
	// said is the revision that the last command called kept.
	said     int64
	accepted bool
}

// Promises: region-2.
func TestRunbookOfAForcedPromotion(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprintf("%02d", seed+1), func(t *testing.T) {
			t.Parallel()
			playSeeded(t, seed+1, 3, 3, func(o operator) {
				d := drill{twoRegions: o.startRegions(), reached: map[*machine]int64{}}
				d.losePrimaryUnderWrites()
				d.followRunbook(d.strike())
				d.judge()
				t.Logf("gave up %q, and used accept: %v", d.givenUp, d.accepted)
			})
		})
	}
}

// The old cluster's file lists the founders as its read replicas.
func TestDisksOfAFailedPromotionDoNotWaitForThemselves(t *testing.T) {
	playStory(t, 3, func(o operator) {
		d := drill{twoRegions: o.startRegions()}
		last := d.stagger()
		d.victim = d.standby.machines[0]
		d.forceAll()
		d.until(d.victim, "outdo the others", d.othersHaveSetAside)
		d.acceptWhatIsLeft()
		d.read(last[1], d.standby.machines...)
	})
}

// No founder has met both others, so each learns only after the acceptance what their disks are.
func TestDisksOfAPromotionThatNeverMetDoNotWaitForThemselves(t *testing.T) {
	playStory(t, 3, func(o operator) {
		d := drill{twoRegions: o.startRegions()}
		last, west := d.stagger(), d.standby.machines
		for _, m := range west {
			m.openTime.Store(int64(10 * time.Second))
		}
		d.forceAll()
		d.connect(west, west, cluster.Link{Cut: cluster.Reset})
		time.Sleep(30 * time.Second)
		d.crash(west...)
		d.connect(west, west, cluster.Link{})
		d.acceptStandby()
		d.read(last[0], west...)
	})
}

func (d *drill) losePrimaryUnderWrites() {
	ctx, stop := context.WithCancel(d.ctx)
	defer stop()
	var client sync.WaitGroup
	client.Go(func() {
		for wait.Sleep(ctx, 50*time.Millisecond) {
			sent := marker{number: d.markers.Add(1)}
			if reply, err := pb.NewKVClient(d.primary.machines[0].conn()).Put(ctx, &pb.PutRequest{Key: sent.key(), Value: sent.value()}); err == nil {
				sent.revision = reply.Header.Revision
				d.acknowledged = append(d.acknowledged, sent)
			}
		}
	})
	west := d.shuffled(d.standby.machines)
	for _, m := range west {
		d.pause(2 * time.Second)
		d.connect([]*machine{m}, except(d.machines, m), cluster.Link{Cut: cluster.Reset})
	}
	d.pause(time.Second)
	stop()
	client.Wait()
	if d.random.IntN(2) == 0 {
		d.cutPower(d.primary.machines...)
	}
	time.Sleep(5 * time.Second)
	for _, m := range west {
		for _, replica := range d.order([]*machine{m}, region.Order{Verb: region.Status}).Replicas {
			if replica.Name == m.name {
				d.reached[m] = replica.Revision
			}
		}
	}
	d.connect(west, west, cluster.Link{})
	d.victim = pick(d.random, append(west, west[2], west[2])) // most often the one that is ahead
}

// strike troubles the victim now, or returns what does so after the first order that is taken.
func (d *drill) strike() (later func()) {
	m, forGood := d.victim, d.random.IntN(2) == 0
	later, d.mend = func() {}, func() { d.start(m) }
	switch d.random.IntN(6) {
	case 0:
		d.cutPower(m)
	case 1:
		m.Pause()
		d.mend = m.Resume
	case 2:
		m.misbehave(fault.Rule{Step: "identity.*", Action: fault.Slow, Delay: between(d.random, 0, 4*time.Second)})
		d.mend, forGood = func() { m.disk.setPlan(fault.Plan{}) }, false
	case 3:
		later = func() {
			d.pause(2 * time.Second)
			d.cutPower(m)
		}
	default:
		later = func() { // once the others have given way, if they do
			for end := time.Now().Add(foundingTime); time.Now().Before(end) && !d.othersHaveSetAside(); {
				time.Sleep(time.Millisecond)
			}
			d.cutPower(m)
		}
	}
	if d.mend = sync.OnceFunc(d.mend); forGood {
		d.mend = nil
	}
	return sync.OnceFunc(later)
}

func (d *drill) others() []*machine { return except(d.standby.machines, d.victim) }

func (d *drill) othersHaveSetAside() bool {
	return !slices.ContainsFunc(d.others(), func(m *machine) bool { return !hasSetAside(m) })
}

func (d *drill) followRunbook(afterOrder func()) {
	var refusal error
	for range 5 {
		time.Sleep(time.Second)
		if refusal = d.command(true); refusal == nil {
			refusal = d.command(false)
		}
		switch advice := fmt.Sprint(refusal); {
		case refusal == nil:
			if afterOrder(); d.settles() {
				return
			}
		case d.mend != nil:
			d.mend()
			if d.said != 0 && d.settles() {
				return
			}
			time.Sleep(5 * time.Second)
		case strings.Contains(advice, d.victim.name) && strings.Contains(advice, "--give-up"):
			d.givenUp = []string{d.victim.name}
		case strings.Contains(advice, "has quarantined its disk") || d.said != 0 && !d.settles():
			d.acceptWhatIsLeft()
			return
		}
	}
	d.must(fmt.Errorf("the runbook gives no cluster: %w", refusal))
}

func (d *drill) command(dryRun bool) error {
	ctx, cancel := context.WithTimeout(d.ctx, 10*time.Second)
	defer cancel()
	order := region.Order{Verb: region.Force, Region: d.standby.name, GiveUp: d.givenUp, DryRun: dryRun}
	report, err := tryOrder(ctx, d.others()[0], order)
	if status.Code(err) == codes.Unavailable { // the command then tries its next endpoint
		report, err = tryOrder(ctx, d.others()[1], order)
	}
	if d.logger.Info("SIMULATOR: promote --force", "order", order, "error", err); err == nil && !dryRun && report.Loss != nil {
		d.said = report.Loss.Revision
	}
	return err
}

// settles reports whether the command ends well within half a minute. It must then name what it had called kept.
func (d *drill) settles() bool {
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		var report region.Report
		if d.call(func(ctx context.Context) (err error) {
			d.resumeIfAsked(ctx)
			report, err = tryOrder(ctx, d.others()[0], region.Order{Verb: region.Status})
			return err
		}) != nil || !report.Settled() {
			continue
		}
		if takeover, _ := report.LastTakeover(); takeover.Kept != d.said {
			d.must(fmt.Errorf("the order called revision %d kept, and the record has %d", d.said, takeover.Kept))
		}
		return true
	}
	return false
}

// acceptWhatIsLeft goes on as after a lost majority, with an empty disk in the victim's place.
func (d *drill) acceptWhatIsLeft() {
	for _, m := range d.machines {
		m.Kill()
	}
	d.wipe(d.victim)
	d.said, d.accepted, d.givenUp = 0, true, []string{d.victim.name}
	d.acceptStandby()
}

// acceptStandby gives up only the old primary.
func (d *drill) acceptStandby() {
	var old []string
	for _, m := range d.primary.machines {
		old = append(old, m.name)
	}
	for _, m := range d.standby.machines {
		d.must(m.command("accept", func(p *process) error {
			disk, err := seed.Accept(d.ctx, p.dataDir, seed.AcceptOptions{Absentees: datadir.Absentees{GiveUp: old}}, p.logger)
			d.said = max(d.said, disk.Revision)
			return err
		}))
	}
	d.startInTurn(d.standby.machines...)
}

// judge requires all that had reached a replica which nobody gave up, and exactly the writes that were called kept.
func (d *drill) judge() {
	for m, revision := range d.reached {
		if revision > d.said && !slices.Contains(d.givenUp, m.name) {
			d.must(fmt.Errorf("%s had revision %d and was not given up, but only %d is kept", m.name, revision, d.said))
		}
	}
	at := d.others()[0]
	for _, write := range d.acknowledged {
		if write.revision <= d.said {
			d.read(write, at)
		} else {
			d.requireAbsent(write, at)
		}
	}
	saved := d.write(at)
	if d.accepted {
		return
	}
	d.link(cluster.Link{Delay: betweenRegions})
	if !d.primary.machines[0].Running() {
		d.start(d.primary.machines...)
	}
	time.Sleep(yieldTime)
	d.read(saved, d.primary.machines...)
}
