// Package bench runs the Tidewater load against a store, forces a snapshot
// swap in the middle of it, and judges what the clients saw.
//
// A run is: load the data, connect the fleet, warm up, measure steady traffic,
// inject the fault, wait for the replica to catch up, settle, check. Every
// step is the same for Swapline and for etcd.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/lab/fleet"
	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

const (
	// startDelay lets every worker hear of the start before it comes.
	startDelay = 250 * time.Millisecond
	// loadRetention is the log kept during loading, whose entries are a hundred
	// times the usual size. etcd holds them all in memory.
	loadRetention = 1000
	// freshStartAbove is the amount of data from which the replicas restart
	// after loading, so that their memory shows the traffic and not the load.
	// In a scene they always do.
	freshStartAbove = 200_000_000
	// leastCrowd is the clients from which a bystander is added. Its reads would show in a smaller load.
	leastCrowd = 1000
	// quotaSlack, on top of four times the data, keeps the quota out of the way.
	quotaSlack = 8 << 30
)

// Phase is a part of a run.
type Phase string

// The phases, in order.
const (
	Preparing  Phase = "preparing an aged file"
	Starting   Phase = "starting the replicas"
	Loading    Phase = "loading data"
	Ageing     Phase = "ageing the file"
	Replaying  Phase = "replaying the history"
	Restarting Phase = "restarting on the loaded data"
	Joining    Phase = "connecting the fleet"
	Steady     Phase = "steady traffic"
	Away       Phase = "one replica is away"
	Overloaded Phase = "the load is multiplied"
	CatchingUp Phase = "the replica is back and catching up"
	Settling   Phase = "settling"
	Checking   Phase = "making the closing checks"
	Closing    Phase = "closing down"
)

// Progress is how far a run has got. What it points to may be used until the
// Closing phase has been announced.
type Progress struct {
	Phase   Phase
	Loaded  float64 // the fraction of the data
	Testbed *testbed.Testbed
	Fleet   *fleet.Fleet
	Victim  *testbed.Replica
}

// String names the victim in advance, for whoever takes it away by hand.
func (p Progress) String() string {
	if p.Phase == Steady && p.Victim != nil {
		return fmt.Sprintf("%s; the victim is %s", p.Phase, p.Victim.Name)
	}
	return string(p.Phase)
}

// run is one run in progress.
type run struct {
	Options
	bed            *testbed.Testbed
	fleet          *fleet.Fleet
	leader, victim *testbed.Replica
	casualties     casualties
	leaderAway     bool                         // a hook has taken it away
	firstProcesses map[*testbed.Replica]float64 // when each was started, in a running cluster
	replayedTo     int64                        // the revision at which the replayed history ends, before the leases' keys
	start          time.Time
	background     sync.WaitGroup // what runs beside the script
	result         *Result
}

// Run makes one run. A failed gate is in the result; an error means that
// there was nothing to judge. With LoadOnly there is no result.
func Run(ctx context.Context, options Options) (*Result, error) {
	if err := options.check(); err != nil {
		return nil, err
	}
	options = options.derive()
	r := &run{Options: options, result: newResult(options)}
	defer r.close()
	err := r.prepare(ctx)
	if err == nil && r.LoadOnly {
		return nil, nil
	}
	if err == nil {
		err = r.measure(ctx)
		err = errors.Join(err, r.bringLeaderBack(ctx))
	}
	if err != nil && r.bed != nil {
		err = errors.Join(err, r.bed.Crashed())
	}
	if err != nil {
		return nil, err
	}
	r.result.Summary = summarize(r.result)
	return r.result, nil
}

func (r *run) close() {
	r.enter(Closing)
	if r.fleet != nil {
		r.fleet.Close()
	}
	if r.bed != nil {
		r.bed.Close()
	}
}

func (r *run) enter(phase Phase) { r.notify(phase, 0) }

func (r *run) notify(phase Phase, loaded float64) {
	if r.Notify != nil {
		r.Notify(Progress{phase, loaded, r.bed, r.fleet, r.victim})
	}
}

