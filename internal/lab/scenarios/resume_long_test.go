//go:build faults

package scenarios

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
)

const resumed = "swapline_snapshot_resumed_total"

// sentBytes returns what nodes have put on the wire for snapshots.
func (s *stage) sentBytes(nodes ...*node) (sum float64) {
	for _, n := range nodes {
		sum += s.metric(n, "swapline_snapshot_sent_bytes_total")
	}
	return sum
}

// Promises: swap-7.
func TestTransferResumesAfterItsLinksBreak(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]struct {
		cut  cluster.Cut
		time time.Duration
	}{"reset": {cluster.Reset, 100 * time.Millisecond}, "silence": {cluster.BlackHole, 4 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 5, wholeFiles...)
			leader, followers := s.roles()
			behind := followers[0]
			s.fill(leader, "k/", fileBytes>>16, 1<<16)
			s.beginTransfer(behind)
			donor := s.donor()
			s.Partition(outage.cut, behind)
			time.Sleep(outage.time)
			s.Heal()
			s.converged(s.Nodes()...)
			s.installedOnce(behind)
			if count, others := s.metric(behind, resumed), s.sentBytes(s.Others(donor)...); count == 0 || others > 0 {
				t.Errorf("the transfer was resumed %v times, and other donors sent %v bytes", count, others)
			}
			s.noStagedFiles()
		})
	}
}

// The proxy passes bytes in bursts that are two seconds apart, and the donor's reports wait behind them.
//
// Promises: swap-6.
func TestTransferJustAboveTheLeastRateFinishes(t *testing.T) {
	s := start(t, 3, wholeFiles...)
	leader, followers := s.roles()
	behind := followers[0]
	s.fill(leader, "k/", 10, 1<<16)
	s.lag(behind)
	s.SetLinks(s.Others(behind), []*node{behind}, cluster.Link{BytesPerSecond: 34 << 10})
	s.SetLinks([]*node{behind}, s.Others(behind), cluster.Link{})
	s.awaitMetric(behind, installs, 1)
}

// Promises: swap-7.
func TestLostDonorIsSoonReplaced(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*node){"killed": (*node).Kill, "vanished": (*node).Vanish, "paused": (*node).Pause} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 5, wholeFiles...)
			leader, followers := s.roles()
			behind := followers[0]
			s.fill(leader, "k/", fileBytes>>16, 1<<16)
			s.beginTransfer(behind)
			donor := s.donor()
			others := s.Others(donor)
			lose(donor)
			s.Heal()
			lost := time.Now()
			for s.sentBytes(others...) == 0 {
				if time.Sleep(20 * time.Millisecond); time.Since(lost) > 2*longEnough {
					t.Fatal("no other donor has been asked")
				}
			}
			t.Logf("another donor began after %v", time.Since(lost))
			s.converged(others...)
			s.installedOnce(behind)
		})
	}
}
