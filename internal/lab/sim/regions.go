package sim

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/region"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/history"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// regionsName asks for a run with two regions, in place of the rounds and the disaster.
	regionsName = "regions"
	// betweenRegions is one way.
	betweenRegions = 40 * time.Millisecond
	// longestPause is that of writes in a planned switch.
	longestPause = 2 * time.Second
	// yieldTime is how long a replaced region may go on once it can reach its successor.
	yieldTime = 3 * time.Second
)

// A site is the machines of one region.
type site struct {
	name     string
	machines []*machine
}

// twoRegions is the operator of a store with a standby.
type twoRegions struct {
	operator
	// machines hides the world's, which has the bystanders too.
	machines         []*machine
	primary, standby site
	told             map[string]int
}

// layOutRegions puts the voters in one region, and the other machines in a second. It starts nothing.
func (o operator) layOutRegions() *twoRegions {
	both := o.machines[:len(o.machines)-o.Bystanders]
	t := &twoRegions{o, both, site{"east", o.voters()}, site{"west", both[o.Voters:]}, map[string]int{}}
	for _, m := range o.bystanders() {
		for _, upstream := range both {
			m.config.Follow = append(m.config.Follow, upstream.PeerURL())
		}
	}
	t.equip(t.primary, t.standby)
	t.equip(t.standby, t.primary)
	for _, m := range t.primary.machines {
		m.config.Place.Priority = 1
	}
	t.link(cluster.Link{Delay: betweenRegions})
	return t
}

// playRegions judges a history of planned switches, then forces some, and judges another.
func (o operator) playRegions(load torture.Load) *history.Report {
	t := o.layOutRegions()
	t.setSmallJobs(0) // a job of tiny steps holds up writes for a commit each, which is no pause of the switch's
	report := history.NewReport()
	err := o.try(func() {
		o.install(load)
		t.register()
		report.Merge(t.underLoad(load, torture.HistoryFile, func() {
			t.switchCalmly()
			t.bringInSmallJobs()
			for range 3 {
				t.switchAmidTrouble()
			}
		}))
		for range 2 {
			pick(o.random, []func(){t.losePrimary, t.losePrimary, t.splitInSwitch})()
		}
		load.Ballast, load.HasPast, load.Sequel, load.Archive = 0, true, true, nil
		report.Merge(t.underLoad(load, "aftermath-"+torture.HistoryFile, t.switchAmidTrouble))
		if o.archiver() != nil {
			o.checkArchive()
		}
		if !t.Heirs {
			return
		}
		t.forceAndReplace()
		if load.PartialReplicas > 0 { // their prefix is fixed, and has the last load's keys
			t.switchWithHeir()
		} else {
			report.Merge(t.underLoad(load, "heirs-"+torture.HistoryFile, t.switchWithHeir))
		}
	})
	if err != nil {
		report.Broken[history.Recovers] = &history.Breach{Count: 1, Examples: []string{err.Error()}}
	}
	for name, count := range t.told {
		report.Faults[name] += count
	}
	return report
}

// equip gives machines the manual's settings.
func (t *twoRegions) equip(own, other site) {
	for _, m := range own.machines {
		m.config.Region, m.config.Place.Zone, m.config.InitialCluster = own.name, own.name, foundersOf(own.machines...)
		for _, far := range other.machines {
			m.config.Follow = append(m.config.Follow, far.PeerURL())
		}
	}
}

func (t *twoRegions) setSmallJobs(oneIn int) {
	for _, m := range t.machines {
		m.config.SmallJobs = oneIn
	}
}

func (t *twoRegions) bringInSmallJobs() {
	if t.SmallJobs == 0 {
		return
	}
	t.setSmallJobs(t.SmallJobs)
	for _, m := range t.machines {
		t.restart(m)
	}
	t.awaitRest()
}

func (w *world) bystanders() []*machine { return w.machines[len(w.machines)-w.Bystanders:] }

// link sets the way between the regions. The bystanders are in the east.
func (t *twoRegions) link(link cluster.Link) {
	east, west := t.primary, t.standby
	if west.name == "east" {
		east, west = west, east
	}
	t.connect(slices.Concat(east.machines, t.bystanders()), west.machines, link)
}

func (t *twoRegions) tell(name string) {
	t.logger.Info("SIMULATOR: "+name, "primary", t.primary.name)
	t.told[name]++
}

