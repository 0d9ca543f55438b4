package state

import (
	"fmt"
	"runtime"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
)

func manyPuts(count int) []proto.Message {
	return forKeys(count, func(key string) proto.Message { return put("k"+key, "") })
}

// One replica keeps the check's progress from step to step, and the other loses it each time.
func TestAJobIsHeldToAQuotaAlikeWithItsProgressAndWithout(t *testing.T) {
	// It leaves 90 keys under the quota.
	request := nest(append(manyPuts(100), del("k000000", "k000020"), put("other", ""), nest(manyPuts(110)[100:])))
	for _, version := range []compat.Version{compat.Fourth, compat.Fifth} {
		for keys, want := range map[int64]codes.Code{89: codes.ResourceExhausted, 90: codes.OK} {
			kept, forgetful := &keeper{node: newNodeAt(t, version)}, newNodeAt(t, version)
			both := func(c Command) Result {
				kept.apply(c)
				return forgetful.applyCommand(c, true)
			}
			both(setQuota("k", 1<<20, keys))
			begun, within := both(kept.command(Server, request).AsJob()), 0
			for read(forgetful, JobIn) != 0 {
				both(forgetful.nextStep(new(Plan), 10*readWork))
				j := read(forgetful, loadJob)
				if same(t, "the job", fmt.Sprint(read(kept.node, loadJob)), fmt.Sprint(j)); j != nil && j.changes == 0 && len(j.at.key) > 0 {
					within++
				}
			}
			same(t, "the outcome", status.Code(begun.Finish(t.Context()).Err), want)
			same(t, "steps end within the check", within >= 10, version >= compat.Fifth)
			same(t, "the hash", kept.hash(), forgetful.hash())
		}
	}
}

// Promises: size-4.
func TestNoStepRepeatsTheQuotaCheckOfThoseBefore(t *testing.T) {
	const puts = 20_000
	k := &keeper{node: newNode(t)}
	k.apply(setQuota("k", 1<<30, puts))
	k.apply(k.command(Server, nest(manyPuts(puts))).AsJob())
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	steps := 0
	for ; read(k.node, loadJob).changes == 0; steps++ {
		k.apply(k.nextStep(new(Plan), 200*readWork))
	}
	if runtime.ReadMemStats(&after); steps < 2*puts/200 || after.Mallocs-before.Mallocs > 30*puts {
		t.Errorf("the check took %d steps and %d allocations", steps, after.Mallocs-before.Mallocs)
	}
}
