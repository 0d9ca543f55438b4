//go:build faults

package scenarios

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// loseEastWithOneReplicaAhead leaves "/app/late" only on the disk of the standby's first replica, which is stopped.
func (s *regions) loseEastWithOneReplicaAhead() (ahead *node) {
	s.t.Helper()
	s.region(s.east, "register", "west", "replica-4", "replica-5", "replica-6")
	for _, n := range s.west[1:] {
		s.must(n.Terminate(s.within(patience)))
	}
	late := s.save(s.app(s.east), "/app/late")
	s.awaitMetric(s.west[0], "etcd_debugging_mvcc_current_revision", float64(late))
	s.must(s.west[0].Terminate(s.within(patience)))
	s.KillAll()
	s.run(s.west[1:]...)
	return s.west[0]
}

// Promises: region-2.
func TestForcedPromotionDoesNotGiveUpADiskThatWasSetAside(t *testing.T) {
	s := startRegions(t, 3)
	ahead := s.loseEastWithOneReplicaAhead()
	s.must(os.RemoveAll(filepath.Join(ahead.DataDir, "replica", "log")))
	s.run(ahead)
	s.refuses(`"replica-4" has no file, but may have a quarantined disk`, s.west[1:], "promote", "west", "--force", asRoot)
	s.region(s.west[1:], "promote", "west", "--force", "--dry-run", "--give-up=replica-4")

	t.Log("an empty directory shows nothing of a volume that is not mounted")
	ahead.Kill()
	moved := ahead.DataDir + "-moved"
	s.must(os.Rename(ahead.DataDir, moved))
	s.run(ahead)
	s.refuses(`"replica-4" answers from an empty directory`, s.west[1:], "promote", "west", "--force", asRoot)
	s.region(s.west[1:], "promote", "west", "--force", "--dry-run", "--give-up=replica-4")

	t.Log("the runbook goes on from the disk")
	s.wipe(s.Nodes()...)
	s.must(os.RemoveAll(ahead.DataDir))
	s.must(os.Rename(moved, ahead.DataDir))
	s.operate(ahead, "accept")
	files, err := filepath.Glob(filepath.Join(ahead.DataDir, "replica", "state", "state-*.db"))
	s.must(err)
	for _, n := range s.east {
		s.restore(n, files[0], "--skip-hash-check", "--allow-missing-writes")
	}
	s.run(s.east...)
	s.expectKeys(s.app(s.east), "/app/late")
}

// Promises: region-2.
func TestForcedPromotionAsksBeforeItDropsDisksThatAreTooOldToCompare(t *testing.T) {
	s := startRegions(t, 3)
	s.region(s.east, "register", "west", "replica-4", "replica-5", "replica-6")
	app := s.app(s.east)
	early := s.save(app, "/app/early")
	for _, n := range s.west[1:] {
		s.awaitMetric(n, "etcd_debugging_mvcc_current_revision", float64(early))
		s.must(n.Terminate(s.within(patience)))
	}
	write := func(count int) {
		var writers errgroup.Group
		writers.SetLimit(32)
		ctx := s.within(3 * patience)
		for range count {
			writers.Go(func() error {
				return cluster.Poll(ctx, func() error {
					_, err := app.Put(ctx, "/app/filler", "")
					return err
				})
			})
		}
		s.must(writers.Wait())
	}
	write(320)
	floor := s.save(app, "/app/filler")
	s.eventually("a compaction", func() error {
		root, err := clientv3.New(clientv3.Config{Endpoints: app.Endpoints(), TLS: s.ClientTLS(), Username: "root", Password: "SECRET", Logger: zap.NewNop()})
		if err != nil {
			return err
		}
		defer root.Close()
		if _, err = root.Compact(s.within(requestTimeout), floor); errors.Is(err, rpctypes.ErrCompacted) {
			return nil
		}
		return err
	})
	write(2240) // compacted digests go every 2,048 entries
	late := s.save(app, "/app/late")
	s.wipe(s.west[0]) // it fetches a file, and has no log to compare by
	s.run(s.west[0])
	s.awaitMetric(s.west[0], "etcd_debugging_mvcc_current_revision", float64(late))
	for _, n := range s.east {
		n.Kill()
	}
	s.must(s.west[0].Terminate(s.within(patience)))
	s.run(s.west...)

	s.refuses(`is compacted past ["replica-5" "replica-6"]`, s.west[1:], "promote", "west", "--force", asRoot)
	s.region(s.west, "promote", "west", "--force", "--give-up=replica-5,replica-6")
	s.expectKeys(s.app(s.west[1:]), "/app/early", "/app/filler", "/app/late")
}