func (t *twoRegions) underLoad(load torture.Load, file string, story func()) *history.Report {
	path := filepath.Join(t.dir, file)
	clients, err := torture.Begin(t.ctx, t.conns(), load, path, false)
	t.must(err)
	t.logger.Info("SIMULATOR: the times in " + file + " count from here")
	story()
	t.must(clients.Finish(t.ctx))
	report, err := torture.Check(path)
	t.must(err)
	return report
}

func tryOrder(ctx context.Context, at *machine, order region.Order) (region.Report, error) {
	return admin.Region.Call(ctx, at.conn().bare, admin.RegionOrder{Order: order, User: rootUser, Password: []byte(rootPassword)})
}

// order repeats an order, at any of the machines, until one takes it.
func (t *twoRegions) order(among []*machine, order region.Order) (report region.Report) {
	t.await(among[0], fmt.Sprint("take the order ", order), func(ctx context.Context) (err error) {
		report, err = tryOrder(ctx, pick(t.random, among), order)
		return err
	})
	return report
}

func (t *twoRegions) register() {
	order := region.Order{Verb: region.Register, Region: t.standby.name}
	for _, m := range t.standby.machines {
		order.Replicas = append(order.Replicas, m.name)
	}
	t.order(t.machines, order)
	t.awaitRest()
}

// promote gives the order twice, as a command does whose reply was lost.
func (t *twoRegions) promote() {
	for range 2 {
		if report := t.order(t.machines, region.Order{Verb: region.Promote, Region: t.standby.name}); report.Primary.Name != t.standby.name {
			t.must(fmt.Errorf("the promotion of %s is answered with %+v", t.standby.name, report))
		}
	}
	t.primary, t.standby = t.standby, t.primary
}

// resumeIfAsked runs `swapline resume` where a replica names it.
func (t *twoRegions) resumeIfAsked(ctx context.Context) {
	for _, m := range t.machines {
		if t.must(m.Crashed()); m.asksForResume() {
			m.note("runs resume")
			_ = datadir.Resume(ctx, m.DataDir()) // the caller sees whether it has worked
		}
	}
}

// awaitRest waits until the primary has all the voters, and the standby follows it.
func (t *twoRegions) awaitRest() {
	t.await(t.primary.machines[0], "become the primary", func(ctx context.Context) error {
		t.resumeIfAsked(ctx)
		report, err := tryOrder(ctx, t.primary.machines[0], region.Order{Verb: region.Status})
		miscast := func(r region.Replica) bool {
			return r.Role != map[string]region.Role{t.primary.name: region.Voter, t.standby.name: region.ReadReplica}[r.Region]
		}
		if err == nil && (!report.Ready() || len(report.Replicas) != len(t.machines) || slices.ContainsFunc(report.Replicas, miscast)) {
			err = fmt.Errorf("it reports %+v", report)
		}
		return err
	})
	if members := t.members(t.primary.machines[0]); len(members) != len(t.primary.machines) {
		t.must(fmt.Errorf("the members are %v", members))
	}
	t.awaitProven(t.primary.machines...)
	t.requireAllServe()
}

// switchCalmly requires that a switch takes no new disk and one election, and that a client of either region can always write soon.
func (t *twoRegions) switchCalmly() {
	t.tell("switch")
	ctx, stop := context.WithCancel(t.ctx)
	defer stop()
	var writers sync.WaitGroup
	pauses, logs := make([]time.Duration, 2), t.logIDs()
	for i, s := range []site{t.primary, t.standby} {
		writers.Go(func() { pauses[i] = longestGap(ctx, s.machines) })
	}
	term := t.term()
	t.promote()
	t.awaitRest()
	stop()
	writers.Wait()
	t.logger.Info("SIMULATOR: the switch is over", "pauses", pauses)
	if slices.Max(pauses) > longestPause {
		t.must(fmt.Errorf("writes paused for %v in a planned switch", pauses))
	}
	if !slices.Equal(logs, t.logIDs()) {
		t.must(errors.New("a replica has given up its disk in a planned switch"))
	}
	if elections := raftnode.ElectionsBetween(term, t.term()); elections != 1 {
		t.must(fmt.Errorf("a planned switch took %d elections", elections))
	}
}

func (t *twoRegions) term() (term uint64) {
	m := t.primary.machines[0]
	t.await(m, "tell its term", func(ctx context.Context) error {
		status, err := pb.NewMaintenanceClient(m.conn()).Status(ctx, &pb.StatusRequest{})
		term = status.GetRaftTerm()
		return err
	})
	return term
}

