//go:build faults

package scenarios

import (
	"errors"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// The reader reaches one voter, and the lost history has more leaders than a request for a feed names.
//
// Promises: fork-8.
func TestVotersThatAreShownLostWritesRefuseClientsUntilOneIsResumed(t *testing.T) {
	s := start(t, 3)
	voters := slices.Clone(s.Nodes())
	reader, late := s.startReader(), s.startReader()
	disks := s.stopAndSave(voters...)
	s.run(voters...)
	s.awaitMetric(late, currentRevision, float64(s.put(voters[0], "saved", "lost first")))
	s.must(late.Terminate(s.within(patience)))
	for i := range 6 {
		s.lead(voters[i%2])
	}
	s.awaitMetric(reader, currentRevision, float64(s.put(voters[0], "saved", "lost last")))
	s.must(reader.Terminate(s.within(patience)))
	s.KillAll()
	for _, disk := range disks {
		s.must(disk.RollBack())
	}
	s.run(voters...)
	s.put(voters[0], "saved", "after the rollback")

	s.SetLinks([]*node{reader}, voters[1:], cluster.Link{Cut: cluster.Reset})
	s.run(reader)
	for _, n := range voters {
		s.awaitPage(n, "/readyz", lossShown)
		s.awaitMetric(n, forkSeen, 1)
	}
	voters[1].Kill()
	s.run(voters[1])
	s.serveNothing(voters...)
	if strings.Contains(reader.Log(), "quarantining it") {
		t.Error("the reader gave up its history before an operator chose")
	}

	s.acceptLoss(voters[2])
	s.expect("saved", "after the rollback", append(voters, reader)...)
	s.kept(reader, "*")
	s.run(late) // its last commit is in an epoch that nobody has been shown
	s.acceptLoss(voters[0])
	s.expect("saved", "after the rollback", late)
	s.allServe(voters...)
}

// The client has seen the lost history, and resumes at a voter that has since used its revisions for other writes.
//
// Promises: fork-9.
func TestWatchOfALostHistoryEndsOnceTheLossIsAccepted(t *testing.T) {
	r := rollBackUnderAReader(t, 0, 0)
	r.overtake()
	client := clustertest.Client(t, clientv3.Config{Endpoints: []string{r.voter.ClientURL}})
	resume := func() clientv3.WatchChan {
		return client.Watch(r.within(patience), "saved", clientv3.WithRev(lostWrites))
	}
	early := resume()
	r.run(r.reader)
	r.acceptLoss(r.voter)
	response := <-early
	for response.IsProgressNotify() { // a replica that stops tells its watchers where to resume
		response = <-early
	}
	if !errors.Is(response.Err(), rpctypes.ErrCompacted) {
		t.Errorf("a watch that has skipped events got %+v, want to hear that it must read afresh", response)
	}
	if response := <-resume(); !errors.Is(response.Err(), rpctypes.ErrCompacted) {
		t.Errorf("a later one got %+v", response)
	}
	next := r.put(r.voter, "saved", "after the choice")
	r.expect("saved", "after the choice", r.reader)
	if response := <-client.Watch(r.within(patience), "saved", clientv3.WithRev(next)); len(response.Events) != 1 {
		t.Errorf("a new watch got %+v, want the write", response)
	}
}

// Promises: fork-8.
func TestAnAcceptedLossStopsNoLaterVoters(t *testing.T) {
	s := start(t, 1)
	first, reader, late := s.Node(0), s.startReader(), s.startReader()
	disk := s.picture(first)
	s.put(first, "saved", "before the rollback")
	s.expect("saved", "before the rollback", reader, late)
	s.converged(s.Nodes()...)
	s.must(late.Terminate(s.within(patience)))
	first.Kill()
	s.must(disk.RollBack())
	s.startWith(first, joinOnly)
	s.acceptLoss(first)
	s.expect("saved", "", first, reader)

	second := s.nextNode()
	s.must(s.tryToGrow(second))
	s.lead(second)
	s.dropMember(second, first)
	first.Kill()
	second.Kill()
	s.run(second)
	s.put(second, "saved", "by a later voter")
	s.startWith(late, "--follow="+second.PeerURL)
	s.expect("saved", "by a later voter", late, second)
	s.kept(late, "*")
	if strings.Contains(second.Log(), lossShown) {
		t.Error("the voter refused clients over a loss that was accepted")
	}
}

// The snapshot has a leader's last entries, which the lost history overruled. After the revert they win.
//
// Promises: fork-8.
func TestALoneMemberStopsVotersThatRevivedTheEndOfALog(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	reverted, lone := []*node{leader, followers[0]}, followers[1]
	s.put(leader, "saved", "before the snapshot")
	s.converged(s.Nodes()...)
	for _, n := range followers {
		n.Pause()
	}
	if _, err := s.tryPut(leader, &pb.PutRequest{Key: []byte("overruled"), Value: []byte("revived")}); err == nil {
		t.Fatal("a write was acknowledged with no majority")
	}
	disks := s.stopAndSave(reverted...)
	lone.Kill()
	s.run(followers...)
	s.put(lone, "saved", "lost")
	s.put(lone, "later", "so that its disk knows of the commit")
	s.converged(followers...)
	s.KillAll()

	for _, disk := range disks {
		s.must(disk.RollBack())
	}
	s.run(reverted...)
	s.resume(leader)
	s.put(leader, "saved", "after the rollback")
	s.run(lone)
	for _, n := range reverted {
		s.awaitPage(n, "/readyz", lossShown)
	}
	s.serveNothing(reverted...)
	s.acceptLoss(leader)
	s.expect("saved", "after the rollback", s.Nodes()...)
	s.kept(lone, "*doubted")
}

// The only voter that is left of those which have met the reader tells one that was down, and then fails too.
//
// Promises: fork-9.
func TestAVoterThatHearsOfAConflictAtSecondHandCanEndIt(t *testing.T) {
	s := start(t, 5)
	voters := slices.Clone(s.Nodes())
	teller, absent, heir := voters[0], voters[1:3], voters[3]
	reader := s.startReader()
	disks := s.stopAndSave(voters...)
	s.run(voters...)
	var lost int64
	for range lostWrites {
		lost = s.put(teller, "saved", "lost")
	}
	s.awaitMetric(reader, currentRevision, float64(lost))
	s.must(reader.Terminate(s.within(patience)))
	s.KillAll()
	for _, disk := range disks {
		s.must(disk.RollBack())
	}
	s.run(voters...)
	s.put(teller, "saved", "after the rollback")
	s.converged(voters...)
	for _, n := range voters[3:] {
		n.Kill()
	}
	s.put(teller, "saved", "with three voters")
	s.run(reader)
	for _, n := range voters[:3] {
		s.awaitPage(n, "/readyz", lossShown)
	}
	reader.Kill()
	for _, n := range absent {
		n.Kill()
	}

	s.run(heir)
	s.awaitPage(heir, "/readyz", lossShown)
	teller.Kill()
	s.run(absent...)
	s.resume(heir)
	client := clustertest.Client(t, clientv3.Config{Endpoints: []string{heir.ClientURL}})
	s.eventually("the lost revisions are skipped", func() error {
		if _, err := client.Get(s.within(patience), "saved", clientv3.WithRev(lost)); !errors.Is(err, rpctypes.ErrCompacted) {
			return errors.Join(errors.New("a lost revision is not compacted"), err)
		}
		return nil
	})
}
