package state

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/storage/backend"
)

// fillForJobs puts hundreds of short keys from "k" on. All have lease 1.
func (n *node) fillForJobs(hundreds int) *node {
	n.do(&pb.LeaseGrantRequest{ID: 1, TTL: 60})
	for i := range hundreds {
		var puts []proto.Message
		for j := range 100 {
			puts = append(puts, putLeased(fmt.Sprintf("k/%012d", 100*i+j), 1))
		}
		<-n.Room()
		n.do(txn(puts...))
	}
	return n
}

// takeSteps applies up to so many steps, and returns how many there were.
func (n *node) takeSteps(most int, work int64) (taken int) {
	for ; taken < most && read(n, JobIn) != 0; taken++ {
		n.applyCommand(n.nextStep(new(Plan), work), false)
	}
	return taken
}

func (n *node) endJob() int { return n.takeSteps(1<<20, StepWork) }

func (n *node) expiryOf(id int64) Command {
	l := read(n, func(r backend.Reader) (LeaseChange, error) { return findLease(r, id) })
	return Expire([]LeaseStamp{l.LeaseStamp})
}

func (n *node) count() int64 {
	return n.get(&pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), CountOnly: true}).Count
}

func (n *node) keepAlive(id int64) int64 {
	return n.applyCommand(KeepAlives([]KeepAlive{{ID: id}}), true).TTLs[0]
}

func (n *node) addHolders(role string, count int) {
	n.do(&pb.AuthRoleAddRequest{Name: role})
	for i := range count {
		name := fmt.Sprint("machine-", i)
		n.do(&pb.AuthUserAddRequest{Name: name, Options: &authpb.UserAddOptions{NoPassword: true}}, &pb.AuthUserGrantRoleRequest{User: name, Role: role})
	}
}

// nestedPuts has side to the third power of them.
func nestedPuts(side int) *pb.TxnRequest {
	top := txn()
	for i := range side {
		middle := txn()
		for j := range side {
			inner := txn()
			for k := range side {
				inner.Success = append(inner.Success, op(putLeased(fmt.Sprint(k, ".", j, ".", i), 1)))
			}
			middle.Success = append(middle.Success, op(inner))
		}
		top.Success = append(top.Success, op(middle))
	}
	return top
}

func TestWhatMayComeBetweenSteps(t *testing.T) {
	n := newNode(t).fillForJobs(1)
	revision := n.mark().Revision
	begun := n.applyCommand(n.command(Server, txn(del("k", "l"), put("a", ""))).AsJob(), true)
	n.takeSteps(10, 1)
	for _, req := range []proto.Message{
		put("a", ""), del("a", ""), txn(put("a", "")), compact(revision), &pb.LeaseRevokeRequest{ID: 1},
		&pb.AuthRoleAddRequest{Name: "role"}, &pb.AuthUserDeleteRequest{Name: "user"}, &pb.AuthEnableRequest{}, &pb.AuthRoleRevokePermissionRequest{},
	} {
		wantError(t, n.try(Server, req).Err, ErrBehindJob)
	}
	for _, cmd := range []Command{n.expiryOf(1), n.expiryOf(1).AsJob(), SpendRevision(revision)} {
		wantError(t, n.applyCommand(cmd, true).Err, ErrBehindJob)
	}
	same(t, "TTL", n.keepAlive(1), 60)
	n.do(&pb.LeaseGrantRequest{ID: 2, TTL: 5})
	n.check(n.change(MemberChange{Kind: MemberAdd, Member: Member{ID: 2}}).Err)
	same(t, "revision in the job", n.mark().Revision, revision)

	n.endJob()
	result := begun.Finish(t.Context())
	n.check(result.Err)
	same(t, "deleted", result.Reply.(*pb.TxnResponse).Responses[0].GetResponseDeleteRange().Deleted, 100)
	same(t, "the result's index", result.Index, n.mark().Index)
	same(t, "the result's revision", result.Revision, revision+1)
}

func TestFlagMeansNothingBeforeVersion4(t *testing.T) {
	n := newNodeAt(t, compat.Third)
	n.do(put("k", ""))
	same(t, "began a job", n.applyCommand(n.command(Server, del("k", "l")).AsJob(), true).BeganJob(), false)
	same(t, "keys", n.count(), 0)
}

