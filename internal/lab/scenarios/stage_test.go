//go:build faults || external

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
)

const (
	// patience bounds a wait for something that must happen. It is no speed goal.
	patience = time.Minute
	// requestTimeout bounds one try.
	requestTimeout = 2 * time.Second
	// longEnough is how long a test watches for something that must not happen: several elections.
	longEnough = 3 * time.Second
	// keptEntries is the log's length under shortLog.
	keptEntries = 50

	installs       = "swapline_snapshot_installs_total"
	appliedEntries = "etcd_server_proposals_applied_total"
	firstInLog     = "swapline_log_first_index"
)

var shortLog = []string{fmt.Sprint("--snapshot-count=", keptEntries), fmt.Sprint("--snapshot-catchup-entries=", keptEntries)}

// wholeFiles is shortLog for a test that holds a replica in mid-transfer, on a slow link, with data that it has already.
var wholeFiles = slices.Clip(slices.Concat(shortLog, []string{"--whole-files"}))

type node = cluster.Node

// stage is a cluster whose methods fail the test.
type stage struct {
	*cluster.Cluster
	t *testing.T
}

// start runs a healthy cluster, beside other tests.
func start(t *testing.T, size int, flags ...string) *stage {
	t.Helper()
	t.Parallel()
	return startAlone(t, size, flags...)
}

// startAlone is start for a test whose load would stall the other tests' clients, which share its process.
func startAlone(t *testing.T, size int, flags ...string) *stage {
	t.Helper()
	s := newStage(t, cluster.Options{Size: size, Flags: flags})
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	s.awaitApplied(s.Nodes()...) // a voter can answer through a peer before it has heard from the leader
	return s
}

func layOut(t *testing.T, options cluster.Options) *stage {
	t.Helper()
	t.Parallel()
	return newStage(t, options)
}

func newStage(t *testing.T, options cluster.Options) *stage {
	t.Helper()
	options.Proxy, options.SmallTree, options.Dir = true, true, t.ArtifactDir()
	return &stage{Cluster: clustertest.New(t, options), t: t}
}

func (s *stage) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// within returns a context for one try.
func (s *stage) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), d)
	s.t.Cleanup(cancel)
	return ctx
}

func (s *stage) eventually(what string, try func() error) {
	s.t.Helper()
	if err := cluster.Poll(s.within(patience), try); err != nil {
		s.t.Fatalf("%s: %v", what, err)
	}
}

// throughout requires something to stay true for a while.
func (s *stage) throughout(d time.Duration, check func() error) {
	s.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		s.must(check())
	}
}

func (s *stage) run(nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		s.must(n.Start())
	}
}

// roles returns the leader and the other running voters.
func (s *stage) roles() (*node, []*node) {
	s.t.Helper()
	leader, err := s.Leader(s.within(patience))
	s.must(err)
	var followers []*node
	for _, n := range s.Voters() {
		if n != leader && n.Running() {
			followers = append(followers, n)
		}
	}
	return leader, followers
}

// whole waits until the nodes vote, are proven and serve from their own files, and returns the last one's ID.
func (s *stage) whole(nodes ...*node) (id uint64) {
	s.t.Helper()
	for _, n := range nodes {
		s.eventually(n.Name+" becomes a full voter", func() (err error) {
			s.must(n.Crashed())
			id, err = torture.VotingID(s.within(requestTimeout), n.Conn())
			if err == nil && s.saysUnproven(n) {
				return errors.New("its disk is not proven")
			}
			return err
		})
	}
	return id
}

// saysUnproven is false for a node that cannot say, as those of earlier releases cannot.
func (s *stage) saysUnproven(n *node) bool {
	proven, err := n.Metric(s.within(patience), "swapline_disk_proven")
	return err == nil && proven == 0
}

