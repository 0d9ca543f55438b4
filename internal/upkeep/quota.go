package upkeep

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// A file does not say how much of it is history, so the quota goes by growth.
// Past shedPercent, each time that the file grows into one of roomSteps parts of
// the room left, the oldest shedShare of the revisions is compacted. If history
// was the cause, the file stops growing. If live data was, what stays is still
// the writes that would fill a quarter of the room: journal/decisions/storage/history-and-quota.md.
// A step frees no more than the file has over shedPercent, so a retention that fits below that stays whole.
const (
	shedPercent = 70
	roomSteps   = 32
	shedShare   = 1.0 / 8

	// clearPercent is where the alarm is lifted, after clearChecks calls of Tend in a row.
	clearPercent = 90
	clearChecks  = 4
	// Changes take up to unflushedFactor times their size once they are in the file, if their
	// keys are long. Writes wait for a flush that may take it past the quota by overrunPercent.
	unflushedFactor = 2
	overrunPercent  = 6

	// mostSparedReplies is the most bytes of replies that a full file keeps. They are counted every second in an alarm.
	mostSparedReplies = 1 << 20
)

// lastResort is the share of the revisions that goes in each round, once the file
// is full. The first only finishes earlier compactions. The last takes the
// revisions of writes that were still on their way.
var lastResort = []float64{0, 0.25, 0.5, 0.75, 1, 1}

// A Quota bounds the bytes in use in the storage file. It gives up the oldest
// history first, and raises the NOSPACE alarm once there is none to give.
// Replicas' files differ in size, so the leader alone judges.
type Quota struct {
	replica Replica
	bytes   int64
	keepAll bool
	unswept func(*backend.View, func(revision, frees int64) bool) error

	// low is the least that has been in use since history was last shed.
	low atomic.Int64
	// hadRoom is set whenever writes are let through to a file that is not full.
	hadRoom   atomic.Bool
	wake      wait.Signal
	roomy     int // calls of Tend in a row that found room
	shedLog   rate.Sometimes
	shedCount prometheus.Counter
}

// NewQuota returns a quota of that many bytes. With keepAll it never compacts.
func NewQuota(r Replica, bytes int64, keepAll bool) *Quota {
	declare := metric.In(r.Metrics)
	q := &Quota{
		replica: r, bytes: bytes, keepAll: keepAll, unswept: state.Unswept, wake: wait.NewSignal(), shedLog: rate.Sometimes{Interval: shedLogInterval},
		shedCount: declare.Counter("swapline_quota_compactions_total", "Compactions that this replica started, as the leader, to stay within the quota."),
	}
	q.low.Store(q.inUse())
	declare.Gauge("swapline_keeps_all_history", "1 if this replica never compacts, even to stay within the quota.").Set(metric.Flag(keepAll))
	for name, kind := range map[string]pb.AlarmType{"swapline_alarm_nospace": pb.AlarmType_NOSPACE, "swapline_alarm_corrupt": pb.AlarmType_CORRUPT} {
		declare.GaugeFunc(name, "1 while the cluster has a "+kind.String()+" alarm.", func() float64 { return metric.Flag(len(q.Alarms(kind)) > 0) })
	}
	return q
}

// Alarms returns the raised alarms of one kind. An unreadable file has none, and stops the replica anyway.
func (q *Quota) Alarms(kind pb.AlarmType) []*pb.AlarmMember {
	view := q.replica.Store.Backend.Pin()
	defer view.Release()
	all, _ := state.Alarms(view)
	return slices.DeleteFunc(all, func(a *pb.AlarmMember) bool { return a.Alarm != kind })
}

func (q *Quota) alarmed() bool { return len(q.Alarms(pb.AlarmType_NOSPACE)) > 0 }

func (q *Quota) inJob() bool {
	view := q.replica.Store.Backend.Pin()
	defer view.Release()
	job, _ := state.JobIn(view) // an unreadable file stops the replica anyway
	return job != 0
}

func (q *Quota) inUse() int64 {
	_, inUse := q.replica.Store.Backend.Size()
	return inUse
}

func (q *Quota) percent(n int64) int64 { return q.bytes / 100 * n }

// mayOverrun reports whether the changes that are on their way to the file could take it well past the quota.
func (q *Quota) mayOverrun() bool {
	// In this order, a flush between the two is counted twice rather than missed.
	return unflushedFactor*q.replica.Store.Backend.Unflushed()+q.inUse() > q.percent(100+overrunPercent)
}