func TestKeepAliveComesBeforeARevocationAndAfterAnExpiry(t *testing.T) {
	n := newNode(t).fillForJobs(1)
	n.applyCommand(n.command(Server, &pb.LeaseRevokeRequest{ID: 1}).AsJob(), false)
	n.takeSteps(10, 1)
	same(t, "TTL and keys in a revocation", []int64{n.keepAlive(1), n.count()}, []int64{60, 100})
	n.endJob()
	same(t, "TTL and keys after it", []int64{n.keepAlive(1), n.count()}, []int64{0, 0})

	n.fillForJobs(1).applyCommand(n.expiryOf(1).AsJob(), false)
	same(t, "TTL before the first step", n.keepAlive(1), 60)
	n.endJob()
	same(t, "keys of the lease that was spared", n.count(), 100)

	n.applyCommand(n.expiryOf(1).AsJob(), false)
	n.endJob()
	same(t, "keys of the lease that has no stamp", n.count(), 100)

	n.applyCommand(StampLeases([]LeaseStamp{{ID: 1}}), false)
	n.applyCommand(n.expiryOf(1).AsJob(), false)
	n.takeSteps(10, 1)
	same(t, "TTL and keys in an expiry", []int64{n.keepAlive(1), n.count()}, []int64{0, 0})
	again := &pb.LeaseGrantRequest{ID: 1, TTL: 5}
	wantError(t, n.try(Server, again).Err, ErrBehindJob)
	n.endJob()
	n.do(again)
}

func TestSwapPastAJobsEndLeavesItsOutcomeUnknown(t *testing.T) {
	n, donor := newNode(t).fillForJobs(1), newNode(t)
	begun := n.applyCommand(n.command(Server, del("k", "l")).AsJob(), true)
	donor.installFrom(n)
	donor.endJob()
	n.installFrom(donor)
	view := n.Pin()
	defer view.Release()
	n.handover.Swapped(view)
	wantError(t, begun.Finish(context.Background()).Err, rpctypes.ErrGRPCTimeout)
}

