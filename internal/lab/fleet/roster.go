package fleet

import (
	"slices"
)

// roster is a shard's agents, and which of them can carry a request.
type roster struct {
	agents   []*agent
	teams    [][]*agent // the agents again, by the keys that they may use
	everyone []*agent   // the agents, and then the observers
	linked   int        // agents that are connected
	avoided  string     // the endpoint that gets no requests
}

func (r *roster) disconnected() (count int) {
	for _, a := range r.everyone {
		if !a.lostAt.IsZero() {
			count++
		}
	}
	return count
}

// agentsAt lists the agents whose home is the endpoint.
func (r *roster) agentsAt(endpoint string) []*agent {
	return slices.DeleteFunc(slices.Clone(r.agents), func(a *agent) bool { return a.home != endpoint })
}

// route picks the connection for an agent's request: its own if that will
// do, or else that of another agent in its team, as a client with every endpoint would. It
// returns nil if none will do.
func (r *roster) route(a *agent, refusedBy string) *link {
	const tries = 64
	if r.linked == 0 {
		return nil
	}
	for try := range tries {
		l := a.link
		if l != nil && l.endpoint != r.avoided && (l.endpoint != refusedBy || try > tries/2) && !l.Retired() {
			return l
		}
		a = a.teammate()
	}
	return nil
}
