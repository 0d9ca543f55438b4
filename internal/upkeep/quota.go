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
	"github.com/swapline/swapline/internal/wait"
)

// A file does not say how much of it is history, so the quota goes by growth.
// Past shedPercent, each time that the file grows into one of roomSteps parts of
// the room left, the oldest shedShare of the revisions is compacted. If history
// was the cause, the file stops growing. If live data was, what stays is still
// the writes that would fill a quarter of the room: journal/history-and-quota.md.
const (
	shedPercent = 70
	roomSteps   = 32
	shedShare   = 1.0 / 8

	// clearPercent is where the alarm is lifted, after clearChecks calls of Tend in a row.
	clearPercent = 90
	clearChecks  = 4
	// roomPoll is how often a write that waits for room looks for it.
	roomPoll = 5 * time.Millisecond
	// shedLogInterval keeps a flood of writes from flooding the log.
	shedLogInterval = 10 * time.Second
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
		replica: r, bytes: bytes, keepAll: keepAll, wake: wait.NewSignal(), shedLog: rate.Sometimes{Interval: shedLogInterval},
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

func (q *Quota) inUse() int64 {
	_, inUse := q.replica.Store.Backend.Size()
	return inUse
}

func (q *Quota) percent(n int64) int64 { return q.bytes / 100 * n }

// Undecided reports whether the file is full, and it is not yet known whether
// compaction will make room. The leader asks before each batch of writes, which
// is how the quota keeps up with a file that fills in less than a second.
func (q *Quota) Undecided() bool {
	inUse := q.inUse()
	if inUse > q.bytes {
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

// AwaitDecision waits until there is room or the alarm is raised, and reports whether that came before ctx ended.
func (q *Quota) AwaitDecision(ctx context.Context) bool {
	for q.Undecided() {
		if !wait.Sleep(ctx, roomPoll) {
			return false
		}
	}
	return true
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
			wait.Sleep(ctx, time.Second)
		}
	}
}

func (q *Quota) makeRoom(ctx context.Context) error {
	inUse := q.inUse()
	switch {
	case q.alarmed():
		return q.shrinkTo(ctx, q.percent(clearPercent))
	case inUse <= q.bytes:
		return q.shed(ctx, q.shareToShed(inUse))
	}
	// If writes got in meanwhile, what fills the file now may be their history.
	q.hadRoom.Store(false)
	if err := q.shrinkTo(ctx, q.bytes); err != nil || q.inUse() <= q.bytes || q.hadRoom.Load() {
		return err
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

// shrinkTo compacts until the file has shrunk that far, or has no history that may go.
func (q *Quota) shrinkTo(ctx context.Context, bytes int64) error {
	for _, share := range lastResort {
		if q.inUse() <= bytes || q.keepAll && share > 0 {
			break
		}
		if err := q.shed(ctx, share); err != nil {
			return err
		}
		if err := q.replica.Store.Backend.AwaitSwept(ctx, q.replica.mark().Floor); err != nil {
			return err
		}
	}
	return nil
}

// shed compacts the oldest share of the revisions.
func (q *Quota) shed(ctx context.Context, share float64) error {
	mark, inUse := q.replica.mark(), q.inUse()
	oldest := max(mark.Floor, 1)
	floor := min(oldest+int64(share*float64(mark.Revision-oldest)), mark.Revision)
	if floor <= oldest {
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
