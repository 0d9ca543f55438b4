package torture

// With no proven majority, a cluster waits for all of its voters, even for one whose disk is gone.
// This file has the operator who ends such a wait, as the runbook says.

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/node/datadir"
)

const (
	// onCallPoll is how often the operator looks at the voters, and how long each has to answer.
	onCallPoll = 200 * time.Millisecond
	// resumeTimeout is how long a voter has to take the command.
	resumeTimeout = 500 * time.Millisecond
)

// StandBy runs `swapline resume` whenever a voter waits only for disks that are lost, until stop is called.
func (r *Rig) StandBy(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var operator sync.WaitGroup
	operator.Go(func() {
		for sleep(ctx, onCallPoll) {
			r.resumeIfNobodyCanReturn(ctx)
		}
	})
	return func() {
		cancel()
		operator.Wait()
	}
}

func (r *Rig) resumeIfNobodyCanReturn(ctx context.Context) {
	if !slices.ContainsFunc(r.Voters(), (*Node).hasLostItsDisk) {
		return
	}
	mayReturn := func(n *Node) bool { return !n.hasLostItsDisk() }
	for _, node := range r.Voters() {
		absent := r.waitsFor(ctx, node)
		if len(absent) == 0 || slices.ContainsFunc(absent, mayReturn) {
			continue
		}
		limited, cancel := context.WithTimeout(ctx, resumeTimeout)
		err := datadir.Resume(limited, node.DataDir())
		cancel()
		if err == nil {
			return
		}
	}
}

// waitsFor returns the absent voters that a node says it waits for.
func (r *Rig) waitsFor(ctx context.Context, node *Node) (absent []*Node) {
	ctx, cancel := context.WithTimeout(ctx, onCallPoll)
	defer cancel()
	_, names, _ := strings.Cut(node.Readiness(ctx), "waits for the voters [")
	names, _, _ = strings.Cut(names, "]")
	for _, other := range r.All {
		if strings.Contains(names, strconv.Quote(other.Name)) {
			absent = append(absent, other)
		}
	}
	return absent
}

// hasLostItsDisk reports whether a node's disk was wiped or set aside. One that is only unmounted is not lost.
func (n *Node) hasLostItsDisk() bool {
	identity, _ := datadir.LiveIn(n.DataDir()).Identity() // an empty disk has none
	if n.replaced.Load() && identity.ReadReplica {        // an heir's settings make an empty disk a read replica's
		return !n.follows()
	}
	return identity.Cluster == 0 && !n.Unmounted.Load()
}
