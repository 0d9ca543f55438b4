package etcd

// A machine that is rolled back with its memory keeps its process's time of start, so that alone proves nothing.
// But etcd counts calls by a label that the caller chooses, in memory. Each voter adds to a count of its own whenever
// a process is known to have the mirror's history. If the count is still there, so is the history up to that moment.

import (
	"context"
	"slices"

	dto "github.com/prometheus/client_model/go"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
)

// A Mark has been left in a process of etcd that had the mirror's history through a revision.
type Mark struct {
	Label    string
	Count    float64
	Revision int64
	// Started tells that process from an earlier one, whose count may be higher.
	Started float64
}

// Marks has the last of each member, by its URL.
type Marks map[string]Mark

// Marks returns what [Cluster.Recall] takes.
func (c *Cluster) Marks() Marks {
	marks := Marks{}
	for _, m := range c.members {
		if mark := m.mark.Load(); mark != nil {
			marks[m.url] = *mark
		}
	}
	return marks
}

// Recall takes the marks that an earlier run of this replica has left.
func (c *Cluster) Recall(marks Marks) {
	for _, m := range c.members {
		if mark, ok := marks[m.url]; ok {
			m.mark.Store(&mark)
		}
	}
}

// LeaveMarks takes processes that were seen before etcd was found to have the mirror's history through a revision.
// No other caller may use the label.
func (c *Cluster) LeaveMarks(ctx context.Context, seen Processes, label string, revision int64) {
	ctx, cancel := context.WithTimeout(ctx, 2*processLimit)
	defer cancel()
	_ = askEach(ctx, len(c.members), func(ctx context.Context, i int) error {
		if seen.running[i].started != 0 {
			c.leaveMark(ctx, c.members[i], seen.running[i], Mark{Label: label, Revision: revision})
		}
		return nil
	})
}

// leaveMark keeps the last one if it fails.
func (c *Cluster) leaveMark(ctx context.Context, m *member, seen process, mark Mark) {
	labelled := metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataClientAPIVersionKey, mark.Label)
	if _, err := pb.NewMaintenanceClient(m).Status(labelled, new(pb.StatusRequest)); unlessDenied(err) != nil {
		return
	}
	its, err := c.metricsOf(ctx, m)
	mark.Count, mark.Started = its.callsLabelled(mark.Label), seen.started
	if err == nil && mark.Count > 0 && processIn(its, m) == seen {
		m.mark.Store(&mark)
	}
}

// provenThrough returns the revision up to which a member's process still has the mirror's history, or zero.
func (c *Cluster) provenThrough(ctx context.Context, m *member) int64 {
	mark := m.mark.Load()
	if mark == nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, processLimit)
	defer cancel()
	its, err := c.metricsOf(ctx, m)
	if err != nil || processIn(its, m).started != mark.Started || its.callsLabelled(mark.Label) < mark.Count {
		return 0
	}
	return mark.Revision
}

func (m metrics) callsLabelled(label string) (count float64) {
	for _, series := range m["etcd_server_client_requests_total"].GetMetric() {
		if slices.ContainsFunc(series.Label, func(pair *dto.LabelPair) bool { return pair.GetValue() == label }) {
			count += series.Counter.GetValue()
		}
	}
	return count
}

// unlessDenied is for a call that only has to arrive, and so needs no login.
func unlessDenied(err error) error {
	if isAny(err, rpctypes.ErrGRPCUserEmpty, rpctypes.ErrGRPCPermissionDenied) {
		return nil
	}
	return err
}
