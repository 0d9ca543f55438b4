package watchpeer

import (
	"context"
	"encoding/binary"
	"log/slog"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/serve/watch"
	"github.com/swapline/swapline/internal/wait"
)

// A Lender sends events from this replica's file to peers.
type Lender struct {
	Events *watch.Lender
	Store  *store.Store
	// Run is the follow.Server's.
	Run    uint64
	Logger *slog.Logger
}

// ServeLine serves one line. Closing it is the only refusal, as the borrower just asks another peer.
func (l *Lender) ServeLine(ctx context.Context, conn *peer.Conn) {
	if conn.Remote.Cluster == 0 || conn.Remote.Cluster != l.Store.Identity().Cluster {
		return
	}
	for line := (lenderLine{conn, peer.NewBulkBudget(conn)}); conn.SetReadDeadline(time.Now().Add(lineStuck)) == nil; {
		request, err := conn.ReadFrame()
		if err != nil {
			return
		}
		working, done := context.WithCancel(ctx)
		go func() {
			for wait.Sleep(working, linePulse) && line.WriteFrames(nil) == nil {
			}
		}()
		err = l.Events.Lend(ctx, line, request)
		if done(); err != nil {
			l.Logger.Debug("stopped sending events to a peer", "error", err)
			return
		}
	}
}

// ServeOutside answers [peer.CallOutside]. It refuses a replica that compared its history
// with an earlier run's, since a rollback may have given revisions another meaning. A voter names no run.
func (l *Lender) ServeOutside(ctx context.Context, body []byte) ([]byte, error) {
	var run uint64
	n, err := binary.Decode(body, binary.BigEndian, &run)
	if err != nil || run != 0 && run != l.Run {
		return nil, read.ErrBehind
	}
	claim := l.Events.Memory.Claim()
	reply, err := l.Events.LendOutside(ctx, body[n:], &claim, l.Store.Applier.Await)
	if claim.Bytes() > 0 {
		context.AfterFunc(ctx, claim.Release) // the call ends once its reply has been sent
	}
	return reply, err
}
