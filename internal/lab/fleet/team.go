package fleet

// A user whose role has only one rack cannot carry a request for another. So a shard's agents form teams, one
// for each of its racks, and a request borrows a connection only within its team. A team's homes are spread
// over all endpoints, as one client of etcd connects to all. Without such users, a shard is one team.

import (
	"math/rand/v2"
	"slices"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/dataset"
)

// The keys that no group holds.
const (
	alivePrefix   = dataset.Prefix + "alive/"
	lapsingPrefix = dataset.Prefix + "lapsing/"
	jobsPrefix    = dataset.Prefix + "jobs/"
)

// CommonPrefixes are what every user needs, beside its own rack.
var CommonPrefixes = []string{alivePrefix, lapsingPrefix, jobsPrefix, string(broadcastKey), dataset.SharedPrefix}

// anywhere is the home of an agent whose client chooses its own replica. It is never avoided, and never the victim.
const anywhere = "any replica"

// makeAgents gives the agent with number n the user, and so the rack, n modulo the count of users.
func (s *shard) makeAgents() {
	teams := 1
	if s.Certified.Count > 0 && s.Data.Racks > 0 {
		teams = s.Data.Racks / s.count
	}
	s.teams = make([][]*agent, teams)
	endpoints := s.Target.Endpoints
	if s.Roaming {
		endpoints = []string{anywhere}
	}
	for i := range s.portion(s.Connections) {
		team, place := i%teams, i/teams
		a := &agent{shard: s, number: i*s.count + s.index, home: endpoints[(place+team+s.index)%len(endpoints)]}
		s.agents = append(s.agents, a)
		s.teams[team] = append(s.teams[team], a)
	}
	for i, a := range s.agents {
		a.team = s.teams[i%teams]
	}
	s.everyone = slices.Clone(s.agents)
	for number := s.index; number < s.Observers; number += s.count {
		observer := &agent{shard: s, number: number, team: s.agents, observer: true}
		observer.home = endpoints[number%len(endpoints)]
		s.everyone = append(s.everyone, observer)
	}
}

// teamFor lists the agents that may use one of the shard's keys.
func (s *shard) teamFor(id int) []*agent {
	if id == broadcastID {
		return s.agents
	}
	return s.teams[id/s.Data.KeysPerGroup/s.count%len(s.teams)]
}

func (a *agent) teammate() *agent { return a.team[rand.IntN(len(a.team))] }

// certifiedDialer shows the certificate of the agent's user, if users have any.
func (a *agent) certifiedDialer() client.Dialer {
	dialer, users := a.shard.dialer, a.shard.Certified
	if users.Count > 0 {
		dialer.Target.CertFile = users.File(a.number % users.Count)
	}
	dialer.Stock = dialer.Stock || a.isSample()
	return dialer
}

// isSample reports whether the agent has the real client, among lean copies of it. Each shard has its share of those.
func (a *agent) isSample() bool {
	s, place := a.shard, a.number
	if !a.observer {
		place /= s.count
	}
	return s.RealOneIn > 0 && place%s.RealOneIn == 0
}
