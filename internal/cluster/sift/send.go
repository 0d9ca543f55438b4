package sift

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// deltaCopies of a leap's delta are held while it is sent.
const deltaCopies = 2

// filePoll is how often a feed that needs a new file looks for its turn.
const filePoll = 20 * time.Millisecond

// A Feed describes one partial replica, and the way to it.
type Feed struct {
	Replica  uint64
	Prefixes state.Prefixes
	// Have is where its file is, which this replica must have applied. With the zero milestone it gets a new file.
	Have       state.Milestone
	Unfinished Unfinished
	// Write sends frames, each of which is the byte Tag and a delta. Two goroutines may call it at once.
	Tag   byte
	Write func(frames ...[]byte) error
}

// Send feeds a replica until ctx ends or the feed fails.
func (s *Sifter) Send(ctx context.Context, feed Feed) error {
	sub := s.subscribe(feed.Replica, state.NewPrefixes(feed.Prefixes...))
	defer sub.close()
	out := &sender{Feed: feed, sifter: s, sub: sub, held: sub.prefixes.Spans()}
	defer out.hashes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-sub.wake:
		}
		parcels, err := sub.take()
		for i := 0; err == nil && i < len(parcels); i++ {
			err = out.send(ctx, &parcels[i])
		}
		if release(parcels); err == nil {
			err = out.flush()
		}
		if err != nil {
			if ctx.Err() == nil {
				s.Logger.Info("stopped feeding a partial replica", "replica", fmt.Sprintf("%x", feed.Replica), "reason", err)
			}
			return err
		}
	}
}

// A sender turns one subscription's parcels into frames. It keeps Have up to date.
type sender struct {
	Feed
	sifter *Sifter
	sub    *Subscription
	held   schema.SpanSet
	frames [][]byte
	// filed is the index of the last new file. It may be ahead of the queue, whose parcels up to there are not sent.
	filed uint64
	// hashing is set while a hash is owed, so that a slow one does not have views pile up.
	hashing atomic.Bool
	hashes  sync.WaitGroup
}

func (o *sender) send(ctx context.Context, p *parcel) error {
	if o.filed != 0 && p.Index <= o.filed {
		return nil
	}
	if p.Kind == state.DeltaLeap {
		err := o.leap(ctx, p.view)
		if errors.Is(err, state.ErrNeedsFile) {
			p.view.Release()
			p.view = nil
			return o.sendNewFile(ctx)
		}
		if err != nil || !p.Audited {
			return err
		}
	}
	p.Audited = p.Audited && !o.hashing.Swap(true)
	frame := p.Append([]byte{o.Tag})
	for _, entry := range p.common {
		frame = entry.AppendToDelta(frame)
	}
	for _, event := range p.events {
		frame = event.AppendToDelta(frame)
	}
	if o.frames, o.Have = append(o.frames, frame), p.Milestone; !p.Audited {
		return nil
	}
	err := o.flush()
	p.view.Retain()
	o.hashes.Go(func() { o.sendHash(ctx, *p) })
	return err
}

func (o *sender) flush() error {
	frames := o.frames
	if o.frames = nil; len(frames) == 0 {
		return nil
	}
	for _, frame := range frames {
		o.sifter.sentBytes.Add(float64(len(frame)))
	}
	return o.Write(frames...)
}

// leap brings the replica to a view, or gives [state.ErrNeedsFile].
func (o *sender) leap(ctx context.Context, view *backend.View) error {
	if err := o.sifter.store.Applier.Await(ctx, view.Mark().Index); err != nil { // by then it has been sifted
		return err
	}
	if begun := o.sifter.lent(o.Replica, o.Unfinished); begun != nil {
		o.sifter.files.Add(1) // it has had its turn
		err := o.sendFile(ctx, begun, o.Unfinished.Pieces)
		o.sifter.files.Add(-1)
		if begun.Release(); err != nil {
			return err
		}
	}
	if o.Unfinished = (Unfinished{}); !o.sifter.Reaches(o.Have) {
		return state.ErrNeedsFile
	}
	claim := o.sifter.Memory.Claim()
	defer claim.Release()
	extract := state.Extract{View: view, Held: o.held, Memory: o.sifter.Lists, Send: o.sendWithCommon, MayEndAt: o.sifter.knowsCommonAt}
	var wanted int64
	extract.MayHold = func(bytes int) bool {
		wanted = deltaCopies * int64(bytes)
		return claim.TryGrow(wanted)
	}
	for {
		if err := extract.Since(ctx, o.Have); !errors.Is(err, memory.ErrShort) {
			return err
		}
		if err := claim.Await(ctx, min(4*wanted, deltaCopies*state.MostDeltaBytes)); err != nil { // so that it seldom starts again
			return err
		}
	}
}

// sendNewFile waits its turn, since one huge revision makes all feeds need a file at once.
func (o *sender) sendNewFile(ctx context.Context) error {
	for !o.sifter.beginFile() {
		if !wait.Sleep(ctx, filePoll) {
			return ctx.Err()
		}
	}
	defer o.sifter.files.Add(-1)
	view, err := o.sifter.store.Backend.PinForTransfer(ctx)
	if err != nil {
		return err
	}
	defer view.Release()
	o.filed = view.Mark().Index
	if err := o.sifter.store.Applier.Await(ctx, o.filed); err != nil {
		return err
	}
	return o.sendFile(ctx, view, 0)
}

// sendFile sends the pieces from one on.
func (o *sender) sendFile(ctx context.Context, view *backend.View, from uint64) error {
	defer o.sifter.lend(o.Replica, view)()
	var piece uint64
	var size int64
	return state.Extract{View: view, Held: o.held, Memory: o.sifter.Lists, Send: func(head state.DeltaHead, body []byte) error {
		view.NoteProgress()
		head.Piece, piece, size = piece, piece+1, size+int64(len(body))
		if o.sub.slack.Store(min(2*size, memory.Budget(mostSlack))); head.Piece < from {
			return ctx.Err()
		}
		return o.sendWhole(head, body)
	}}.File(ctx)
}

func (s *Sifter) knowsCommonAt(index uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.recent.straddles(index)
}

func (o *sender) sendWithCommon(head state.DeltaHead, body []byte) error {
	o.sifter.mu.Lock()
	recent := &o.sifter.recent
	reaches, batches := recent.reaches(o.Have.Index), slices.Clone(recent.between(o.Have.Index, head.Index))
	if o.sifter.mu.Unlock(); !reaches {
		return state.ErrNeedsFile
	}
	head.Floor = o.Have.Floor
	for _, batch := range batches {
		head.Floor = batch.floor
		for _, entry := range batch.common {
			body = entry.AppendToDelta(body)
		}
	}
	return o.sendWhole(head, body)
}

func (o *sender) sendWhole(head state.DeltaHead, body []byte) error {
	o.frames, o.Have = append(o.frames, append(head.Append([]byte{o.Tag}), body...)), head.Milestone
	return o.flush()
}

// sendHash releases the parcel's view. If it fails, the replica goes without that audit.
func (o *sender) sendHash(ctx context.Context, p parcel) {
	defer o.hashing.Store(false)
	defer o.sifter.store.Backend.BeginInspection()()
	defer p.view.Release()
	select {
	case o.sifter.hashing <- struct{}{}:
	case <-ctx.Done():
		return
	}
	hash, err := state.HashWithin(ctx, p.view, o.held)
	if <-o.sifter.hashing; err == nil {
		head := state.DeltaHead{Milestone: p.Milestone, Kind: state.DeltaHash, Hash: hash}
		_ = o.Write(head.Append([]byte{o.Tag}))
	}
}
