//go:build external

package migrationtest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Go's client gives up a lease of 5 s if a keep-alive takes 2.8 s.
func TestAKeepAliveDoesNotWaitForAFollowerOfEtcdThatHasGoneDark(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 3})
	leader, err := m.etcd.Leader(m.ctx)
	m.check(err)
	followers := m.etcd.Others(leader)
	m.follow(1, from(followers[0].ClientURL, followers[1].ClientURL))
	ours := m.client(m.ours)
	lease, err := ours.Grant(m.ctx, 600)
	m.check(err)
	for _, dark := range followers { // either may be the one in use
		dark.Pause()
		sent := time.Now()
		_, err := ours.KeepAliveOnce(m.ctx, lease.ID)
		dark.Resume()
		if took := time.Since(sent); err != nil || took > 2800*time.Millisecond {
			t.Fatalf("a keep-alive took %v: %v", took, err)
		}
		t.Log("a keep-alive took", time.Since(sent))
	}
}

// etcd's election takes 1 to 2 s of what Go's client allows, so a keep-alive must follow it closely.
//
// Promises: move-2.
func TestAKeepAliveWaitsOnlyForTheSuccessorOfALeaderOfEtcdThatHasGoneDark(t *testing.T) {
	const limit = 250 * time.Millisecond
	for name, first := range map[string]int{"the leader is in use": 0, "a follower is in use": 1, "the other": 2} {
		t.Run(name, func(t *testing.T) {
			m := newMove(t, cluster.Options{Size: 3})
			dark, err := m.etcd.Leader(m.ctx)
			m.check(err)
			followers := m.etcd.Others(dark)
			urls := []string{dark.ClientURL, followers[0].ClientURL, followers[1].ClientURL}
			m.follow(1, from(slices.Concat(urls[first:], urls[:first])...))
			ours := m.client(m.ours)
			lease, err := ours.Grant(m.ctx, 600)
			m.check(err)
			before, err := dark.Status(m.ctx)
			m.check(err)

			dark.Pause()
			defer dark.Resume()
			var renewed time.Time
			var renewal errgroup.Group
			renewal.Go(func() error {
				_, err := ours.KeepAliveOnce(m.ctx, lease.ID)
				renewed = time.Now()
				return err
			})
			m.eventually(func() error {
				its, err := followers[0].Status(m.ctx)
				if err == nil && (its.Leader == 0 || its.Leader == before.Leader) {
					return errors.New("etcd has no new leader")
				}
				return err
			})
			elected := time.Now()
			m.check(renewal.Wait())
			if late := renewed.Sub(elected); late > limit {
				t.Errorf("the keep-alive was answered %v after etcd's election", late)
			}
			t.Log("after the election:", renewed.Sub(elected))
		})
	}
}