// Undecided reports whether the file is full or about to be, and it is not yet known whether
// compaction will make room. The leader asks before each batch of writes, which
// is how the quota keeps up with a file that fills in less than a second.
func (q *Quota) Undecided() bool {
	overrun, inUse := q.mayOverrun(), q.inUse()
	if overrun || inUse > q.bytes {
		if q.alarmed() {
			return false
		}
		q.wake.Raise()
		return true
	}
	q.hadRoom.Store(true)
	if q.shareToShed(inUse) > 0 {
		q.wake.Raise()
	}
	return false
}

// shareToShed returns how much of the history the file's growth has made due.
func (q *Quota) shareToShed(inUse int64) float64 {
	low := q.low.Load()
	if inUse < low {
		q.low.CompareAndSwap(low, inUse)
	}
	from := max(low, q.percent(shedPercent))
	if q.keepAll || inUse <= from {
		return 0
	}
	steps := (inUse - from) / max((q.bytes-from)/roomSteps, 1)
	return 1 - math.Pow(1-shedShare, float64(steps))
}

// Tend lifts the alarm once there is room. It is called about once a second.
func (q *Quota) Tend(ctx context.Context) error {
	inUse, alarms := q.inUse(), q.Alarms(pb.AlarmType_NOSPACE)
	switch {
	case !q.replica.Leading():
		q.low.Store(inUse) // the leader has answered for the growth so far
	case len(alarms) == 0:
		q.Undecided() // the last writes may have reached the file only now
	case inUse > q.percent(clearPercent):
		q.wake.Raise() // what was deleted since is history now
	default:
		if q.roomy++; q.roomy < clearChecks {
			return nil
		}
		q.replica.Logger.Info("there is room again: clearing the space alarm", "inUse", inUse, "quota", q.bytes)
		return q.replica.request(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarms[0].MemberID, Alarm: pb.AlarmType_NOSPACE})
	}
	q.roomy = 0
	return nil
}

// Run makes room whenever that is called for, until ctx ends.
func (q *Quota) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.wake:
		}
		if !q.replica.Leading() {
			continue
		}
		if err := q.makeRoom(ctx); err != nil && ctx.Err() == nil {
			q.replica.Logger.Warn("could not make room within the quota, and will try again", "error", err)
			wait.Sleep(ctx, shedRetryPause)
		}
	}
}

func (q *Quota) makeRoom(ctx context.Context) error {
	if q.mayOverrun() {
		if err := q.replica.Store.Backend.Store(ctx); err != nil {
			return err
		}
	}
	inUse := q.inUse()
	switch {
	case q.alarmed():
		return q.shrinkTo(ctx, q.percent(clearPercent))
	case inUse <= q.bytes:
		return q.shedExcess(ctx)
	}
	// If writes got in meanwhile, what fills the file now may be their history.
	q.hadRoom.Store(false)
	if err := q.shrinkTo(ctx, q.bytes); err != nil || q.inUse() <= q.bytes || q.hadRoom.Load() {
		return err
	}
	if q.inJob() { // it may be a deletion, whose room comes back only after its end
		return nil
	}
	advice := "delete keys, or raise --quota-backend-bytes"
	if q.keepAll {
		advice = "--auto-compaction-retention 0 keeps all history: compact it, or raise --quota-backend-bytes"
	}
	q.replica.Logger.Error("over the space quota: refusing writes that add data", "inUse", q.inUse(), "quota", q.bytes, "advice", advice)
	return q.replica.request(ctx, &pb.AlarmRequest{
		Action: pb.AlarmRequest_ACTIVATE, MemberID: q.replica.Store.Identity().Member, Alarm: pb.AlarmType_NOSPACE,
	})
}

// shrinkTo gives up history until the file has shrunk that far. If that is not
// enough, it frees whatever else is in use without being live data.
func (q *Quota) shrinkTo(ctx context.Context, bytes int64) error {
	file := q.replica.Store.Backend
	for _, share := range lastResort {
		if q.inUse() <= bytes || q.keepAll && share > 0 {
			break
		}
		if err := q.shed(ctx, q.floorAfter(share)); err != nil {
			return err
		}
		if err := file.AwaitSwept(ctx, q.replica.mark().Floor); err != nil {
			return err
		}
	}
	others := []func(context.Context) error{file.Drain, q.shedNewestDeletions, q.forgetReplies(0.5), q.forgetReplies(1)}
	for _, free := range others {
		if q.inUse() <= bytes {
			break
		}
		if err := free(ctx); err != nil {
			return err
		}
	}
	return nil
}

