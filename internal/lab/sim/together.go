package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/state"
)

// togetherName asks for a run in which all features meet. It goes beside the names of faults, or of the regions.
const togetherName = "together"

// commandFaults are the operator's doing, amid other lanes' faults.
var commandFaults = []torture.Fault{{Name: "drain", Weight: 6, Run: story(scene.drainAndRestart)}}

// drawTogether gives a setting each feature that other seeds have only now and then.
func (s *Setting) drawTogether(random *rand.Rand) {
	s.ReadReplicas, s.Logins = max(s.ReadReplicas, 2), random.IntN(4) > 0
	if s.SmallJobs == 0 {
		s.SmallJobs = torture.SmallJobs
	}
}

func (w *world) varySettings(seed uint64) {
	for i, m := range w.machines {
		own := torture.DrawSettings(seed, i, !m.readReplica && !w.Regions) // whose layout has priorities of its own
		if i == 0 {
			own.TokenTTL = tokenTTL // or none might give tokens that a run can outlast
		}
		m.note(fmt.Sprintf("has the settings %+v", own))
		c := &m.config
		c.FanOut, c.Place.Priority, c.WholeFiles, c.AuditInterval = own.FanOut, own.Priority, own.WholeFiles, own.AuditInterval
		m.keepWatches, m.tokenTTL = own.KeepWatches, own.TokenTTL
		c.SnapshotCount, c.SnapshotCatchupEntries = own.LogTimes*w.LogLength, own.LogTimes*w.LogLength
	}
}

// together returns the load with every feature, and gives the replicas the limit that goes with it.
func (w *world) together(load torture.Load) torture.Load {
	load = load.Together()
	load.Archive = func() (string, error) {
		dir := filepath.Join(w.dir, "archive")
		return dir, copyOut(w.archiver().operator.archiveDir(), dir)
	}
	w.limits = state.Limits{TxnOps: load.TxnOps, RequestBytes: state.DefaultLimits.RequestBytes}
	return load
}

// drainAndRestart does that to the victim, or to all of its lane at once.
func (s scene) drainAndRestart() {
	if s.random.IntN(2) == 0 {
		s.episode.Claim(s.episode.Nodes()...)
	}
	var drains errgroup.Group
	for _, node := range s.episode.Claimed {
		own := s
		own.victim, own.random = machineOf(node), rand.New(rand.NewPCG(s.random.Uint64(), 0))
		drains.Go(func() error { return own.try(own.drainVictim) })
	}
	s.must(drains.Wait())
}

func (s scene) drainVictim() {
	s.away([]*machine{s.victim}, func() {
		var vote int64
		if s.drain(s.victim); !s.victim.readReplica {
			vote = 1
		}
		if drained := s.drainedVoters.Add(vote); int(drained) > s.Voters/2 {
			s.must(fmt.Errorf("%d of %d voters say at once that they are safe to stop", drained, s.Voters))
		}
		s.pause(time.Second)
		ctx, cancel := context.WithTimeout(s.ctx, patience/2)
		defer cancel()
		s.must(s.victim.Terminate(ctx))
		s.drainedVoters.Add(-vote)
		s.must(s.episode.Start(s.nodes(s.victim)...))
	})
}
