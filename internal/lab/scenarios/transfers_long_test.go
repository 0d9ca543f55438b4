//go:build faults

package scenarios

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

const (
	received = "swapline_snapshot_transfer_received_bytes"
	sending  = "swapline_snapshot_sends_active"
	// fileBytes takes several seconds over slowLink, in which the log turns over many times.
	fileBytes = 24 << 20
)

var (
	slowLink   = cluster.Link{BytesPerSecond: 4 << 20}
	steadyLoad = torture.Load{Rate: 500, Ballast: fileBytes}
)

// beginTransfer lags a node, and returns once a snapshot is partly across a slow link.
func (s *stage) beginTransfer(n *node) {
	s.t.Helper()
	s.whole(s.Nodes()...)
	s.lag(n)
	s.SetLinks(s.Others(n), []*node{n}, slowLink)
	s.SetLinks([]*node{n}, s.Others(n), cluster.Link{})
	s.eventually("a transfer is under way", func() error {
		if got := s.metric(n, received); got < fileBytes/8 || got > fileBytes*3/4 {
			return fmt.Errorf("%v bytes received", got)
		}
		return nil
	})
}

func (s *stage) donor() *node {
	s.t.Helper()
	for _, n := range s.Nodes() {
		if s.metric(n, sending) > 0 {
			return n
		}
	}
	s.t.Fatal("nobody is sending a snapshot")
	return nil
}

// caughtUp waits until a node's own file has a write that is made now.
func (s *stage) caughtUp(n *node) {
	s.t.Helper()
	revision := s.put(n, "caught up", "")
	s.eventually(n.Name+" catches up", func() error {
		if got := s.status(n).Header.Revision; got < revision {
			return fmt.Errorf("revision %d of %d", got, revision)
		}
		return nil
	})
}

func (s *stage) noStagedFiles() {
	s.t.Helper()
	for _, n := range s.Nodes() {
		s.eventually(n.Name+" has one file", func() error {
			if files, _ := filepath.Glob(filepath.Join(n.DataDir, "replica/state/*")); len(files) != 1 {
				return fmt.Errorf("it has %v", files)
			}
			return nil
		})
	}
}

// Promises: swap-4.
func TestSlowTransferUnderWritesNeedsOneInstallAndNoElection(t *testing.T) {
	s := start(t, 5, wholeFiles...)
	s.underLoad(steadyLoad, func() {
		leader, followers := s.roles()
		behind := followers[0]
		s.caughtUp(behind)
		term, before := s.status(leader).RaftTerm, s.metric(behind, installs)
		s.beginTransfer(behind)
		s.caughtUp(behind)
		time.Sleep(longEnough)
		if got := s.metric(behind, installs) - before; got != 1 {
			t.Errorf("%v installs, want 1", got)
		}
		if got := s.status(leader).RaftTerm; got != term {
			t.Errorf("the term went from %d to %d", term, got)
		}
	})
}

// Promises: swap-5.
func TestTransferSurvivesInterruption(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(s *stage, behind *node){
		"leader killed":   func(s *stage, _ *node) { leader, _ := s.roles(); s.must(leader.Restart()) },
		"donor killed":    func(s *stage, _ *node) { s.must(s.donor().Restart()) },
		"donor wiped":     func(s *stage, _ *node) { donor := s.donor(); s.must(errors.Join(donor.Wipe(), donor.Start())) },
		"receiver killed": func(s *stage, behind *node) { s.must(behind.Restart()) },
		"leader moved": func(s *stage, behind *node) {
			leader, _ := s.roles()
			s.lead(s.Others(leader, behind)[0])
		},
		"donor paused": func(s *stage, behind *node) {
			donor := s.donor()
			donor.Pause()
			s.caughtUp(behind)
			donor.Resume()
		},
		"link cut": func(s *stage, behind *node) {
			s.Partition(cluster.Reset, behind)
			time.Sleep(time.Second)
			s.Heal()
		},
		"both defragment": func(s *stage, behind *node) {
			for _, n := range []*node{s.donor(), behind} {
				_, _ = pb.NewMaintenanceClient(n.Conn()).Defragment(s.within(patience), &pb.DefragmentRequest{}) // an install may cancel it
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 5, wholeFiles...)
			s.underLoad(steadyLoad, func() {
				_, followers := s.roles()
				s.beginTransfer(followers[0])
				interrupt(s, followers[0])
				s.caughtUp(followers[0])
				s.Heal()
			})
			s.noStagedFiles()
		})
	}
}

