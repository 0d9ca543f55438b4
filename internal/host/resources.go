package host

import (
	"fmt"
	"os"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// leastHeap keeps a crowded host's replicas from doing nothing but collect.
const leastHeap = 128 << 20

// resources is what a host has for all its replicas.
type resources struct {
	cores int
	// memory is zero if it is unknown, or if the operator has set a limit for each replica.
	memory uint64
}

func hostResources() resources {
	r := resources{cores: runtime.GOMAXPROCS(0)}
	if os.Getenv("GOMEMLIMIT") == "" {
		r.memory, _ = memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	}
	return r
}

// share returns the environment of one of this many replicas. Each gets twice a
// fair share, so that a busy one can borrow from idle ones. Half of the memory is
// left to the page cache.
func (r resources) share(replicas int) []string {
	env := []string{fmt.Sprintf("GOMAXPROCS=%d", min(r.cores, max(2, 2*r.cores/replicas)))}
	if heaps := r.memory / 2; heaps > 0 {
		env = append(env, fmt.Sprintf("GOMEMLIMIT=%d", min(heaps, max(leastHeap, 2*heaps/uint64(replicas)))))
	}
	return env
}
