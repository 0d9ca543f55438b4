package client

// This file gives each write its ID. Package clientwire explains them.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/clientwire/rules"
)

var errTakesNoID = status.Error(codes.Unavailable, "swapline: the replica takes no write with an ID")

// copies counts the sends of one call that may take effect. They all have the same ID, or there is only one.
type copies struct {
	slot rules.Slot

	mu     sync.Mutex
	count  int
	anchor clientwire.Anchor // zero if there is no ID
}

func (c *copies) state() (doubt, hasID bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.count > 0, c.anchor != clientwire.Anchor{}
}

func (c *copies) inDoubt() bool {
	doubt, _ := c.state()
	return doubt
}

// ruleOut notes that one copy has had no effect.
func (c *copies) ruleOut() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count--
}

func (c *copies) addPlain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count++
}

// add returns the next copy of a write, for a replica that has given this anchor.
// One that has given none would ignore an ID.
func (c *copies) add(request proto.Message, anchor clientwire.Anchor) (_ proto.Message, hasID bool, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var none clientwire.Anchor
	if c.count == 0 {
		c.anchor = anchor
	} else if c.anchor == none || anchor == none {
		return nil, false, errTakesNoID
	}
	if anchor == none {
		c.count++
		return request, false, nil
	}
	const room = clientwire.IDBytes + 8
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, proto.Size(request)+room), request)
	if err != nil {
		return nil, false, status.Error(codes.InvalidArgument, err.Error())
	}
	id := clientwire.ID{Anchor: c.anchor, Slot: c.slot.Name, Number: c.slot.Number, Repeat: c.count > 0}
	c.count++
	carrier := new(emptypb.Empty) // which is marshalled as its unknown fields
	carrier.ProtoReflect().SetUnknown(clientwire.Attach(encoded, id))
	return carrier, true, nil
}

// An anchorCache has the last anchor that one link's replica gave.
type anchorCache struct {
	turn chan struct{}
	last atomic.Pointer[datedAnchor]
}

type datedAnchor struct {
	clientwire.Anchor
	until time.Time
}

func (a *anchorCache) forget() { a.last.Store(nil) }

func (a *anchorCache) fresh() (_ clientwire.Anchor, ok bool) {
	last := a.last.Load()
	if last == nil || time.Now().After(last.until) {
		return clientwire.Anchor{}, false
	}
	return last.Anchor, true
}

// get asks with the credentials of whichever write needs it first.
func (a *anchorCache) get(ctx context.Context, l *link, options []grpc.CallOption) (clientwire.Anchor, error) {
	if anchor, ok := a.fresh(); ok {
		return anchor, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.left, cancel)()
	select {
	case a.turn <- struct{}{}:
		defer func() { <-a.turn }()
	case <-ctx.Done():
		return clientwire.Anchor{}, status.FromContextError(ctx.Err()).Err()
	}
	if anchor, ok := a.fresh(); ok {
		return anchor, nil
	}
	var greeting clientwire.Greeting
	if l.pool.wantsIntroduction.Load() {
		greeting = clientwire.Greeting{Discover: true, Zone: l.pool.config.Zone}
	}
	welcome, err := greet(ctx, l.conn, greeting, credentialsIn(options)...)
	if err != nil {
		return clientwire.Anchor{}, err
	}
	if len(welcome.Replicas) > 0 && l.pool.wantsIntroduction.Swap(false) {
		l.pool.learn(welcome.Replicas)
		go l.pool.improve()
	}
	life := rules.AnchorLife
	if welcome.Anchor == (clientwire.Anchor{}) {
		life = rules.NoAnchorLife
	}
	a.last.Store(&datedAnchor{welcome.Anchor, time.Now().Add(life)})
	return welcome.Anchor, nil
}
