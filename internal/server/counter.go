package server

import (
	"context"
	"fmt"
	"sync"

	"github.com/swapline/swapline/internal/cluster/proof"
	"github.com/swapline/swapline/internal/cluster/proof/counterfile"
	"github.com/swapline/swapline/internal/node/datadir"
)

// openCounter finds a member's counter its place. Call done once the replica has stopped.
func (s Server) openCounter() (_ proof.Counter, done func(), _ error) {
	counter, err := counterfile.Open(s.Settings.CounterDir, datadir.LiveIn(s.Settings.DataDir).Log())
	if err != nil {
		return nil, func() {}, fmt.Errorf("--counter-dir: %w", err)
	}
	s.Logger.Info("keeping the counter off the data's volume", "in", counter.Dirs())
	id, _ := datadir.LiveIn(s.Settings.DataDir).Identity() // a new disk has none
	counter.NoteVolume(s.Settings.Name, s.Settings.DataDir, id.Cluster == 0 && id.Seed == nil)
	ctx, stop := context.WithCancel(context.Background())
	var tending sync.WaitGroup
	tending.Go(func() { counter.Tend(ctx, s.Logger) })
	return counter, func() {
		stop()
		tending.Wait()
		if err := counter.Close(); err != nil {
			s.Logger.Warn("cannot sync the counter, so a rollback may go unnoticed after a reboot", "error", err)
		}
	}, nil
}
