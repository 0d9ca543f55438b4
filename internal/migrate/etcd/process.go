package etcd

// No process of etcd outlives a restore. So one that has had the mirror's history still has it.
// A machine that is reverted with its memory keeps its processes, but not the connections that have been used since.

import "context"

// A process is one run of a member, known by the time of its start and the connection on which it has told that. Zero is unknown.
type process struct {
	started    float64
	connection int64
}

// processOf knows only a member that has a leader. One without may be the first of a restored cluster, beside the rest of the old.
func (c *Cluster) processOf(ctx context.Context, m *member) process {
	ctx, cancel := context.WithTimeout(ctx, processLimit)
	defer cancel()
	its, err := c.metricsOf(ctx, m)
	if err != nil {
		return process{}
	}
	return processIn(its, m)
}

func processIn(its metrics, m *member) process {
	if its.gauge("etcd_server_has_leader") == 0 {
		return process{}
	}
	return process{its.gauge("process_start_time_seconds"), m.metricsConnections.Load()}
}

// Processes are those that the members were running at some moment.
type Processes struct{ running []process }

// Processes asks every member.
func (c *Cluster) Processes(ctx context.Context) Processes {
	running := make([]process, len(c.members))
	_ = askEach(ctx, len(c.members), func(ctx context.Context, i int) error {
		running[i] = c.processOf(ctx, c.members[i])
		return nil
	})
	return Processes{running}
}

// Trust takes processes that were seen before etcd was found to have the mirror's history.
func (c *Cluster) Trust(seen Processes) {
	for i, m := range c.members {
		if seen.running[i].started != 0 {
			m.trusted.Store(&seen.running[i])
		}
	}
}

func (c *Cluster) trusts(ctx context.Context, m *member) bool {
	trusted := m.trusted.Load()
	return trusted != nil && *trusted == c.processOf(ctx, m)
}

// Doubts counts the times that a member has come into use which may be of a restored etcd. It rises before that answers any call.
func (c *Cluster) Doubts() int64 { return c.doubts.Load() }
