//go:build faults

package scenarios

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/trouble"
)

// troubled is a cluster whose servers have the hooks.
type troubled struct {
	*stage
	dir string
}

func newTroubled(t *testing.T, options cluster.Options) troubled {
	dir := t.TempDir()
	options.Command = []string{clustertest.Binary(t, "-tags=troubles"), "serve"}
	options.NodeEnv = func(index int) []string { return []string{"TROUBLES=" + filepath.Join(dir, fmt.Sprint(index))} }
	return troubled{newStage(t, options), dir}
}

func startTroubled(t *testing.T, options cluster.Options) troubled {
	t.Helper()
	t.Parallel()
	return startTroubledAlone(t, options)
}

// startTroubledAlone is startAlone for servers that have the hooks.
func startTroubledAlone(t *testing.T, options cluster.Options) troubled {
	t.Helper()
	s := newTroubled(t, options)
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	return s
}

// startWith is start for servers that have one trouble throughout. The variables are for their first run.
func startWith(t *testing.T, size int, name trouble.Name, env ...string) *stage {
	t.Parallel()
	s := newTroubled(t, cluster.Options{Size: size})
	for _, n := range s.Nodes() {
		s.trouble(n, name)
		s.must(n.StartWith(nil, env))
	}
	s.whole(s.Nodes()...)
	return s.stage
}

// trouble turns one on, and returns the way to end it.
func (s troubled) trouble(n *node, name trouble.Name) (end func()) {
	path := filepath.Join(s.dir, fmt.Sprint(n.Index), string(name))
	s.must(os.MkdirAll(path, 0o700))
	return func() { s.must(os.Remove(path)) }
}

// troubleAll is trouble for several nodes.
func (s troubled) troubleAll(name trouble.Name, nodes ...*node) (end func()) {
	s.t.Helper()
	var ends []func()
	for _, n := range nodes {
		ends = append(ends, s.trouble(n, name))
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// holdJobs keeps any job from getting past its first steps, whoever leads.
func (s troubled) holdJobs() (release func()) {
	s.t.Helper()
	return s.troubleAll(trouble.HeldJob, s.Voters()...)
}

// holdRevision keeps the nodes inside the next write of keys, however short that is.
func (s troubled) holdRevision(nodes ...*node) (release func()) {
	s.t.Helper()
	leader, _ := s.roles()
	for _, n := range nodes {
		s.awaitMetric(n, currentRevision, s.metric(leader, currentRevision))
	}
	return s.troubleAll(trouble.HungRevision, nodes...)
}

// keepWriting gives the appliers work until the test ends.
func (s troubled) keepWriting(through *node) {
	var writer sync.WaitGroup
	s.t.Cleanup(writer.Wait)
	writer.Go(func() {
		for ; s.t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = s.tryPut(through, &pb.PutRequest{Key: []byte("work")})
		}
	})
}

// Promises: slow-1.
func TestLeaderWithAHungApplierHandsOver(t *testing.T) {
	s := startTroubled(t, cluster.Options{Size: 3})
	sick, followers := s.roles()
	s.keepWriting(followers[0])
	end := s.trouble(sick, "applier")
	s.awaitLog(sick, "handing over the lead")
	s.awaitLog(sick, "stalled=applier")
	s.put(followers[0], "key", "new")
	s.expect("key", "new", s.Nodes()...)
	end()
	s.awaitMetric(sick, "swapline_fit", 1)
}

// Promises: slow-3.
func TestReadReplicaLeavesAnUpstreamWithAHungApplier(t *testing.T) {
	s := startTroubled(t, cluster.Options{Size: 3})
	leader, followers := s.roles()
	reader, err := s.AddReadReplica()
	s.must(err)
	s.must(reader.WaitHealthy(s.within(patience)))
	s.keepWriting(leader)
	feeds := func(n *node) bool { return s.metric(n, "swapline_downstream_replicas") > 0 }
	var sick *node
	s.eventually("a follower feeds the read replica", func() error {
		i := slices.IndexFunc(followers, feeds)
		if i < 0 {
			return errors.New("none does")
		}
		sick = followers[i]
		return nil
	})
	s.trouble(sick, "applier")
	s.awaitMetric(sick, "swapline_stalled", 1)
	s.eventually("the read replica leaves", func() error {
		if feeds(sick) {
			return errors.New("it is still fed")
		}
		return nil
	})
	s.put(leader, "key", "new")
	s.expect("key", "new", reader)
}

// Peers answer the reads of a replica that is fetching a file. Each follower hangs in turn.
//
// Promises: slow-2.
func TestForwardedReadsAvoidAHungPeer(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"log.sync", "applier", "flush.rootsync"} {
		t.Run(part, func(t *testing.T) { forwardPastAHungPeer(t, part) })
	}
}

