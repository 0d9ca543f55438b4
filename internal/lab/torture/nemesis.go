package torture

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/history"
)

// errBroken stops the faults once the history records a crash or a replica that did not heal.
var errBroken = errors.New("the cluster did not recover")

// nemesis runs several lanes of faults side by side, each on nodes of its own.
type nemesis struct {
	*Workload
	cluster  *cluster.Cluster
	faults   []fault
	hardware Disks
	installs *installCounter
	ids      memberIDs

	calm  sync.RWMutex // a fault that needs a healthy cluster holds it alone
	disks sync.Mutex   // held while a voter's disk is bad or its membership changes

	mu   sync.Mutex
	busy map[*cluster.Node]bool
}

func newNemesis(c *cluster.Cluster, w *Workload, faults []fault, hardware Disks) *nemesis {
	return &nemesis{
		Workload: w, cluster: c, faults: faults, hardware: hardware,
		installs: newInstallCounter(w), ids: newMemberIDs(c.Nodes()), busy: map[*cluster.Node]bool{},
	}
}

// strike makes faults for a time, and returns with all of them healed.
func (n *nemesis) strike(ctx context.Context, duration, rest time.Duration) error {
	var lanes errgroup.Group
	striking, stop := context.WithTimeout(ctx, duration)
	defer stop()
	// Enough lanes to take the quorum now and then.
	for range len(n.cluster.Voters())/2 + 1 + len(n.cluster.Nodes())/8 {
		random := n.newRandom()
		lanes.Go(func() error {
			defer stop()
			for sleep(striking, between(random, 200*time.Millisecond, 1500*time.Millisecond+rest)) {
				if err := errors.Join(n.strikeOnce(ctx, striking, random), n.findCrash()); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := lanes.Wait(); err != nil && !errors.Is(err, errBroken) {
		return err
	}
	return n.cluster.StartAll()
}

func (n *nemesis) strikeOnce(ctx, striking context.Context, random *rand.Rand) error {
	f := pick(random, n.faults)
	if f.badDisk {
		if !n.disks.TryLock() {
			return nil
		}
		defer n.disks.Unlock()
	}
	turn := n.calm.RLocker()
	if f.alone {
		turn = &n.calm
	}
	turn.Lock()
	defer turn.Unlock()
	e := &episode{nemesis: n, ctx: ctx, random: random}
	defer e.release()
	if e.victim = e.claimVictim(f.votersOnly); e.victim == nil || striking.Err() != nil {
		return nil
	}
	if f.alone && !e.allWhole() {
		return errBroken
	}
	if err := n.noteNewID(e.victim); err != nil {
		return err
	}
	began := n.log.Now()
	err := f.run(e)
	if f.badDisk {
		n.ids.accept(e.victim)
	}
	n.log.Add(&history.Record{Node: e.victim.Index, Call: began, Return: n.log.Now(), Fault: &history.Fault{Name: f.name, Detail: e.detail}})
	return err
}

// findCrash records every node that has exited by itself or changed its ID, outside any fault.
func (n *nemesis) findCrash() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	var err error
	for _, node := range n.cluster.Nodes() {
		if !n.busy[node] {
			err = errors.Join(err, n.noteCrash(node), n.noteNewID(node))
		}
	}
	return err
}

func (n *nemesis) noteCrash(node *cluster.Node) error {
	crash := node.Crashed()
	if crash == nil {
		return nil
	}
	n.stuck(node.Index, "%v", crash)
	return errBroken
}

// takeStock runs last, while the history is still open.
func (n *nemesis) takeStock(ctx context.Context) {
	for _, node := range n.cluster.Nodes() {
		if n.noteCrash(node) == nil && n.noteNewID(node) == nil {
			n.countInstalls(ctx, node)
		}
	}
}

func (n *nemesis) countInstalls(ctx context.Context, node *cluster.Node) {
	if metrics, err := node.Metrics(ctx); err == nil {
		n.installs.observe(node.Index, metrics)
	}
}

// episode is one fault, from its start until it is healed.
type episode struct {
	*nemesis
	ctx     context.Context
	random  *rand.Rand
	victim  *cluster.Node
	claimed []*cluster.Node
	detail  string
}

// claimVictim takes a free node: the leader, one time in four.
func (e *episode) claimVictim(votersOnly bool) *cluster.Node {
	victim := pick(e.random, e.cluster.Nodes())
	if votersOnly {
		victim = pick(e.random, e.cluster.Voters())
	}
	if e.random.IntN(4) == 0 {
		if leader := e.leader(); leader != nil {
			victim = leader
		}
	}
	if len(e.claim(victim)) == 0 {
		return nil
	}
	return victim
}

// leader returns the node that says it leads, or nil if none is found quickly.
func (e *episode) leader() *cluster.Node {
	for _, node := range e.cluster.Voters() {
		ctx, cancel := context.WithTimeout(e.ctx, pingEvery)
		status, err := e.replicas[node.Index].Status(ctx, &pb.StatusRequest{})
		cancel()
		if err == nil && status.Leader != 0 && status.Leader == status.Header.GetMemberId() {
			return node
		}
	}
	return nil
}

// claim takes those of the nodes that no other lane has, and returns them.
func (e *episode) claim(nodes ...*cluster.Node) []*cluster.Node {
	e.mu.Lock()
	defer e.mu.Unlock()
	nodes = slices.DeleteFunc(nodes, func(node *cluster.Node) bool { return e.busy[node] })
	for _, node := range nodes {
		e.busy[node] = true
	}
	e.claimed = append(e.claimed, nodes...)
	return nodes
}

func (e *episode) release() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, node := range e.claimed {
		delete(e.busy, node)
	}
}

// linger waits from less than a heartbeat to longer than a lease.
func (e *episode) linger() {
	longest := pick(e.random, []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond, 1500 * time.Millisecond, 5 * time.Second})
	sleep(e.ctx, between(e.random, 0, longest))
}

// away runs a function during which nodes do not answer, and records that they are excused.
func (e *episode) away(nodes []*cluster.Node, during func() error) error {
	record := &history.Record{Node: e.victim.Index, Call: e.log.Now()}
	for _, node := range nodes {
		record.Down = append(record.Down, node.Index)
	}
	err := during()
	record.Return = e.log.Now()
	e.log.Add(record)
	return err
}

// restart kills nodes at one moment, runs a function, and starts them again.
func (e *episode) restart(nodes []*cluster.Node, meanwhile func() error) error {
	for _, node := range nodes {
		if err := e.noteCrash(node); err != nil {
			return err
		}
		e.countInstalls(e.ctx, node)
	}
	return e.away(nodes, func() error {
		var kills sync.WaitGroup
		for _, node := range nodes {
			kills.Go(node.Kill)
		}
		kills.Wait()
		for _, node := range nodes {
			if err := e.hardware.PowerCut(node.Index); err != nil {
				return err
			}
		}
		if err := meanwhile(); err != nil {
			return err
		}
		return e.start(nodes, nil)
	})
}

// start runs nodes, and waits until each has a connection to the clients.
func (e *episode) start(nodes []*cluster.Node, flags []string) error {
	for _, node := range nodes {
		e.installs.restarted(node.Index)
		if err := errors.Join(e.hardware.Settle(node.Index), node.StartWith(flags, nil)); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		if err := e.require(node, "start", func(ctx context.Context) error { return e.replicas[node.Index].ping(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

// require waits for a node to do something, and fails at once if it crashes.
func (e *episode) require(node *cluster.Node, what string, try func(context.Context) error) error {
	done := e.await(e.ctx, node.Index, what, patience, func(ctx context.Context) error {
		if node.Crashed() != nil {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, writeTimeout)
		defer cancel()
		return try(ctx)
	})
	if !done {
		return errBroken
	}
	return e.noteCrash(node)
}

// awaitWhole waits until a node serves from its own file and, unless it is a read replica, votes.
func (e *episode) awaitWhole(node *cluster.Node) error {
	return e.require(node, "become a full replica", func(ctx context.Context) error {
		r := e.replicas[node.Index]
		if node.ReadReplica {
			_, err := r.Range(ctx, &pb.RangeRequest{Key: []byte(e.prefix), Serializable: true})
			return err
		}
		_, err := listedVoter(ctx, r)
		return err
	})
}

func (e *episode) allWhole() bool {
	return !slices.ContainsFunc(e.cluster.Voters(), func(node *cluster.Node) bool { return e.awaitWhole(node) != nil })
}

// listedVoter returns a replica's member ID, if it serves from its own file and
// the cluster lists it as a voter. An operator goes by that alone, so the faults do too.
func listedVoter(ctx context.Context, conn grpc.ClientConnInterface) (uint64, error) {
	read, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("k"), Serializable: true})
	if err != nil {
		return 0, err
	}
	list, err := pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	if err != nil {
		return 0, err
	}
	id := read.Header.GetMemberId()
	if !slices.ContainsFunc(list.Members, func(m *pb.Member) bool { return m.ID == id && !m.IsLearner }) {
		return 0, fmt.Errorf("%x is not a voter in %v", id, list.Members)
	}
	return id, nil
}

// VotingID returns a replica's member ID, if it serves from its own file and
// both it and the cluster say that it votes.
func VotingID(ctx context.Context, conn grpc.ClientConnInterface) (uint64, error) {
	id, err := listedVoter(ctx, conn)
	if err != nil {
		return 0, err
	}
	status, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
	if status.GetIsLearner() {
		return 0, fmt.Errorf("%x says that it is a learner", id)
	}
	return id, err
}
