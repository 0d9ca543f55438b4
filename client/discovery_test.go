package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/clientwire"
)

// Promises: client-1.
func TestReadReplicasBehindAFirewallSlowNoMove(t *testing.T) {
	for _, after := range []time.Duration{time.Millisecond, 45 * time.Second, time.Hour} {
		perform(t, []string{"a:1", "b:1"}, func(p *play) {
			p.NoDiscovery = false
			for i := range 8 {
				address := fmt.Sprintf("walled:%d", i+1)
				p.hire(address)
				p.actors[address].dark.Store(true)
				p.welcome.Replicas = append(p.welcome.Replicas, clientwire.Replica{Cluster: 1, URLs: []string{address}, ReadReplica: true})
			}
			c := p.connect()
			time.Sleep(31*time.Second + after) // the second voter was down at first
			if dials := len(p.dialled()); dials > 6+int(after/(30*time.Second)) {
				p.Errorf("in %v it has dialled %d times", after, dials)
			}
			p.actors["a:1"].kill()
			began := time.Now()
			if _, err := c.Get(p.Context(), "k"); err != nil || time.Since(began) > time.Second {
				p.Errorf("after %v a move took %v, with %v", after, time.Since(began), err)
			}
		})
	}
}