// Closing the file fails if a view is still pinned.
func TestJobWhoseClientHasLeftPinsNoView(t *testing.T) {
	n := newNode(t).fillForJobs(1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	wantError(t, n.applyCommand(n.command(Server, del("k", "l")).AsJob(), true).Finish(ctx).Err, rpctypes.ErrGRPCTimeout)
	n.endJob()
	n.check(n.Close())
}

func TestCompactedDeletionsAreCutIntoSteps(t *testing.T) {
	cutCompactedDeletionsIntoSteps(t, compat.Fifth)
	cutCompactedDeletionsIntoSteps(t, compat.Newest)
}

func cutCompactedDeletionsIntoSteps(t *testing.T, version compat.Version) {
	n := foundNode(t, version, crawlingSweep).fillForJobs(20)
	listed := n.do(txn(keys("k", "l"))).Reply.(*pb.TxnResponse).Responses[0].GetResponseRange().Kvs
	n.do(del("k", "l"))
	holds := &pb.Compare{Key: []byte("k"), RangeEnd: []byte("l")}
	if version >= compat.Sixth { // whose walks pass over leaves with no live key
		holds.Result = pb.Compare_GREATER
		for i := 0; i < len(listed); i += 50 {
			n.do(put(string(listed[i].Key), ""))
		}
	}
	n.do(compact(n.do(put("b", "")).Revision))
	req := txn(put("a", ""))
	req.Compare = slices.Repeat([]*pb.Compare{holds}, 127)
	cmd := n.command(Server, req)
	same(t, "looks long", n.looksLong(cmd), true)
	n.applyCommand(cmd.AsJob(), false)
	if steps := n.endJob(); steps < 127*2000/StepWork {
		t.Errorf("it took only %d steps", steps)
	}
}

func TestPutsAndRoleDeletionsAreWorkFromVersion4(t *testing.T) {
	t.Parallel()
	n := newNodeAt(t, compat.First)
	n.do(&pb.LeaseGrantRequest{ID: 1, TTL: 60})
	n.addHolders("fleet", 9000)
	for _, version := range []compat.Version{compat.Third, JobsSince} {
		n.applyCommand(RaiseVersion(version), false)
		for _, req := range []proto.Message{nestedPuts(21), &pb.AuthRoleDeleteRequest{Role: "fleet"}} {
			what := fmt.Sprintf("%T at version %d", req, version)
			same(t, what, n.isLong(req, false), version == JobsSince)
			same(t, "the guess for "+what, n.looksLong(n.command(Server, req)), true)
		}
	}
}

func TestExpiriesAreShortOrHaveOneLease(t *testing.T) {
	t.Parallel()
	n := newNode(t).fillForJobs(90)
	for id := int64(-3000); id < 3000; id++ {
		if id != 0 && id != 1 {
			n.do(&pb.LeaseGrantRequest{ID: id, TTL: 60})
		}
	}
	var stamps []LeaseStamp
	commands := read(n, func(r backend.Reader) ([]Command, error) {
		n.check(Leases(r, func(l LeaseChange) { stamps = append(stamps, l.LeaseStamp) }))
		stamps[0], stamps[100] = stamps[100], stamps[0]
		return Expiries(r, stamps)
	})
	var named []LeaseStamp
	for _, cmd := range commands {
		e, _ := cmd.open()
		some, _ := decodeStamps(e.body)
		work := read(n, func(r backend.Reader) (int64, error) { return cmd.Work(r, LongWork), nil })
		if named = append(named, some...); work > StepWork && len(some) > 1 {
			t.Errorf("an expiry of %d leases is %d of work", len(some), work)
		}
	}
	same(t, "leases", named, stamps)
}

// BenchmarkJob reports the times of steps, and of the slowest reads between them.
func BenchmarkJob(b *testing.B) {
	const million = 10_000 // hundreds
	for name, prepare := range map[string]func(n *node) Command{
		"range":      func(n *node) Command { return n.fillForJobs(million).command(Server, del("k", "l")) },
		"revocation": func(n *node) Command { return n.fillForJobs(million).command(Server, &pb.LeaseRevokeRequest{ID: 1}) },
		"expiry":     func(n *node) Command { return n.fillForJobs(million).expiryOf(1) },
		"puts":       func(n *node) Command { return n.fillForJobs(0).command(Server, nestedPuts(42)) },
		"comparison": func(n *node) Command {
			req := txn(put("a", ""))
			req.Compare = []*pb.Compare{{Key: []byte("k"), RangeEnd: []byte("l"), Target: pb.Compare_VALUE}}
			return n.fillForJobs(million).command(Server, req)
		},
		"role": func(n *node) Command {
			n.fillForJobs(0).addHolders("fleet", 250_000)
			return n.command(Server, &pb.AuthRoleDeleteRequest{Role: "fleet"})
		},
	} {
		b.Run(name, func(b *testing.B) {
			times := map[string][]time.Duration{}
			timed := func(what string, do func()) {
				began := time.Now()
				do()
				times[what] = append(times[what], time.Since(began))
			}
			for b.Loop() {
				n := newNode(b)
				cmd := prepare(n).AsJob()
				n.flush()
				for i := 0; cmd != nil; i++ {
					<-n.Room()
					timed("step", func() { n.applyCommand(cmd, false) })
					if i%32 == 1 {
						timed("count", func() { n.count() })
						timed("page", func() { n.get(&pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Limit: 500}) })
					}
					timed("plan", func() { cmd = n.nextStep(new(Plan), StepWork) })
				}
			}
			var total time.Duration
			for _, took := range times["step"] {
				total += took
			}
			for what, all := range times {
				slices.Sort(all)
				b.ReportMetric(all[len(all)-1].Seconds()*1000, "ms/longest-"+what)
			}
			steps := times["step"]
			b.ReportMetric(steps[len(steps)/2].Seconds()*1000, "ms/median-step")
			b.ReportMetric(float64(len(steps)/b.N), "steps")
			b.ReportMetric(float64(total)/float64(b.N), "ns/op")
		})
	}
}

func BenchmarkExpiryOfManySmallLeases(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		n := newNode(b).fillForJobs(0)
		var stamps []LeaseStamp
		for id := int64(2); id < 200_002; id++ {
			stamps = append(stamps, LeaseStamp{id, n.do(&pb.LeaseGrantRequest{ID: id, TTL: 60}).Index})
			n.do(putLeased(fmt.Sprint("k", id*7919%200_003), id))
		}
		n.flush()
		b.StartTimer()
		for _, cmd := range read(n, func(r backend.Reader) ([]Command, error) { return Expiries(r, stamps) }) {
			<-n.Room()
			n.applyCommand(cmd, false)
		}
		same(b, "keys", n.count(), 0)
	}
}