func forwardPastAHungPeer(t *testing.T, part string) {
	s := startTroubled(t, cluster.Options{Size: 5, Flags: wholeFiles})
	leader, followers := s.roles()
	f := fetching{s.stage, leader, followers[0]}
	s.fill(leader, "filler/", fillerValues, fillerBytes)
	s.lag(f.behind)
	f.trickle()
	s.keepWriting(leader)
	for _, sick := range followers[1:] {
		end := s.trouble(sick, trouble.Name(part))
		s.awaitMetric(sick, "swapline_stalled", 1)
		s.put(leader, "key", sick.Name)
		s.expect("key", sick.Name, f.behind)
		s.throughout(time.Second, func() error {
			_, err := s.tryGet(f.behind, "key", false)
			return err
		})
		end()
		s.awaitMetric(sick, "swapline_fit", 1)
	}
	f.finish()
}

// Promises: disk-11.
func TestPassingReadErrorOnEveryVoterCastsNoDoubt(t *testing.T) {
	s := startTroubled(t, cluster.Options{Size: 3})
	s.put(s.Node(0), "saved", "yes")
	s.expect("saved", "yes", s.Nodes()...)
	ids := map[*node]uint64{}
	for _, n := range s.Nodes() {
		ids[n] = s.whole(n)
	}
	exits := func(n *node) {
		select {
		case <-n.Exited():
		case <-s.within(patience).Done():
			t.Fatalf("%s went on with a file that it cannot read", n.Name)
		}
	}
	for _, n := range s.Nodes() {
		s.must(n.Restart()) // so that nothing of the file is in its memory
		s.whole(n)
		end := s.trouble(n, "reads")
		if n.SaveBackup(s.within(patience), filepath.Join(t.TempDir(), "backup.db")) == nil {
			t.Fatalf("%s gave a backup without reading its file", n.Name)
		}
		exits(n)
		s.run(n) // the error outlasts one start
		exits(n)
		end()
		s.run(n)
		if id := s.whole(n); id != ids[n] || !strings.Contains(n.Log(), "input/output error") {
			t.Errorf("member %x is now %x, or its log does not name the error", ids[n], id)
		}
	}
	s.expect("saved", "yes", s.Nodes()...)
}

// One follower saves commands that write 1 GiB, and applies none of them before it is killed.
//
// Promises: size-3.
func TestAcceptReplaysSmallCommandsThatWriteMuchInBoundedMemory(t *testing.T) {
	const keys, size, transactions, limitKiB = 64, 128 << 10, 128, 512 << 10
	s := startTroubledAlone(t, cluster.Options{Size: 3, Flags: []string{"--quota-backend-bytes=268435456"}})
	leader, followers := s.roles()
	n, ctx := followers[0], s.within(3*patience)
	s.fill(leader, "large/", keys, size)
	s.converged(s.Nodes()...)
	end := s.trouble(n, "applier")
	s.must(allAtOnce(ctx, transactions, func() error {
		_, err := pb.NewKVClient(leader.Conn()).Txn(ctx, touchAll("large/", keys))
		return err
	}))
	followers[1].Kill() // so the next write is acknowledged only once n has saved it
	s.put(leader, "saved", "yes")
	s.KillAll()
	end()

	accept := exec.Command(clustertest.Binary(t), "accept", "--keep-revision", "--data-dir", n.DataDir)
	ended, err := cluster.StartChild(accept, nil)
	s.must(err)
	var peakKiB int
	for running := true; running; {
		select {
		case err := <-ended:
			s.must(err)
			running = false
		case <-time.After(5 * time.Millisecond):
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", accept.Process.Pid))
			_, peak, _ := strings.Cut(string(status), "VmHWM:")
			_, _ = fmt.Sscan(peak, &peakKiB) // which leaves the last figure if the process has ended
		}
	}
	if t.Logf("at most %d MiB", peakKiB>>10); peakKiB == 0 || peakKiB > limitKiB {
		t.Errorf("want some, and at most %d MiB", limitKiB>>10)
	}
	for _, other := range s.Others(n) {
		s.must(other.Wipe())
		s.operate(other, "accept", "--keep-revision")
	}
	s.must(s.StartAll())
	s.expect("saved", "yes", n)
}

