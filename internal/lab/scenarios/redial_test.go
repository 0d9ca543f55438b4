//go:build faults

package scenarios

import (
	"testing"
	"time"
)

// The holder stands for a gRPC client whose last dial came just before the voters' return.
//
// Promises: lease-3, lease-13.
func TestLeaseWaitsForItsHolderToDialAfterARestartOfAllVoters(t *testing.T) {
	const held, abandoned, ttl = 1, 2, 2
	const outage = 10 * time.Second
	s := start(t, 3)
	s.grant(s.Node(0), held, ttl)
	s.grant(s.Node(0), abandoned, ttl)
	for _, n := range s.Nodes() {
		n.Kill()
	}
	time.Sleep(outage)
	s.run(s.Nodes()...)
	leader, followers := s.roles()
	back := time.Now()
	s.lead(followers[0])

	time.Sleep(time.Until(back.Add(outage * 9 / 10)))
	if s.ended(leader, held) == nil {
		t.Fatal("the lease ended before its holder could dial")
	}
	s.keepAlive(held, s.Nodes()...)
	s.eventually("the abandoned lease ends", func() error { return s.ended(leader, abandoned) })
	if s.ended(leader, held) == nil {
		t.Error("the lease ended though its holder came back")
	}
}