// shedNewestDeletions removes the deletions that a compaction at the newest revision has left.
// They can fill the quota by themselves, and the alarm would refuse the write that lets them go.
func (q *Quota) shedNewestDeletions(ctx context.Context) error {
	file := q.replica.Store.Backend
	view := file.Pin()
	newest := view.Mark().Revision
	found, err := state.DeletionsAtFloor(view)
	view.Release()
	if err != nil || !found {
		return err
	}
	if err := q.replica.Propose(ctx, state.SpendRevision(newest)); err != nil {
		return err
	}
	if err := file.AwaitSwept(ctx, q.replica.mark().Floor); err != nil {
		return err
	}
	return file.Drain(ctx)
}

// forgetReplies returns a step that gives up the oldest share of the table of replies, but for a small rest.
// A write whose reply was among those, and was lost, keeps an unknown outcome.
func (q *Quota) forgetReplies(share float64) func(context.Context) error {
	file := q.replica.Store.Backend
	plan := func() ([]state.Command, error) {
		view := file.Pin()
		defer view.Release()
		spared := min(q.percent(1), mostSparedReplies)
		large, err := state.RepliesTake(view, spared)
		if err != nil || !large || q.replica.Store.Version() < state.ForgettingSince {
			return nil, err
		}
		return state.ForgetReplies(view, share, spared)
	}
	return func(ctx context.Context) error {
		steps, err := plan()
		if err != nil || len(steps) == 0 {
			return err
		}
		q.replica.Logger.Warn("forgetting the oldest replies to stay within the space quota", "inUse", q.inUse())
		for _, step := range steps {
			if err := q.replica.Propose(ctx, step); err != nil {
				return err
			}
		}
		if err := file.Store(ctx); err != nil {
			return err
		}
		return file.Drain(ctx)
	}
}

// floorAfter returns the floor that compacts the oldest share of the revisions.
func (q *Quota) floorAfter(share float64) int64 {
	mark := q.replica.mark()
	oldest := max(mark.Floor, 1)
	return min(oldest+int64(share*float64(mark.Revision-oldest)), mark.Revision)
}

// shedExcess takes the step that is due, but only as far as frees what the file has over
// shedPercent. What is compacted already counts, if it is still in the file.
// Nothing is freed while it counts, so if the file outgrows the count, all that is due by then goes.
func (q *Quota) shedExcess(ctx context.Context) error {
	view := q.replica.Store.Backend.Pin()
	oldest, inUse := max(view.Mark().Floor, 1), q.inUse()
	floor := q.floorAfter(q.shareToShed(inUse))
	if floor <= oldest {
		view.Release()
		return nil
	}
	excess, began := inUse-q.percent(shedPercent), time.Now()
	err := q.unswept(view, func(revision, frees int64) bool {
		if excess -= frees; excess <= 0 {
			floor = min(revision, floor)
		} else if now := q.inUse(); now > inUse+(q.bytes-inUse)/countRoomParts && time.Since(began) > leastCountTime {
			floor, inUse = q.floorAfter(q.shareToShed(min(now, q.bytes))), now
			return false
		}
		return revision < floor && ctx.Err() == nil
	})
	if view.Release(); err != nil {
		return err
	}
	if err := q.shed(ctx, floor); err != nil {
		return err
	}
	q.low.Store(inUse) // even if enough was compacted already
	return nil
}

// shed compacts at a floor, unless that would give up nothing.
func (q *Quota) shed(ctx context.Context, floor int64) error {
	mark, inUse := q.replica.mark(), q.inUse()
	if floor <= max(mark.Floor, 1) {
		return nil
	}
	if err := q.replica.compact(ctx, floor); err != nil {
		return err
	}
	q.low.Store(inUse)
	q.shedCount.Inc()
	q.shedLog.Do(func() {
		q.replica.Logger.Warn("compacting the oldest history to stay within the space quota",
			"inUse", inUse, "quota", q.bytes, "floor", floor, "revisionsKept", mark.Revision-floor)
	})
	return nil
}