// lead makes a node the leader.
func (s *stage) lead(n *node) {
	s.t.Helper()
	id := s.whole(n)
	s.eventually(n.Name+" leads", func() error {
		leader, _ := s.roles()
		if leader == n {
			return nil
		}
		_, err := pb.NewMaintenanceClient(leader.Conn()).MoveLeader(s.within(requestTimeout), &pb.MoveLeaderRequest{TargetID: id})
		return errors.Join(errors.New(leader.Name+" leads"), err)
	})
}

func (s *stage) status(n *node) *pb.StatusResponse {
	s.t.Helper()
	var status *pb.StatusResponse
	s.eventually("status of "+n.Name, func() (err error) {
		status, err = n.Status(s.t.Context())
		return err
	})
	return status
}

func (s *stage) metric(n *node, name string) float64 {
	s.t.Helper()
	var value float64
	s.eventually(name, func() (err error) {
		value, err = n.Metric(s.t.Context(), name)
		return err
	})
	return value
}

func (s *stage) awaitMetric(n *node, name string, least float64) {
	s.t.Helper()
	s.must(n.WaitMetric(s.within(patience), name, least))
}

func (s *stage) awaitLog(n *node, text string) {
	s.t.Helper()
	s.eventually(n.Name+" logs", func() error { return logged(n, text) })
}

// awaitLatestLog is awaitLog for a line that an earlier run may have printed too.
func (s *stage) awaitLatestLog(n *node, text string) {
	s.t.Helper()
	s.eventually(n.Name+" logs", func() error { return hasLine(n.LatestLog(), text) })
}

func hasLine(log, text string) error {
	if !strings.Contains(log, text) {
		return fmt.Errorf("no line has %q", text)
	}
	return nil
}

func (s *stage) tryPut(n *node, request *pb.PutRequest) (int64, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), requestTimeout)
	defer cancel()
	reply, err := pb.NewKVClient(n.Conn()).Put(ctx, request)
	return reply.GetHeader().GetRevision(), err
}

// put returns the revision at which the write was acknowledged.
func (s *stage) put(n *node, key, value string) (revision int64) {
	s.t.Helper()
	s.eventually("put "+key, func() (err error) {
		revision, err = s.tryPut(n, &pb.PutRequest{Key: []byte(key), Value: []byte(value)})
		return err
	})
	return revision
}

// tryGet returns a key's value, which is empty if it has none.
func (s *stage) tryGet(n *node, key string, serializable bool) (string, error) {
	reply, err := pb.NewKVClient(n.Conn()).Range(s.within(requestTimeout), &pb.RangeRequest{Key: []byte(key), Serializable: serializable})
	if len(reply.GetKvs()) == 0 {
		return "", err
	}
	return string(reply.Kvs[0].Value), nil
}

// expect requires the first answer from each node to be the given value.
func (s *stage) expect(key, want string, nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		var got string
		s.eventually(n.Name+" answers", func() (err error) {
			got, err = s.tryGet(n, key, false)
			return err
		})
		if got != want {
			s.t.Fatalf("%s says that %s is %q, want %q", n.Name, key, got, want)
		}
	}
}

// expectApplied is expect for a story that goes on to stop the nodes or cut them off, and needs the value in their
// own state. A read does not show that, since a peer answers for a node that lags.
func (s *stage) expectApplied(key, want string, nodes ...*node) {
	s.t.Helper()
	s.expect(key, want, nodes...)
	s.awaitApplied(nodes...)
}

// awaitApplied waits until the nodes have applied all that any running voter has by now.
func (s *stage) awaitApplied(nodes ...*node) {
	s.t.Helper()
	var newest float64
	for _, voter := range s.Voters() {
		if voter.Running() && !voter.Paused() {
			newest = max(newest, s.metric(voter, appliedEntries))
		}
	}
	for _, n := range nodes {
		s.awaitMetric(n, appliedEntries, newest)
	}
}

