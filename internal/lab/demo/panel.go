package demo

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/bench"
	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

const (
	barCells   = 20
	sparkCells = 48
)

// panel is one frame of the live display. None of its lines is over 76 cells.
func (s *show) panel(ctx context.Context, p bench.Progress, frame int) []string {
	spinner := []rune("⠋⠙⠹⠸⠼⠴⠦⠧⠇⠏")
	doing := s.screen.paint(yellow, string(spinner[frame%len(spinner)])) + " " + string(p.Phase)
	if p.Phase == bench.Loading {
		doing += "  " + bar(p.Loaded)
	}
	if p.Fleet == nil {
		return []string{doing}
	}
	lines := append([]string{doing, ""}, s.replicaRows(ctx, p)...)
	if answers, err := p.Fleet.Peek(ctx); err == nil && !answers.Start.IsZero() {
		lines = append(lines, "", s.latencyRow(answers, "reads ", record.Read), s.latencyRow(answers, "writes", record.Write),
			fmt.Sprintf("  %s answers checked, %d wrong", bench.Count(answers.Checked()), answers.Wrong))
	}
	return lines
}

func (s *show) replicaRows(ctx context.Context, p bench.Progress) []string {
	statuses := make([]*pb.StatusResponse, len(p.Testbed.Replicas))
	var newest uint64
	for i, r := range p.Testbed.Replicas {
		statuses[i], _ = r.Status(ctx) // a silent replica shows as empty
		newest = max(newest, statuses[i].GetRaftAppliedIndex())
	}
	var rows []string
	for i, r := range p.Testbed.Replicas {
		status := statuses[i]
		role, colour, note := "follower", plain, ""
		if status.GetLeader() == status.GetHeader().GetMemberId() && status != nil {
			role = "leader"
		}
		if r == p.Victim {
			role, colour, note = s.victimState(p, role, newest-status.GetRaftAppliedIndex())
		}
		row := fmt.Sprintf("  %s  %-9s  index %6s  %s", r.Name, role, bench.Count(status.GetRaftAppliedIndex()), note)
		rows = append(rows, s.screen.paint(colour, row))
	}
	return rows
}

func (s *show) victimState(p bench.Progress, usualRole string, behind uint64) (role string, c colour, note string) {
	switch p.Phase {
	case bench.Away:
		return "cut off", red, bench.Count(behind) + " entries behind"
	case bench.CatchingUp:
		m := s.metrics(p.Victim)
		if size := m["swapline_snapshot_transfer_size_bytes"]; size > 0 {
			return "swapping", yellow, fmt.Sprintf("%s of %v", bar(m["swapline_snapshot_transfer_received_bytes"]/size), testbed.Bytes(size))
		}
		return "swapping", yellow, bench.Count(behind) + " entries behind"
	case bench.Settling, bench.Checking:
		return usualRole, green, "on its new file"
	}
	return usualRole, plain, ""
}

// latencyRow plots the recent p99 of each slot, from 1 ms to 500 ms on a
// logarithmic scale.
func (s *show) latencyRow(answers *record.Record, label string, kind record.Kind) string {
	levels := []rune("▁▂▃▄▅▆▇█")
	slots := answers.Series[kind]
	slots = slots[max(len(slots)-sparkCells, 0):]
	spark := []rune(strings.Repeat(" ", sparkCells))
	var p99 time.Duration
	for i, slot := range slots {
		p99 = slot.Quantile(0.99)
		height := math.Log(max(p99.Seconds()*1000, 1)) / math.Log(500)
		spark[i] = levels[min(int(height*float64(len(levels))), len(levels)-1)]
	}
	return fmt.Sprintf("  %s %s p99 %s", label, s.screen.paint(cyan, string(spark)), bench.Short(p99))
}

func bar(fraction float64) string {
	fraction = min(fraction, 1)
	full := int(fraction * barCells)
	return fmt.Sprintf("%s%s %3.0f%%", strings.Repeat("█", full), strings.Repeat("░", barCells-full), 100*fraction)
}