func bytesUnder(dir string) (total int64) {
	_ = fs.WalkDir(os.DirFS(dir), ".", func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return fs.SkipDir // files come and go
		}
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

// Promises: swap-5.
func TestTricklingTransferIsAbandoned(t *testing.T) {
	s := start(t, 3, wholeFiles...)
	leader, followers := s.roles()
	behind := followers[0]
	s.fill(leader, "k/", fileBytes>>16, 1<<16)
	s.beginTransfer(behind)
	s.SetLinks(s.Others(behind), []*node{behind}, cluster.Link{BytesPerSecond: 20 << 10, PacketBytes: 1 << 10})
	s.awaitLog(behind, " bytes in 10s") // the least rate has ended it, and no silence
	if got := s.metric(behind, installs); got != 0 {
		t.Fatal("the transfer ended before it could trickle")
	}
	s.Heal()
	s.converged(s.Nodes()...)
	s.noStagedFiles()
}

// After a kill, a replica's file can be ahead of the commit index in its log.
func TestReplicasLeadAndDonateRightAfterACrash(t *testing.T) {
	s := start(t, 3, shortLog...)
	for round := range 3 {
		crashed, behind, third := s.Node(round), s.Node((round+1)%3), s.Node((round+2)%3)
		s.fill(crashed, "k/", 2*keptEntries, 10)
		s.put(crashed, "saved", fmt.Sprint(round))
		s.KillAll()
		s.must(errors.Join(behind.Wipe(), s.StartAll()))
		s.expect("saved", fmt.Sprint(round), crashed, third, behind)
		s.whole(s.Nodes()...)
		s.converged(s.Nodes()...)
		s.installedOnce(behind)
	}
}

// The same with no third replica, so the one that crashed must both lead and donate.
func TestReplicaLeadsAndDonatesAloneRightAfterACrash(t *testing.T) {
	s := start(t, 3, shortLog...)
	for round := range 3 {
		crashed, behind, third := s.Node(round), s.Node((round+1)%3), s.Node((round+2)%3)
		s.Partition(cluster.Reset, behind)
		// A restart shows whatever its oldest segment holds, so the gap spans more than the largest.
		s.fill(crashed, "k/", fileBytes>>16, 1<<16)
		s.lag(behind)
		s.put(crashed, "saved", fmt.Sprint(round))
		s.fill(crashed, "k/", 2*keptEntries, 10)
		s.KillAll()
		s.Heal()
		s.run(crashed, behind)
		s.expect("saved", fmt.Sprint(round), crashed, behind)
		s.converged(crashed, behind)
		s.installedOnce(behind)
		s.run(third)
		s.whole(s.Nodes()...)
	}
}

// Lease timers are rebuilt from the new file, which shows once that replica leads.
func TestLeasesFollowTheInstalledFile(t *testing.T) {
	s := start(t, 3, shortLog...)
	leader, followers := s.roles()
	behind := followers[0]
	const revoked, kept, abandoned = 1, 2, 3
	s.grant(leader, revoked, 600)
	s.lag(behind)
	s.revoke(leader, revoked)
	s.grant(leader, kept, 600)
	s.grant(leader, abandoned, 8)
	s.Heal()
	s.awaitMetric(behind, installs, 1)
	s.lead(behind)

	s.eventually("the abandoned lease ends", func() error { return s.ended(behind, abandoned) })
	s.must(s.ended(behind, revoked))
	s.expect(leaseKey(kept), "held", s.Nodes()...)
}

// The entries are too old for the leader's memory, but its log still has them.
func TestCatchUpFromALongLogSurvivesAChangeOfLeader(t *testing.T) {
	s := start(t, 3)
	s.underLoad(torture.Load{Rate: 500}, func() {
		leader, followers := s.roles()
		behind := followers[0]
		s.caughtUp(behind)
		s.Partition(cluster.Reset, behind)
		s.fill(leader, "k/", fileBytes>>15, 1<<15)
		before := s.status(behind).RaftIndex
		s.SetLinks(s.Others(behind), []*node{behind}, slowLink)
		s.SetLinks([]*node{behind}, s.Others(behind), cluster.Link{})
		s.eventually("entries are arriving", func() error {
			if got := s.status(behind).RaftIndex; got < before+100 {
				return fmt.Errorf("index %d, from %d", got, before)
			}
			return nil
		})
		s.lead(followers[1])
		term := s.status(followers[1]).RaftTerm
		s.caughtUp(behind)
		if got := s.metric(behind, installs); got != 0 {
			t.Errorf("%v installs, want none", got)
		}
		if got := s.status(followers[1]).RaftTerm; got != term {
			t.Errorf("the term went from %d to %d", term, got)
		}
	})
	s.converged(s.Nodes()...)
}