// serveNothing requires nodes to answer no linearizable read and take no write for a while.
func (s *stage) serveNothing(nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		s.status(n)
	}
	s.throughout(longEnough, func() error {
		for _, n := range nodes {
			if value, err := s.tryGet(n, "saved", false); err == nil {
				return fmt.Errorf("%s answered a read, with %q", n.Name, value)
			}
		}
		return nil
	})
	if _, err := s.tryPut(nodes[0], &pb.PutRequest{Key: []byte("unwanted")}); err == nil {
		s.t.Fatalf("%s acknowledged a write", nodes[0].Name)
	}
}

// fill writes that many keys under a prefix, each in a log entry of its own.
func (s *stage) fill(n *node, prefix string, count, size int) {
	s.t.Helper()
	var writers errgroup.Group
	writers.SetLimit(32)
	ctx := s.within(3 * patience)
	for i := range count {
		writers.Go(func() error {
			value := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8), byte(i >> 16)}).Read(value)
			request := &pb.PutRequest{Key: fmt.Appendf(nil, "%s%06d", prefix, i), Value: value}
			// No try is cut short: on slow cores, large puts that are given up and sent again starve each other.
			return cluster.Poll(ctx, func() error {
				_, err := pb.NewKVClient(n.Conn()).Put(ctx, request)
				return err
			})
		})
	}
	s.must(writers.Wait())
}

// lag cuts nodes off, and writes until no other voter has the entries that they need.
func (s *stage) lag(nodes ...*node) {
	s.t.Helper()
	s.lagBy(func(entries int) { s.fill(s.Others(nodes...)[0], "lag/", entries, 10) }, nodes...)
}

// lagBy is lag with another way to write.
func (s *stage) lagBy(write func(entries int), nodes ...*node) {
	s.t.Helper()
	s.Partition(cluster.Reset, nodes...)
	peers := slices.DeleteFunc(s.Voters(), func(n *node) bool { return !n.Running() || slices.Contains(nodes, n) })
	var missed float64
	for round := range 4 {
		if write(2 * keptEntries); round == 0 {
			for _, n := range peers {
				missed = max(missed, s.metric(n, appliedEntries))
			}
		}
		time.Sleep(200 * time.Millisecond) // so the nodes also come to miss their leader
	}
	// A log is trimmed only after a flush, and not while it is held for a swap that has just ended.
	for _, n := range peers {
		s.must(n.WaitMetric(s.within(2*patience), firstInLog, missed+1))
	}
}

// converged waits until the nodes rest at one applied index, and requires one hash there.
func (s *stage) converged(nodes ...*node) {
	s.t.Helper()
	type position struct {
		index    uint64
		revision int64
		hash     uint32
	}
	s.eventually("the replicas converge", func() error {
		found := map[position]string{}
		for _, n := range nodes {
			status := s.status(n)
			reply, err := pb.NewMaintenanceClient(n.Conn()).Hash(s.within(patience), &pb.HashRequest{})
			if err != nil {
				return err
			}
			found[position{status.RaftAppliedIndex, status.Header.Revision, reply.Hash}] += n.Name + " "
		}
		if len(found) > 1 {
			return fmt.Errorf("%+v", found)
		}
		return nil
	})
}

// underLoad runs a story while recorded clients use every node, then checks their history.
func (s *stage) underLoad(load torture.Load, story func()) {
	s.t.Helper()
	path := filepath.Join(s.t.ArtifactDir(), torture.HistoryFile)
	w, err := torture.Begin(s.t.Context(), torture.Conns(s.Cluster), load, path, false)
	s.must(err)
	func() {
		ctx, cancel := context.WithCancel(s.t.Context())
		defer cancel()
		defer func() {
			if s.t.Failed() {
				cancel()
			}
			s.must(w.Finish(ctx))
		}()
		story()
	}()
	report, err := torture.Check(path)
	s.must(err)
	if !report.Passed() {
		s.t.Errorf("%v", report)
	}
}
