package watch

// Previous values are half of a backlog's bytes, and most of a lender's reads. The borrower's own file has most of
// them, and its processors have little to do. So the lender sends referrals, and the borrower fills the values in.

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// errUnresolved has a request made again. That and the next ones ask for whole events.
var errUnresolved = errors.New("this replica does not have a previous value at hand")

// A resolution is an excerpt whose previous values are being filled in.
type resolution struct {
	done    chan struct{}
	excerpt *excerpt
	err     error
}

func (r *resolution) isDone() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// resolutions fill in consecutive excerpts side by side, from the view whose revision the lender was told.
type resolutions struct {
	view    *backend.View
	pending []*resolution
}

// begin takes over an excerpt.
func (rs *resolutions) begin(x *excerpt) {
	r := &resolution{done: make(chan struct{}), excerpt: x}
	rs.pending = append(rs.pending, r)
	if !slices.ContainsFunc(x.events, func(e lentEvent) bool { return e.refers }) {
		close(r.done)
		return
	}
	go func() {
		defer close(r.done)
		if err := x.resolve(rs.view); err != nil {
			r.err = fmt.Errorf("%w: %w", errUnresolved, err)
		}
	}()
}

// handOver gives take the oldest excerpts that are ready, and waits for them until at most so many are pending.
// It returns errStopped if take wants no more, though the peer has some.
func (rs *resolutions) handOver(mostPending int, take func(*excerpt) bool) error {
	for len(rs.pending) > mostPending || len(rs.pending) > 0 && rs.pending[0].isDone() {
		r := rs.pending[0]
		<-r.done
		rs.pending = slices.Delete(rs.pending, 0, 1)
		if r.err != nil {
			return r.err
		}
		if more := r.excerpt.more; !take(r.excerpt) && more {
			return errStopped
		}
	}
	return nil
}

// wait returns once none uses the view.
func (rs *resolutions) wait() {
	for _, r := range rs.pending {
		<-r.done
	}
}

// resolve gives the excerpt a frame with previous values in place of its referrals.
// It reads only what is in memory, since a slow disk may be why this replica is behind.
func (x *excerpt) resolve(view *backend.View) error {
	sent, file := x.frame().bytes, view.Resident()
	whole := peer.Borrow(excerptBytes)
	var resolver state.Resolver
	for some := range slices.Chunk(x.events, backend.MostExpected) {
		var referrals [backend.MostExpected][]byte
		for i, e := range some {
			referrals[i] = e.referralIn(sent)
		}
		state.ExpectReferred(view, referrals[:])
		for i := range some {
			e := &some[i]
			previous := sent[e.previous:e.end[1]]
			if e.refers {
				var err error
				if previous, err = resolver.Resolve(file, sent[e.key:e.keyEnd], referrals[i]); err != nil {
					return err
				}
			}
			whole = e.moveTo(whole, sent, previous)
			if len(whole) > len(sent)+excerptBytes {
				return errors.New("the values were far larger before")
			}
		}
	}
	peer.Return(sent)
	*x.frame() = chunk{bytes: whole, size: len(whole), pooled: true}
	return nil
}

// referralIn returns nil if the event has none.
func (e *lentEvent) referralIn(frame []byte) []byte {
	field := schema.Fields{Rest: frame[e.previous:e.end[1]]}
	if !e.refers || !field.Next() {
		return nil
	}
	return field.Bytes
}

// moveTo appends the event to another frame, with that field for its previous value, and notes its new place.
func (e *lentEvent) moveTo(frame, old, previous []byte) []byte {
	fields := old[e.body:e.previous]
	e.start[1] = int32(len(frame))
	frame = protowire.AppendTag(frame, state.EventsField, protowire.BytesType)
	frame = protowire.AppendVarint(frame, uint64(len(fields)+len(previous)))
	shift := int32(len(frame)) - e.body
	frame = append(append(frame, fields...), previous...)
	e.body, e.previous = e.body+shift, e.previous+shift
	e.key, e.keyEnd = e.key+shift, e.keyEnd+shift
	e.end[1], e.refers = int32(len(frame)), false
	return frame
}
