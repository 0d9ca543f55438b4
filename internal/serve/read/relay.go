package read

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
)

// A Relay passes on the reads that a read replica has forwarded, while a long command keeps
// this replica from their index. A read replica has no other helper, where a member has.
//
// A call goes on unchanged, with its index, so whoever answers it holds that index.
type Relay struct {
	reader *Reader

	mu sync.Mutex
	// scans holds those that are pinned further up, by their ID.
	scans map[uint64]*relayedScan
}

type relayedScan struct {
	holder peer.Address
	idle   *time.Timer
}

// NewRelay returns a Relay that uses a Reader's helpers.
func NewRelay(r *Reader) *Relay { return &Relay{reader: r, scans: map[uint64]*relayedScan{}} }

// Serve returns another replica's reply to a call, or else what this one answers here.
func (y *Relay) Serve(ctx context.Context, from uint64, method peer.Method, body []byte, here func(context.Context, []byte) ([]byte, error)) ([]byte, error) {
	switch method {
	case peer.CallRead, peer.CallReadKeys:
		if reply, _, ok := y.ask(ctx, y.helpersFor(from, body), method, body); ok {
			return reply, nil
		}
	case peer.CallScan:
		if len(body) >= 16 {
			return y.servePiece(ctx, from, body)
		}
	case peer.CallEndScan:
		if len(body) >= 8 {
			y.endScan(binary.BigEndian.Uint64(body))
		}
	default:
	}
	return here(ctx, body)
}

// helpersFor returns whom to ask, in order, for a call that starts with its index.
func (y *Relay) helpersFor(from uint64, body []byte) []peer.Address {
	r := y.reader
	if len(body) < 8 || !r.file.store.Applier.InLong() || r.file.holds(binary.BigEndian.Uint64(body)) {
		return nil
	}
	// Members ask each other, so their calls would go in circles.
	members, _, err := r.file.store.Members()
	if err != nil || state.Lists(members, from) {
		return nil
	}
	return r.helpers(r.turn.Add(1), 0)
}

// ask returns the first reply that one of the helpers gives.
func (y *Relay) ask(ctx context.Context, helpers []peer.Address, method peer.Method, body []byte) (_ []byte, _ peer.Address, ok bool) {
	r := y.reader
	if len(helpers) == 0 {
		return nil, peer.Address{}, false
	}
	defer r.forwarding.Add(-1)
	if r.forwarding.Add(1) > maxForwarding {
		return nil, peer.Address{}, false
	}
	claim, settle := r.claimForPeer(ctx)
	defer settle()
	admit := func(size int) bool { return method == peer.CallReadKeys || hasRoomFor(claim, size) }
	for i, helper := range helpers {
		heard, cancel := r.whileHeard(ctx, helper, helpers[i+1:]...)
		reply, err := r.network.CallWithin(heard, helper, method, body, admit)
		if cancel(); err == nil || errors.Is(err, peer.ErrUnwanted) {
			return reply, helper, err == nil
		}
	}
	return nil, peer.Address{}, false
}

// servePiece keeps a scan with the replica that has its pin, after the long command too.
func (y *Relay) servePiece(ctx context.Context, from uint64, body []byte) ([]byte, error) {
	id := binary.BigEndian.Uint64(body[8:])
	helpers := y.helpersFor(from, body)
	holder, held := y.holder(id)
	if held {
		helpers = slices.Insert(slices.DeleteFunc(helpers, func(a peer.Address) bool { return a == holder }), 0, holder)
	}
	reply, helper, passed := y.ask(ctx, helpers, peer.CallScan, body)
	if !passed {
		var err error
		if reply, err = y.reader.ServeScan(ctx, body); err != nil || !held {
			return reply, err
		}
	}
	parts, _ := peer.SplitList[[]byte](reply)
	if len(parts) != 3 {
		return nil, ErrBehind
	}
	var result state.Result
	if err := result.UnmarshalBinary(parts[0]); err != nil {
		return nil, err
	}
	// The asker takes every answer for this replica's own. Only the one with the pin may tell it to give up.
	if fromHolder := passed && helper == holder; errors.Is(result.Err, state.ErrScanLost) && !fromHolder && (held || y.pinnedHere(id)) {
		return nil, ErrBehind
	}
	if next, err := state.DecodeCursor(parts[1]); passed && err == nil && next.Revision != 0 && !next.Done {
		y.notePin(id, helper)
	}
	return reply, nil
}

func (y *Relay) pinnedHere(id uint64) bool {
	view := y.reader.pins.View(id)
	if view != nil {
		view.Release()
	}
	return view != nil
}

func (y *Relay) holder(id uint64) (_ peer.Address, ok bool) {
	y.mu.Lock()
	defer y.mu.Unlock()
	if s := y.scans[id]; s != nil {
		return s.holder, true
	}
	return peer.Address{}, false
}

// notePin remembers a pin for as long as its holder keeps it.
func (y *Relay) notePin(id uint64, holder peer.Address) {
	y.mu.Lock()
	defer y.mu.Unlock()
	if s := y.scans[id]; s != nil {
		s.holder = holder
		s.idle.Reset(lentIdleTime)
		return
	}
	y.scans[id] = &relayedScan{holder, time.AfterFunc(lentIdleTime, func() { y.endScan(id) })}
}

func (y *Relay) endScan(id uint64) {
	y.mu.Lock()
	defer y.mu.Unlock()
	if s := y.scans[id]; s != nil {
		s.idle.Stop()
		delete(y.scans, id)
		(&scan{reader: y.reader, id: id}).release(s.holder)
	}
}
