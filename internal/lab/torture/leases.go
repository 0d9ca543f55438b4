package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/history"
)

const (
	shortestTTL, longestTTL = 2, 4 // seconds
	// leaseTimeout lets a holder try several replicas within one TTL.
	leaseTimeout = 600 * time.Millisecond
)

// holder is one lease and the client that owns it. Each request goes to a random replica.
type holder struct {
	*Workload
	random *rand.Rand
	among  []*replica
	id     int64
	ttl    int64
	key    history.Span
}

// holdLeases takes one lease after another. Each has a key of its own, and a
// second key that it takes over from the lease before.
func (w *Workload) holdLeases(number int, among []*replica, random *rand.Rand) {
	for sleep(w.clients.ctx, 50*time.Millisecond) {
		h := &holder{Workload: w, random: random, id: w.firstID + w.serial.Add(1), ttl: shortestTTL + random.Int64N(longestTTL-shortestTTL+1)}
		h.among = among
		h.key = history.Span{Key: fmt.Sprintf("%slease/%d/%d", w.prefix, number, h.id-w.firstID)}
		if h.ask(h.anywhere(), history.Grant).Outcome != history.OK {
			continue
		}
		h.attach(h.key, history.Span{Key: fmt.Sprintf("%slease/%d/current", w.prefix, number)})
		h.keepAlive()
		h.end()
	}
}

// raceExpiries grants many leases at one moment, and renews each once, at moments
// spread over the second in which they expire. So some renewal meets its expiry in the log.
// Every other lease is renewed at its start too, so that its end begins with a stamp, which a renewal may meet as well.
func (w *Workload) raceExpiries(random *rand.Rand) {
	racers := min(w.load.Rate/8, 200)
	for sleep(w.clients.ctx, 3*time.Second) {
		for i := range racers {
			h := &holder{Workload: w, id: w.firstID + w.serial.Add(1), ttl: shortestTTL}
			r := pick(random, w.replicas)
			w.clients.Go(func() {
				if h.ask(r, history.Grant).Outcome != history.OK {
					return
				}
				if i%2 == 1 {
					h.ask(r, history.Renew)
				}
				if sleep(w.clients.ctx, shortestTTL*time.Second+time.Second*time.Duration(i)/time.Duration(racers)) {
					h.ask(r, history.Renew)
					h.ask(r, history.Inspect)
				}
			})
		}
	}
}

func (h *holder) anywhere() *replica { return pick(h.random, h.among) }

func (h *holder) attach(keys ...history.Span) {
	req := new(request)
	for _, key := range keys {
		op := h.put(req, key, h.random)
		op.Lease = h.id
		req.Then = append(req.Then, op)
	}
	h.do(h.anywhere(), req)
}

func (h *holder) keepAlive() {
	for range h.random.IntN(20) {
		if !sleep(h.clients.ctx, between(h.random, 0, 600*time.Millisecond)) {
			return
		}
		if r := h.ask(h.anywhere(), history.Renew); r.Outcome == history.OK && r.Lease.TTL == 0 {
			return
		}
	}
}

// end abandons the lease, or races a renewal against its revocation or expiry.
func (h *holder) end() {
	switch h.random.IntN(4) {
	case 0:
		return
	case 1:
		ttl := time.Duration(h.ttl) * time.Second
		sleep(h.clients.ctx, between(h.random, ttl-300*time.Millisecond, ttl+time.Second))
	default:
		racer := h.anywhere()
		h.clients.Go(func() { h.ask(racer, history.Renew) })
		h.ask(h.anywhere(), history.Revoke)
	}
	h.ask(h.anywhere(), history.Renew)
	h.ask(h.anywhere(), history.Inspect)
	h.do(h.anywhere(), &request{Txn: history.Txn{Then: []history.Op{get(h.key)}}})
	h.attach(h.key)
}

func (h *holder) ask(r *replica, verb history.LeaseVerb) *history.Record {
	lease := &history.Lease{Verb: verb, ID: h.id}
	return h.record(r, &history.Record{Lease: lease}, leaseTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
		switch verb {
		case history.Grant:
			reply, err := r.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: h.id, TTL: h.ttl})
			lease.TTL = reply.GetTTL()
			return reply.GetHeader(), err
		case history.Renew:
			reply, err := Renew(ctx, r, h.id)
			lease.TTL = reply.GetTTL()
			return reply.GetHeader(), err
		case history.Inspect:
			reply, err := r.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: h.id})
			lease.TTL = reply.GetGrantedTTL()
			return reply.GetHeader(), err
		default:
			reply, err := r.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: h.id})
			return reply.GetHeader(), err
		}
	})
}

// Renew sends one keep-alive on a stream of its own, which ends with the context.
func Renew(ctx context.Context, client pb.LeaseClient, id int64) (*pb.LeaseKeepAliveResponse, error) {
	stream, err := client.LeaseKeepAlive(ctx)
	if err != nil {
		return nil, err
	}
	_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) // Recv reports why it failed
	return stream.Recv()
}
