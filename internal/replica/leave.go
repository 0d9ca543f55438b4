package replica

import (
	"context"
	"time"

	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/wait"
)

// handOverTimeout and settleTimeout bound what a replica adds to its own shutdown.
const (
	handOverTimeout = 2 * time.Second
	settleTimeout   = 2 * time.Second
	// handOverTrips are added to each: the successor catches up, is elected and commits.
	handOverTrips = 3
)

// HandOver passes on the lead, if this replica has it.
func (r *Replica) HandOver() {
	if r.node == nil {
		return
	}
	ctx, cancel := context.WithTimeout(r.life, handOverTimeout+handOverTrips*r.routes.Distance())
	defer cancel()
	if err := r.node.HandOver(ctx); err != nil {
		r.config.Logger.Warn("could not hand over the lead", "error", err)
	}
}

// settle refuses further writes from other replicas, and waits for those that
// it has taken. What a leader proposed just before it handed over is committed
// by its successor, and only this replica can tell the clients so.
func (r *Replica) settle() {
	giveUp := time.AfterFunc(settleTimeout+handOverTrips*r.routes.Distance(), func() { r.stop(nil) })
	defer giveUp.Stop()
	r.peers.unsettled.Close()
}

// resign stops a replica whose state is wrong, so that it rejoins with the majority's.
// It raises no alarm: the others' state is right, and they must go on without it.
func (r *Replica) resign(doubt *store.Doubt) {
	r.outvoted.Store(true)
	r.HandOver()
	wait.Sleep(r.life, 3*r.config.HeartbeatInterval) // for its ballot to go out, so that the others report it too
	r.stop(doubt)
}
