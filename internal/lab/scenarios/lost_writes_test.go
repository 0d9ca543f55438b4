//go:build faults

package scenarios

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/node/datadir"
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
	if strings.Contains(reader.Log(), "setting it aside") {
		t.Error("the reader gave up its history before an operator chose")
	}

	s.acceptLoss(voters[2])
	s.expect("saved", "after the rollback", append(voters, reader)...)
	s.kept(reader, "*")
	s.run(late)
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
	if response := <-early; !errors.Is(response.Err(), rpctypes.ErrCompacted) {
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
	s.run(first)
	s.acceptLoss(first)
	s.expect("saved", "", first, reader)

	s.must(first.Terminate(s.within(patience)))
	id, err := liveDisk(first).Identity()
	s.must(err)
	id.Loss = datadir.Loss{} // as on a voter that has joined since
	s.must(liveDisk(first).SaveIdentity(id))
	s.run(first, late)
	var fault error
	s.eventually("the voter or the reader gives way", func() error {
		if page, _ := first.Get(t.Context(), "/readyz"); strings.Contains(string(page), lossShown) {
			fault = errors.New("the voter refuses clients over a loss that was accepted")
			return nil
		}
		_, err := s.tryGet(late, "saved", false)
		return err
	})
	knownbug.Fails(t, fault)
}