func (t *twoRegions) logIDs() (ids []string) {
	for _, m := range t.machines {
		ids = append(ids, torture.LogID(datadir.LiveIn(m.DataDir())))
	}
	return ids
}

func tryPut(ctx context.Context, m *machine, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_, err := pb.NewKVClient(m.conn()).Put(ctx, &pb.PutRequest{Key: []byte(markerKey + "/probe")})
	return err
}

// longestGap writes until ctx ends, at the next machine after each failure.
func longestGap(ctx context.Context, machines []*machine) (longest time.Duration) {
	for at, last := 0, time.Now(); wait.Sleep(ctx, 20*time.Millisecond); {
		err := tryPut(ctx, machines[at%len(machines)], callTimeout)
		if longest = max(longest, time.Since(last)); err == nil {
			last = time.Now()
		} else {
			at++
		}
	}
	return longest
}

// switchTime is about as long as a planned switch takes.
func (t *twoRegions) switchTime() time.Duration {
	return time.Duration(len(t.machines)) * 2 * time.Second
}

// switchAmidTrouble strikes at any point of a switch.
func (t *twoRegions) switchAmidTrouble() {
	t.promote()
	t.pause(t.switchTime())
	victim := pick(t.random, t.machines)
	switch t.random.IntN(8) {
	case 0:
		t.tell("switch-restarts")
		for range 3 {
			t.restart(pick(t.random, []*machine{pick(t.random, t.machines), t.leaderOrAny()}))
			t.pause(2 * time.Second)
		}
	case 1:
		t.tell("switch-all-crash")
		t.cutPower(t.machines...)
		t.startInTurn(t.machines...)
	case 2:
		t.tell("switch-back")
		for range 1 + t.random.IntN(3) {
			t.promote()
			t.pause(t.switchTime() / 2)
		}
	case 3:
		t.tell("switch-cut")
		t.link(cluster.Link{Cut: pick(t.random, []cluster.Cut{cluster.BlackHole, cluster.Reset})})
		t.pause(6 * time.Second)
		t.link(cluster.Link{Delay: betweenRegions})
	case 4:
		t.tell("switch-missed")
		t.cutPower(victim)
		t.pause(4 * t.switchTime())
		t.start(victim)
	case 5:
		t.tell("switch-wipe")
		t.wipe(victim)
		t.start(victim)
	default:
		t.tell("switch-power-cut")
		t.cutPowerAtStep(victim, "identity.*", 6, func() {})
	}
	t.awaitRest()
}

func (t *twoRegions) leaderOrAny() *machine {
	for _, m := range t.machines {
		var status *pb.StatusResponse
		if t.call(func(ctx context.Context) (err error) {
			status, err = pb.NewMaintenanceClient(m.conn()).Status(ctx, &pb.StatusRequest{})
			return err
		}) == nil && status.Leader == status.Header.MemberId {
			return m
		}
	}
	return t.machines[0]
}

// cutPowerAtStep has a machine lose power at one of the next disk steps, or soon if there are too few, and starts it again.
func (t *twoRegions) cutPowerAtStep(m *machine, step string, within int, meanwhile func()) {
	m.disk.setPlan(fault.Plan{Rules: []fault.Rule{{Step: step, Action: fault.Die, Skip: t.random.IntN(within), After: t.random.IntN(2) == 0}}})
	meanwhile()
	select {
	case <-m.Exited():
	case <-time.After(stepWait):
	}
	m.disk.setPlan(fault.Plan{})
	t.cutPower(m)
	t.start(m)
}

// force repeats the order at any of some machines. It gives up the site's others, and those that have lost power.
func (t *twoRegions) force(s site, among []*machine) (report region.Report) {
	t.await(among[0], "take the order to promote by force", func(ctx context.Context) (err error) {
		order := region.Order{Verb: region.Force, Region: s.name}
		for _, m := range s.machines {
			if !m.Running() || !slices.Contains(among, m) {
				order.GiveUp = append(order.GiveUp, m.name)
			}
		}
		report, err = tryOrder(ctx, pick(t.random, among), order)
		return err
	})
	return report
}

// requireTakeover requires a machine of a promoted region to have a marker, and to go on above a revision.
func (t *twoRegions) requireTakeover(m *machine, kept marker, above int64) marker {
	t.await(m, "serve", func(ctx context.Context) error {
		t.resumeIfAsked(ctx)
		return t.tryRead(ctx, m, kept)
	})
	saved := t.write(m)
	if saved.revision <= above {
		t.must(fmt.Errorf("the revision is %d after a forced promotion, and was %d before", saved.revision, above))
	}
	return saved
}

