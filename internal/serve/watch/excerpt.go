package watch

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
)

// The numbers of two of a KeyValue's fields.
const keyField, modifiedField = 1, 3

var errBadExcerpt = errors.New("the peer's excerpt is malformed")

// An excerpt is whole revisions of a peer's history. They stay encoded as they came, which is how clients get them.
type excerpt struct {
	from, through int64
	more          bool  // the peer has later revisions
	floor         int64 // if it is not zero, the peer has compacted from, and there are no events
	huge          bool  // from is too large for an excerpt, and there are no events
	hasPrevious   bool
	crowdedOut    bool // it is large, and there is no room for streams to keep it

	events []lentEvent
	tail   *tail // if it is set, the one event only stands for it
	// forms has the events end to end, without and with previous values. The first is made on demand.
	forms [2]*chunk

	// Owned by the hub's goroutine, once the excerpt is on the shelf.
	within  schema.SpanSet // that of its fetch
	touched time.Time
	onReach func(used bool) // tells its request of the first use, or that there will be none; nil after that
}

// A lentEvent says where an event's parts lie in the frame. It holds no pointer, for the collector's sake.
type lentEvent struct {
	revision    int64
	deleted     bool
	refers      bool // it has a referral in place of its previous value
	key, keyEnd int32
	// Its fields begin at body. The previous value, if there is one, is all from previous on.
	body, previous int32
	start, end     [2]int32 // of the whole event, in each form
}

// parseExcerpt takes over a frame that [appendExcerpt] made for a Want.
func parseExcerpt(frame []byte, want Want) (*excerpt, error) {
	x := &excerpt{from: want.From, hasPrevious: want.PrevKV}
	eventsEnd := 0
	for fields := (schema.Fields{Rest: frame}); fields.Next() && fields.Number == state.EventsField; {
		end := len(frame) - len(fields.Rest)
		event, ok := parseEvent(fields.Bytes, end)
		if !ok || event.refers && (!want.PrevKV || want.Holds == 0) {
			return nil, errBadExcerpt
		}
		event.start[x.form(true)], event.end[x.form(true)] = int32(eventsEnd), int32(end)
		x.events, eventsEnd = append(x.events, event), end
	}
	var summary pb.WatchResponse
	if proto.Unmarshal(frame[eventsEnd:], &summary) != nil || len(summary.Events) > 0 {
		return nil, errBadExcerpt
	}
	x.through, x.more, x.floor = summary.Header.GetRevision(), summary.Fragment, summary.CompactRevision
	x.huge = summary.Canceled
	x.forms[x.form(true)] = &chunk{bytes: frame[:eventsEnd], size: eventsEnd, pooled: true}
	return x, nil
}

// parseEvent takes an event's fields, and the place in the frame at which they end.
func parseEvent(body []byte, end int) (e lentEvent, ok bool) {
	e.body = int32(end - len(body))
	fields := schema.Fields{Rest: body}
	for e.previous = e.body; fields.Next() && fields.Number != state.EventPreviousField; {
		if fields.Number == state.EventReferralField {
			e.refers = true
			break
		}
		e.previous = int32(end - len(fields.Rest))
		switch fields.Number {
		case state.EventTypeField:
			e.deleted = fields.Uint == uint64(mvccpb.Event_DELETE)
		case state.EventKVField:
			for kv := (schema.Fields{Rest: fields.Bytes}); e.revision == 0 && kv.Next(); {
				switch kv.Number {
				case keyField:
					e.keyEnd = e.previous - int32(len(kv.Rest))
					e.key = e.keyEnd - int32(len(kv.Bytes))
				case modifiedField:
					e.revision = int64(kv.Uint)
				}
			}
		}
	}
	return e, e.revision > 0 && len(fields.Rest) == 0 && !fields.Bad
}

// form returns the place in forms of what a watcher gets.
func (x *excerpt) form(withPrevious bool) int { return formOf(withPrevious && x.hasPrevious) }

// frame returns the events as the peer sent them.
func (x *excerpt) frame() *chunk { return x.forms[x.form(true)] }

// isLarge reports whether the last revision is far larger than an excerpt should be.
func (x *excerpt) isLarge() bool { return x.frame().size > largeExcerpt }

// encoded returns one of the events, and the chunk in which it lies.
func (x *excerpt) encoded(place int, withPrevious bool) (*chunk, []byte) {
	form := x.form(withPrevious)
	if x.forms[form] == nil {
		x.leaveOutPrevious()
	}
	c, e := x.forms[form], &x.events[place]
	return c, c.bytes[e.start[form]:e.end[form]]
}

func (x *excerpt) leaveOutPrevious() {
	frame, size := x.frame(), 0
	for _, e := range x.events {
		size += protowire.SizeTag(state.EventsField) + protowire.SizeBytes(int(e.previous-e.body))
	}
	b := peer.Borrow(size)
	for i := range x.events {
		e := &x.events[i]
		e.start[0] = int32(len(b))
		b = protowire.AppendBytes(protowire.AppendTag(b, state.EventsField, protowire.BytesType), frame.bytes[e.body:e.previous])
		e.end[0] = int32(len(b))
	}
	x.forms[0] = &chunk{bytes: b, size: size, pooled: true}
	x.forms[0].chargeTo(frame.ledger).holders.Add(1)
}

// placeOf returns the place of the first event at or after a revision.
func (x *excerpt) placeOf(revision int64) int {
	place, _ := slices.BinarySearchFunc(x.events, revision, func(e lentEvent, revision int64) int { return cmp.Compare(e.revision, revision) })
	return place
}

// endBefore drops the revisions from one on, and their memory. The excerpt must not be on the shelf yet.
func (x *excerpt) endBefore(revision int64) {
	x.through, x.events = revision-1, x.events[:x.placeOf(revision)]
	frame, size := x.frame(), 0
	if n := len(x.events); n > 0 {
		size = int(x.events[n-1].end[x.form(true)])
	}
	*frame = chunk{bytes: bytes.Clone(frame.bytes[:size]), size: size}
}

// offerExcerpt offers its events from a revision on. It stops between two revisions once
// enough says so, and returns the first revision that it left out.
func (d *delivery) offerExcerpt(x *excerpt, from int64, enough func(revision int64) bool) (end int64) {
	x.use()
	d.inPlace = !x.crowdedOut && (x.isLarge() || d.hub.shelf.hasRoom())
	// These are all the parts of an event that a delivery looks at.
	event := state.Event{Event: &mvccpb.Event{Kv: &mvccpb.KeyValue{}}}
	frame := x.frame().bytes
	for d.lent, d.place = x, x.placeOf(from); d.place < len(x.events) && x.events[d.place].revision <= x.through; d.place++ {
		e := &x.events[d.place]
		if last := event.Kv.ModRevision; last != 0 && e.revision > last && enough(e.revision) {
			return e.revision
		}
		if event.Type, event.Kv.Key, event.Kv.ModRevision = mvccpb.Event_PUT, frame[e.key:e.keyEnd], e.revision; e.deleted {
			event.Type = mvccpb.Event_DELETE
		}
		d.offered += int(e.end[x.form(true)] - e.body)
		d.offer(event)
	}
	return x.through + 1
}
