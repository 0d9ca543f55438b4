//go:build external

package clienttest

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestEtcdctl(t *testing.T) {
	t.Parallel()
	s := startSwap(t)
	through := func(endpoints ...string) func(string) *exec.Cmd {
		return func(arguments string) *exec.Cmd {
			return exec.CommandContext(s.ctx, "etcdctl", strings.Fields("--endpoints "+strings.Join(endpoints, ",")+" "+arguments)...)
		}
	}
	victim, healthy, anyone := through(s.victim.ClientURL), through(s.Others(s.victim)[0].ClientURL), through(s.Endpoints()...)
	s.expect("receiving", exec.Command(clustertest.Binary(t), "status", "--endpoints", s.victim.ClientURL))

	// These live through the swap, on the replica that swaps.
	holder, leader := s.start(victim("lock --ttl 3 door")), s.start(victim("elect chief first"))
	holder.await("door/")
	leader.await("first")
	waiter, rival := s.start(healthy("lock door")), s.start(victim("elect chief second"))
	watcher := s.start(victim("watch --prefix round/ --rev 1"))

	rounds := 0
	s.finish(func(round int) {
		key, value := fmt.Sprint("round/", round), fmt.Sprint("value-", round)
		lease := strings.Fields(s.expect("granted", victim("lease grant 60")))[1]
		s.expect("OK", healthy("put "+key+" "+value+" --lease "+lease))
		s.expect(value, victim("get "+key))
		txn := victim("txn")
		txn.Stdin = strings.NewReader(fmt.Sprintf("value(%q) = %q\n\nput copy %s\n\n\n", key, value, value))
		s.expect("SUCCESS", txn)
		s.expect(value, anyone("get copy"))
		s.expect(key, victim("lease timetolive --keys "+lease))
		s.expect("keepalived", victim("lease keep-alive --once "+lease))
		s.expect("revoked", victim("lease revoke "+lease))
		s.expect(`"Count" : 0`, victim("get -w fields "+key))
		s.expect(s.victim.Name, victim("member list"))
		s.expect("is healthy", healthy("endpoint health"))
		s.expect("inside", anyone("lock brief echo inside"))
		if round == 0 && victim("endpoint health --command-timeout 1s").Run() == nil {
			t.Error("a replica that is fetching a file passes for healthy")
		}
		rounds++
	})

	s.expect("is healthy", anyone("endpoint health"))
	for round := range rounds {
		watcher.await(fmt.Sprint("value-", round))
		watcher.await("DELETE")
	}
	if len(waiter.lines) > 0 || len(rival.lines) > 0 {
		t.Fatal("a lock or an election changed hands during the swap")
	}
	s.check(holder.Process.Signal(os.Interrupt))
	waiter.await("door/")
	s.check(leader.Process.Signal(os.Interrupt))
	rival.await("second")
}