// writeEverywhere returns a marker that every disk has saved.
func (t *twoRegions) writeEverywhere() marker {
	kept := t.write(t.primary.machines[0])
	t.read(kept, t.machines...)
	time.Sleep(2 * time.Second)
	return kept
}

// losePrimary cuts the primary off, with or without its power, forces the standby, and brings the primary back.
func (t *twoRegions) losePrimary() {
	kept, old := t.writeEverywhere(), t.primary.machines
	present, absent := t.shuffled(t.standby.machines), []*machine(nil)
	if t.random.IntN(3) == 0 {
		present, absent = present[1:], present[:1]
		t.cutPower(absent...)
	}
	t.link(cluster.Link{Cut: pick(t.random, []cluster.Cut{cluster.BlackHole, cluster.Reset})})
	lost, dark := t.writeSome(old[0]), t.random.IntN(2) == 0
	if dark {
		t.tell("force-dark")
		t.cutPower(old...)
	} else {
		t.tell("force-cut-off")
	}
	force := func() { t.force(t.standby, present) }
	switch trouble := t.random.IntN(4); {
	case len(absent) > 0 || trouble == 0:
		force()
	case trouble == 1:
		t.tell("force-again")
		force()
		present, absent = present[1:], present[:1]
		t.cutPower(absent...)
		t.pause(foundingTime)
		force()
	default:
		t.tell("force-power-cut")
		t.cutPowerAtStep(present[0], "*", 40, force)
	}
	t.primary, t.standby = t.standby, t.primary
	saved, keptBefore := t.requireTakeover(present[1], kept, lost.revision), keptDisks(old)
	if takeover, _ := t.order(present[1:2], region.Order{Verb: region.Status}).LastTakeover(); takeover.Kept < kept.revision || takeover.Kept >= lost.revision {
		t.must(fmt.Errorf("revision %d is kept and %d is lost, but the record is %+v", kept.revision, lost.revision, takeover))
	}

	t.link(cluster.Link{Delay: betweenRegions})
	if t.start(absent...); dark {
		t.start(old...)
	} else {
		time.Sleep(yieldTime)
	}
	t.watchFor(2*time.Second, saved, t.machines...)
	t.awaitRest()
	for i, m := range old {
		t.requireAbsent(lost, m)
		t.await(m, "keep its disk", func(context.Context) error {
			if now := keptDisks(old)[i]; now <= keptBefore[i] {
				return fmt.Errorf("it keeps %d", now)
			}
			return nil
		})
	}
}

func keptDisks(machines []*machine) (counts []int) {
	for _, m := range machines {
		entries, _ := vfs.ReadDir(filepath.Join(m.DataDir(), datadir.KeptName)) // there may be none
		counts = append(counts, len(entries))
	}
	return counts
}

// splitInSwitch parts the regions in the middle of a switch, and forces each that is left with no leader.
func (t *twoRegions) splitInSwitch() {
	kept := t.writeEverywhere()
	t.promote()
	t.pause(t.switchTime())
	t.link(cluster.Link{Cut: cluster.BlackHole})
	time.Sleep(foundingTime)
	sites, saved, forced := []site{t.primary, t.standby}, kept, map[int]marker{}
	for _, i := range t.random.Perm(len(sites)) {
		if s := sites[i]; !slices.ContainsFunc(s.machines, func(m *machine) bool { return tryPut(t.ctx, m, callTimeout) == nil }) {
			t.tell("force-in-switch")
			t.force(s, s.machines)
			saved, t.primary, t.standby = t.requireTakeover(s.machines[0], kept, saved.revision), s, sites[1-i]
			forced[i] = saved
		}
	}
	t.link(cluster.Link{Delay: betweenRegions})
	time.Sleep(yieldTime)
	if i := t.random.IntN(len(sites)); len(forced) == len(sites) {
		saved, t.primary, t.standby = forced[i], sites[i], sites[1-i]
		t.chooseRegion(saved)
	}
	t.watchFor(2*time.Second, saved, t.machines...)
	t.awaitRest()
}

// chooseRegion requires two regions that were both forced to have stopped.
// It then chooses the primary, which has this write.
func (t *twoRegions) chooseRegion(saved marker) {
	t.tell("choose-region")
	if t.watchFor(time.Second, saved, t.machines...) {
		t.must(errors.New("one of two promoted regions serves, though nobody has chosen it"))
	}
	t.awaitConflict(t.machines...)
	t.choose(t.primary.machines[0], saved, t.machines...)
}