// prepare leaves the store loaded and the fleet connected.
func (r *run) prepare(ctx context.Context) (err error) {
	settings := r.settings()
	if r.Prepared != "" {
		if settings.Backup, err = r.preparedFile(ctx); err != nil {
			return fmt.Errorf("prepare an aged file: %w", err)
		}
	}
	r.enter(Starting)
	freshStart := !r.Running() && (r.Data >= freshStartAbove || r.Staging.scene().flags != "")
	if freshStart {
		settings.Retention = loadRetention
	}
	if r.bed, err = testbed.Open(ctx, r.Options.Options, settings); err != nil {
		return err
	}
	if r.Running() {
		return r.prepareRunning(ctx)
	}
	if err := r.fill(ctx); err != nil {
		return err
	}
	if freshStart {
		r.enter(Restarting)
		if r.result.Setup.Restart, err = r.bed.Restart(ctx, r.retention()); err != nil {
			return err
		}
	}
	if err := r.bed.Complete(ctx); err != nil {
		return err
	}
	if err := r.bed.AwaitLevel(ctx); err != nil {
		return err
	}
	if r.Age > 0 {
		r.awaitCleaning(ctx)
		if err := r.bed.SyncDisk(); err != nil {
			return err
		}
	}
	return r.join(ctx)
}

// prepareRunning has every copy load its share of the data. Copy 0 then does the rest, while the others wait.
func (r *run) prepareRunning(ctx context.Context) error {
	if err := r.checkLayout(ctx); err != nil {
		return err
	}
	if !r.SkipLoad {
		if err := r.loadShare(ctx); err != nil {
			return err
		}
	}
	if _, err := r.meet(ctx, "loaded"); err != nil {
		return err
	}
	if r.Copy == 0 {
		if err := r.completeRunning(ctx); err != nil {
			return err
		}
	}
	if _, err := r.meet(ctx, "prepared"); err != nil || r.LoadOnly {
		return err
	}
	if err := r.bed.AwaitLevel(ctx); err != nil {
		return err
	}
	return r.join(ctx)
}

// completeRunning gives the loaded data its age, its users and its history.
func (r *run) completeRunning(ctx context.Context) error {
	if !r.SkipLoad {
		if err := r.age(ctx); err != nil {
			return err
		}
		if _, err := r.bed.Admin.Put(ctx, layoutKey, r.layout()); err != nil {
			return err
		}
	}
	if err := r.bed.Complete(ctx); err != nil || r.LoadOnly || r.Age == 0 {
		return err
	}
	if err := r.dropHistory(ctx); err != nil { // that of an earlier run
		return err
	}
	return r.replayHistory(ctx)
}

func (r *run) settings() testbed.Settings {
	how, _ := r.result.leaderBlow()
	return testbed.Settings{
		Quota:      4*r.Data + quotaSlack + r.HistoryRoom,
		Retention:  r.retention(),
		Proxy:      r.needsProxies(),
		Profiles:   r.Profiles != "",
		WholeFiles: r.WholeFiles || r.Mishap.happens(), // which needs a transfer that lasts
		Troubles:   how == hang || r.Fault.stalls(),
		PreferZone: r.Fault == DarkZone || r.Fault == RollingRestart,
		Roles:      testbed.Roles{Common: fleet.CommonPrefixes, Own: r.dataset().RackPrefix},
		Relay:      r.Relay,
	}
}

// fill gives the store whatever it still lacks of its data and its history.
func (r *run) fill(ctx context.Context) error {
	if r.Prepared == "" {
		if err := r.load(ctx); err != nil {
			return err
		}
	}
	return r.replayHistory(ctx)
}

// load writes the data, and ages it.
func (r *run) load(ctx context.Context) error {
	if err := r.loadShare(ctx); err != nil {
		return err
	}
	return r.age(ctx)
}

// loadShare writes this copy's part of the data.
func (r *run) loadShare(ctx context.Context) error {
	r.enter(Loading)
	data, began := r.dataset(), time.Now()
	var loaded atomic.Int64
	err := data.Load(ctx, r.bed.Admin, r.Copy, r.Copies, func(keys int) {
		r.notify(Loading, float64(loaded.Add(int64(keys)))*float64(r.Copies)/float64(data.Keys()))
	})
	r.result.Setup.Load = time.Since(began)
	return err
}

func (r *run) join(ctx context.Context) (err error) {
	r.enter(Joining)
	began := time.Now()
	config := r.config()
	config.Target, config.Users, config.Certified = r.bed.Target, r.bed.Users, r.bed.Certified
	r.fleet, err = fleet.Join(ctx, config, r.placement())
	r.result.Setup.Join = time.Since(began)
	return err
}

