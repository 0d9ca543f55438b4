//go:build !race

package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// playStory gives one fixed story three voters and some other machines, which it must start.
func playStory(t *testing.T, others int, story func(operator)) {
	t.Helper()
	playSeeded(t, 1, 3, others, story)
}

// playSeeded runs the test again in a process of its own, since a process has only one world.
func playSeeded(t *testing.T, seed uint64, voters, others int, story func(operator)) {
	t.Helper()
	dir := os.Getenv(dirVariable)
	if dir == "" {
		dir = t.TempDir()
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=5m", "-test.v")
		child.Env = append(os.Environ(), dirVariable+"="+dir, "GOMAXPROCS=1")
		output, err := child.CombinedOutput()
		if t.Logf("%s", output); err != nil {
			log, _ := os.ReadFile(filepath.Join(dir, LogFile)) // there may be none
			t.Errorf("%v\n%s", err, log)
		}
		return
	}
	log, err := os.Create(filepath.Join(dir, LogFile))
	if err != nil {
		t.Fatal(err)
	}
	setting := Setting{
		Voters: voters, ReadReplicas: others, Latency: 250 * time.Microsecond, SyncTime: time.Millisecond, FanOut: 8,
		AuditInterval: 10 * time.Minute, QuickElections: true, Init: true, Counters: SecondDevice,
	}
	inBubble(t, func() {
		o := operator{newWorld(setting, seed, dir, log), context.Background(), rand.New(rand.NewPCG(seed, disasterStream))}
		err = o.try(func() { story(o) })
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (o operator) startRegions() *twoRegions {
	r := o.layOutRegions()
	r.install(torture.Load{})
	r.register()
	return r
}

// It has no record of the regions, and its seeds are gone for good.
func TestStandbyReplicaWithNoFileYetJoinsAForcedPromotion(t *testing.T) {
	playStory(t, 3, func(o operator) {
		r := o.startRegions()
		kept, blank := r.writeEverywhere(), r.standby.machines[0]
		r.wipe(blank)
		blank.disk.setPlan(fault.Plan{Rules: []fault.Rule{{Step: "stage.sync", Action: fault.Die}}})
		r.start(blank)
		<-blank.Exited()
		blank.disk.setPlan(fault.Plan{})

		r.link(cluster.Link{Cut: cluster.BlackHole})
		r.force(r.standby, r.standby.machines[1:])
		saved := r.requireTakeover(r.standby.machines[1], kept, kept.revision)
		r.start(blank)
		r.read(saved, blank)
		r.awaitVoters(blank)
	})
}

// The holder is in the old primary, and has all of its endpoints.
func TestSwitchKeepsALeaseThoughReplicasAreSlowToReopen(t *testing.T) {
	const ttl, reopening = 10 * time.Second, 40 * time.Second
	playStory(t, 3, func(o operator) {
		r := o.startRegions()
		home, witness := r.primary.machines, r.standby.machines[0]
		var lease *pb.LeaseGrantResponse
		renewed := time.Now()
		r.await(home[0], "grant a lease", func(ctx context.Context) (err error) {
			lease, err = pb.NewLeaseClient(home[0].conn()).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(ttl.Seconds())})
			return err
		})
		for _, m := range home {
			m.openTime.Store(int64(reopening))
		}
		r.promote()
		var lost error
		for end := time.Now().Add(5 * reopening); lost == nil && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			for _, m := range home {
				if sent := time.Now(); r.renews(m, lease.ID) {
					renewed = sent
				}
			}
			if r.saysEnded(witness, lease.ID) {
				lost = fmt.Errorf("the lease ended %v after any of the holder's endpoints had last renewed it", time.Since(renewed))
			}
		}
		r.must(lost)
		r.awaitRest()
	})
}

func (o operator) renews(m *machine, lease int64) bool {
	ctx, cancel := context.WithTimeout(o.ctx, time.Second)
	defer cancel()
	reply, _ := torture.Renew(ctx, pb.NewLeaseClient(m.conn()), lease) // an error renews nothing
	return reply.GetTTL() > 0
}

func (o operator) saysEnded(m *machine, lease int64) bool {
	ctx, cancel := context.WithTimeout(o.ctx, time.Second)
	defer cancel()
	reply, _ := pb.NewLeaseClient(m.conn()).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: lease}) // an error says nothing
	return reply.GetTTL() < 0
}

// Each connection has the share that one of 4,000 has of a gigabit. Its window is HTTP/2's default, and less than a real socket holds.
//
// Promises: read-6.
func TestReadsWaitAtMost500msOnALinkThatIsFullOfEvents(t *testing.T) {
	const connections, share, window = 20, 32 << 10, 64 << 10
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		m := o.machines[0]
		first := o.write(m)
		for range 100 {
			o.await(m, "take a write", func(ctx context.Context) error {
				_, err := pb.NewKVClient(m.conn()).Put(ctx, &pb.PutRequest{Key: []byte("watched"), Value: make([]byte, 4<<10)})
				return err
			})
		}
		var conns []*grpc.ClientConn
		read := func(conn *grpc.ClientConn) time.Duration {
			ctx, cancel := context.WithTimeout(o.ctx, patience)
			defer cancel()
			began := time.Now()
			_, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: first.key()})
			o.must(err)
			return time.Since(began)
		}
		o.network.setLink(m, o.clients.machine, cluster.Link{BytesPerSecond: connections * share})
		for i := range connections {
			conns = append(conns, o.dial(m, grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window)))
			if took := read(conns[i]); took > 100*time.Millisecond {
				o.must(fmt.Errorf("a read took %v on the idle link", took))
			}
		}
		for _, conn := range conns {
			watch, err := pb.NewWatchClient(conn).Watch(o.ctx)
			o.must(err)
			o.must(watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
				CreateRequest: &pb.WatchCreateRequest{Key: []byte("watched"), StartRevision: first.revision},
			}}))
			go func() {
				for err == nil {
					_, err = watch.Recv()
				}
			}()
		}
		time.Sleep(time.Second)
		var longest time.Duration
		for _, conn := range conns[:3] {
			longest = max(longest, read(conn))
		}
		if longest > 500*time.Millisecond {
			o.must(fmt.Errorf("a read of one key took %v", longest))
		}
	})
}
