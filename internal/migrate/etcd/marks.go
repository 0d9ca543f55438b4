package etcd

// A machine that is rolled back with its memory keeps its process's time of start, so that alone proves nothing.
// But etcd counts calls in memory, by a label that the caller chooses. Each voter keeps adding to a count of its own
// in each process that is known to have the mirror's history. One that still has the count has not gone back.

import (
	"context"
	"encoding/json"
	"slices"

	dto "github.com/prometheus/client_model/go"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
)

// A Mark has been left in a process of etcd that had the mirror's history.
type Mark struct {
	Label string
	Count float64
	// Started tells that process from an earlier one, whose count may be higher.
	Started float64
	// connection is the one on which it was left, or zero if that is gone. No rollback leaves it unbroken.
	connection int64
}

// UnmarshalJSON also takes what release 6 noted, which was only the time of start.
func (m *Mark) UnmarshalJSON(stored []byte) error {
	if json.Unmarshal(stored, &m.Started) == nil {
		return nil
	}
	type plain Mark
	return json.Unmarshal(stored, (*plain)(m))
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

// LeaveMarks takes processes that were seen before etcd was found to have the mirror's history.
// No other caller may use the label.
func (c *Cluster) LeaveMarks(ctx context.Context, seen Processes, label string) {
	ctx, cancel := context.WithTimeout(ctx, 2*processLimit)
	defer cancel()
	_ = askEach(ctx, len(c.members), func(ctx context.Context, i int) error {
		if seen.running[i].started != 0 {
			c.leaveMark(ctx, c.members[i], seen.running[i], label)
		}
		return nil
	})
}

// leaveMark keeps the last one if it fails.
func (c *Cluster) leaveMark(ctx context.Context, m *member, seen process, label string) {
	if m.callLabelled(ctx, label) != nil {
		return
	}
	mark := Mark{Label: label, Started: seen.started, connection: m.connections.Load()}
	its, err := c.metricsOf(ctx, m)
	mark.Count = its.callsLabelled(label)
	if err == nil && mark.Count > 0 && processIn(its, m) == seen {
		m.mark.Store(&mark)
	}
}

// RaiseMarks adds to each mark whose connection has lasted.
// That needs no reading of the metrics, so it can be done often.
// It must not overlap LeaveMarks.
func (c *Cluster) RaiseMarks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, processLimit)
	defer cancel()
	_ = askEach(ctx, len(c.members), func(ctx context.Context, i int) error {
		m := c.members[i]
		mark := m.mark.Load()
		lasts := func() bool { return m.GetState() == connectivity.Ready && m.connections.Load() == mark.connection }
		if mark != nil && lasts() && m.callLabelled(ctx, mark.Label) == nil && lasts() {
			raised := *mark
			raised.Count++
			m.mark.Store(&raised)
		}
		return nil
	})
}

func (m *member) callLabelled(ctx context.Context, label string) error {
	ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataClientAPIVersionKey, label)
	_, err := pb.NewMaintenanceClient(m).Status(ctx, new(pb.StatusRequest))
	return unlessDenied(err)
}

// mayHaveGoneBack is false if a member's process still has its last mark.
func (c *Cluster) mayHaveGoneBack(ctx context.Context, m *member) bool {
	mark := m.mark.Load()
	if mark == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, processLimit)
	defer cancel()
	its, err := c.metricsOf(ctx, m)
	return err != nil || processIn(its, m).started != mark.Started || its.callsLabelled(mark.Label) < mark.Count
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
