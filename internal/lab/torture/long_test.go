//go:build faults

package torture_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/disk/fault"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
)

// tearingDisks lose a random part of what was not synced.
type tearingDisks []*fault.Disk

func (d tearingDisks) Env(node int) []string   { return []string{d[node].Env()} }
func (d tearingDisks) PowerCut(node int) error { return d[node].TornPowerCut(rand.Uint64()) }
func (d tearingDisks) Settle(node int) error   { return d[node].Settle() }

func TestPromisesHoldWhenEveryKillIsAPowerCut(t *testing.T) {
	dir := t.ArtifactDir()
	var disks tearingDisks
	for node := range 3 {
		disk, err := fault.NewDisk(t.TempDir(), filepath.Join(dir, fmt.Sprint("replica-", node+1)))
		must(t, err)
		disks = append(disks, disk)
	}
	holds(t, torture.Options{
		Command: []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"}, Dir: dir, Disks: disks,
		Voters: len(disks), Duration: time.Minute, Faults: []string{"kill", "kill-all", "broken-install", "defragment", "broken-rejoin", "member"},
	})
}

func TestPromisesHoldWithReadReplicasTLSAndAuth(t *testing.T) {
	holds(t, torture.Options{
		Command: []string{clustertest.Binary(t), "serve"}, Dir: t.ArtifactDir(),
		Voters: 3, ReadReplicas: 3, Secure: true, Duration: time.Minute,
	})
}
