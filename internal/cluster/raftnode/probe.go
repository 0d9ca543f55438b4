package raftnode

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/wait"
)

// prober measures the round trip to each peer. A probe is a poll's question
// with the time for its number, so that every release answers it.
type prober struct {
	links   *links
	network *peer.Network
	// mark takes the place of the boot number, and tells a probe's answer from a poll's.
	mark  uint64
	epoch time.Time
}

func newProber(ls *links, network *peer.Network) *prober {
	return &prober{links: ls, network: network, mark: datadir.NewID(), epoch: time.Now()}
}

func (p *prober) now() int64 { return int64(time.Since(p.epoch)) }

func (p *prober) probe() []byte { return appendNumbers([]byte{frameQuestion}, p.mark, uint64(p.now())) }

func (p *prober) run(ctx context.Context) {
	for wait.Beat(ctx, probeInterval) {
		p.links.broadcast(p.probe())
	}
}

// hear takes a frame if it answers a probe, and reports whether it did.
func (p *prober) hear(in *inlet, frame []byte) bool {
	if len(frame) < 1+2*8 || frame[0] != frameAnswer || binary.BigEndian.Uint64(frame[1:]) != p.mark {
		return false
	}
	if asked := int64(binary.BigEndian.Uint64(frame[1+8:])); asked > 0 && asked < p.now() {
		in.answered.Store(asked)
		p.network.NoteRoundTrip(peer.Address{Member: in.conn.Remote.Member}, time.Duration(p.now()-asked))
	}
	return true
}

// provesAlive reports whether the process behind an inlet answers a probe that
// is sent after this call, within limit.
func (p *prober) provesAlive(ctx context.Context, in *inlet, limit time.Duration) bool {
	for began := p.now(); in.answered.Load() < began; {
		p.links.send(in.conn.Remote.Member, p.probe())
		select {
		case <-in.conn.Done():
			return false
		case <-ctx.Done():
			return false
		case <-time.After(proofPause):
		}
		if p.now()-began > int64(limit) {
			return in.answered.Load() >= began
		}
	}
	return true
}

// distance returns the round trip to the leader or to the nearest majority, whichever is longer.
func (p *prober) distance(leader uint64, voters []uint64) time.Duration {
	trips := make([]time.Duration, max(1, len(voters)))
	for i, id := range voters {
		trips[i] = p.network.RoundTrip(peer.Address{Member: id})
	}
	slices.Sort(trips)
	return max(trips[len(trips)/2], p.network.RoundTrip(peer.Address{Member: leader}))
}