// Promises: access-6.
func TestOneVotersWrongClockEndsNoToken(t *testing.T) {
	const ttl = 20 * time.Second
	s := startTroubled(t, cluster.Options{Size: 3, Flags: []string{fmt.Sprint("--auth-token-ttl=", ttl.Seconds())}})
	wrong, right := s.Node(0), s.Node(1)
	s.enableRootLogin(right)
	tokens := []context.Context{s.rootToken(right), s.rootToken(wrong)}
	allValid := func() {
		time.Sleep(ttl / 10) // every voter reports its clock twice
		tokens = append(tokens, s.rootToken(right), s.rootToken(wrong))
		for _, token := range tokens {
			s.expectToken(token, nil, s.Nodes()...)
		}
	}
	allValid()
	end := s.trouble(wrong, "clock")
	allValid()
	end()
	allValid()
	s.KillAll()
	s.trouble(wrong, "clock")
	s.must(s.StartAll())
	allValid()
}

// slowNameServer says that every name is 127.0.0.1, after a delay. It answers nothing once it is silenced.
func slowNameServer(t *testing.T, delay time.Duration) (address string, silenced *atomic.Bool) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	silenced = new(atomic.Bool)
	go func() {
		const header, typeA = 12, 1
		for {
			query := make([]byte, 1500)
			_, from, err := socket.ReadFrom(query)
			if err != nil {
				return
			}
			end := header + bytes.IndexByte(query[header:], 0) + 5 // past the name, its type and its class
			reply := slices.Concat(query[:2], []byte{0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, query[header:end])
			if query[end-3] == typeA {
				reply[7] = 1 // one answer, which points at the question's name
				reply = append(reply, 0xc0, header, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, 1)
			}
			if !silenced.Load() {
				time.AfterFunc(delay, func() { _, _ = socket.WriteTo(reply, from) })
			}
		}
	}()
	return socket.LocalAddr().String(), silenced
}

// Promises: member-2.
func TestVotersWhoseNamesAreSlowToResolveFindEachOther(t *testing.T) {
	t.Parallel()
	server, silenced := slowNameServer(t, 2500*time.Millisecond)
	s := newTroubled(t, cluster.Options{Size: 3, Env: []string{"NAME_SERVER=" + server}})
	var members []string
	named := func(n *node) string { return respell(n.Name + ".swapline.test")(n.PeerURL) }
	for _, n := range s.Nodes() {
		members = append(members, n.Name+"="+named(n))
	}
	for _, n := range s.Nodes() {
		s.must(n.StartWith([]string{"--initial-cluster=" + strings.Join(members, ","), "--initial-advertise-peer-urls=" + named(n)}, nil))
	}
	s.whole(s.Nodes()...)
	s.put(s.Node(0), "key", "slow")
	list, err := pb.NewClusterClient(s.Node(0).Conn()).MemberList(s.within(patience), &pb.MemberListRequest{})
	if s.must(err); strings.Count(list.String(), ".swapline.test") != len(members) {
		t.Fatalf("the members are not known by name: %v", list)
	}

	silenced.Store(true)
	leader, followers := s.roles()
	for _, n := range s.Nodes() {
		s.Partition(cluster.Reset, n)
	}
	leader.Kill()
	time.Sleep(time.Second) // a heartbeat has met each broken link
	s.Heal()
	s.put(followers[0], "key", "silent")
	s.expect("key", "silent", followers...)
}