// measure runs the traffic and the script.
func (r *run) measure(ctx context.Context) (err error) {
	if err := r.cast(ctx); err != nil {
		return err
	}
	if r.Running() && r.Fault == RollingRestart {
		if err := r.noteProcesses(ctx); err != nil {
			return err
		}
	}
	if r.Watches > 0 {
		if err := r.fleet.AddWatches(ctx, r.victim.Endpoint, r.Watches); err != nil {
			return err
		}
	}
	if err := r.startTraffic(ctx); err != nil {
		return err
	}
	script, stop := context.WithCancelCause(ctx)
	workers := &r.background
	if r.Copy == 0 {
		workers.Go(func() { r.compactRegularly(script) })
		workers.Go(func() { r.stopOnCrash(script, stop) })
		r.result.Replicas = make([]Trace, len(r.bed.Replicas))
		for i, replica := range r.bed.Replicas {
			r.result.Replicas[i] = Trace{Name: replica.Name, Victim: slices.Contains(r.victims(), replica), Leader: replica == r.leader}
			workers.Go(func() { r.sample(script, replica, &r.result.Replicas[i]) })
			workers.Go(func() { r.sampleDisk(script, replica.Disk, &r.result.Replicas[i].Disk) })
		}
		workers.Go(func() { r.sampleDisk(script, r.bed.Device, &r.result.Device) })
	}
	before := r.census(ctx) // after sampling has begun, since a busy replica may be slow to answer
	stolen := stolenSeconds()
	_, relayErr := r.relayUsage() // which starts its count afresh
	broken := r.follow(script)
	if broken == nil {
		broken = r.awaitOthers(script)
	}
	if relayErr == nil {
		r.result.Relay, relayErr = r.relayUsage()
	}
	broken = cmp.Or(relayErr, broken)
	r.result.StolenCores = (stolenSeconds() - stolen) / r.now().Seconds()
	r.result.Timeline.end(r.now())
	stop(nil)
	workers.Wait()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}

	r.enter(Checking)
	collect := r.fleet.Stop
	if broken != nil {
		// The closing checks would only wait for answers that are not coming.
		r.result.Broken, collect = broken.Error(), r.fleet.Peek
	}
	if r.result.Record, err = collect(ctx); err != nil {
		return err
	}
	r.compare(before, r.census(ctx))
	return ctx.Err()
}

// startTraffic returns at the moment that the traffic starts.
func (r *run) startTraffic(ctx context.Context) error {
	at, err := r.meet(ctx, "connected")
	if err != nil {
		return err
	}
	allowed := mostLateness
	if r.StartAt != 0 {
		at, allowed = time.Unix(r.StartAt, 0), 0
	}
	now := time.Now()
	if late := now.Sub(at); late > allowed {
		return fmt.Errorf("this copy was ready %v too late: check --start-at and the clocks", late.Round(time.Millisecond))
	}
	r.start = now.Add(at.Sub(now)) // on the monotonic clock
	plan := fleet.Plan{Pace: r.pace(), At: r.start, LapseAt: r.plannedReturn()}
	plan.Bystander = r.Copy == 0 && (r.roams() || max(r.connections(), r.Readers) >= leastCrowd)
	if r.Profiles != "" {
		plan.Profile = r.profilePath("worker")
	}
	if r.Fault.Swaps() || r.Fault.stalls() || r.aimed() {
		plan.Victim = r.victim.Endpoint
	}
	if r.Fault.hitsReplica() {
		for _, victim := range r.victims() {
			plan.Doomed = append(plan.Doomed, victim.Endpoint)
		}
	}
	r.result.Start = r.start
	if err := r.fleet.Start(ctx, plan); err != nil {
		return err
	}
	return r.sleepUntil(ctx, 0)
}

// playRound plays the script from that time on, and writes down when each thing happened.
func (r *run) playRound(ctx context.Context, from time.Duration) error {
	r.enter(Steady)
	r.result.Timeline.Steady = record.Window{From: from, To: from + r.Steady}
	if err := r.sleepUntil(ctx, from); err != nil {
		return err
	}
	r.profile(ctx, "steady", r.Steady)
	if err := r.sleepUntil(ctx, from+r.Steady); err != nil {
		return err
	}
	if err := r.heldSoFar(ctx); err != nil {
		return err
	}
	if r.Fault == NoFault {
		return nil
	}
	if err := r.inject(ctx); err != nil {
		return err
	}
	r.enter(Settling)
	return r.sleepUntil(ctx, r.now()+r.Settle)
}

// awaitOthers keeps this copy's traffic going until every copy's script is over.
func (r *run) awaitOthers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lastMeeting)
	defer cancel()
	_, err := r.meet(ctx, "ended")
	return err
}

// now is the time since the traffic started.
func (r *run) now() time.Duration { return time.Since(r.start) }

func (r *run) sleepUntil(ctx context.Context, at time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(at - r.now()):
		return nil
	}
}
