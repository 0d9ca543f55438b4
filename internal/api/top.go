package api

import (
	"context"
	"crypto/rand"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/watch"
	"github.com/swapline/swapline/internal/wait"
)

// maxSamples is how many may be taken at once.
const maxSamples = 4

var errTooManySamples = status.Errorf(codes.ResourceExhausted, "swapline: %d others are running top on this replica", maxSamples)

func (s adminService) listEndpoints(ctx context.Context, _ admin.None) (urls []string, _ error) {
	cards, err := s.replica.Census().All(ctx)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	for _, card := range cards {
		urls = append(urls, card.ClientURLs[:min(len(card.ClientURLs), 1)]...)
	}
	return urls, nil
}

// A sampler serves [admin.Top]. The transport has a tap only while a sample is being taken.
type sampler struct {
	*server
	front *rpc.Server
	id    string

	mu      sync.Mutex
	samples []*sample // replaced, never changed
}

func newSampler(s *server, front *rpc.Server) *sampler {
	return &sampler{server: s, front: front, id: rand.Text()}
}

func (s *sampler) top(ctx context.Context, request admin.TopRequest) (reply admin.TopReply, _ error) {
	if err := request.Validate(); err != nil {
		return reply, status.Error(codes.InvalidArgument, "swapline: "+err.Error())
	}
	taken := &sample{observer: s.observer, depth: request.Depth}
	if !s.begin(taken) {
		return reply, errTooManySamples
	}
	err := s.streams.serve(ctx, func() error { wait.Sleep(ctx, request.For); return ctx.Err() })
	s.end(taken)
	if err != nil {
		return reply, err
	}
	if err := s.replica.Watches().Census(ctx, taken.countWatches); err != nil {
		return reply, refusal.AsStatus(err)
	}
	if err := authorizeAgain(ctx); err != nil { // the caller may have lost the role meanwhile
		return reply, err
	}
	for m := range reply.Total {
		reply.Total[m] = taken.total[m].Load()
	}
	reply.Replica, reply.Users = s.id, taken.users.Rows(activity.Requests)
	reply.Addresses, reply.Prefixes = taken.addresses.Rows(activity.Requests), taken.prefixes.Rows(activity.Requests)
	return reply, nil
}

func (s *sampler) begin(added *sample) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.samples) == maxSamples {
		return false
	}
	s.tapFor(append(slices.Clone(s.samples), added))
	return true
}

func (s *sampler) end(ended *sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tapFor(slices.DeleteFunc(slices.Clone(s.samples), func(other *sample) bool { return other == ended }))
}

// tapFor needs mu.
func (s *sampler) tapFor(samples []*sample) {
	if s.samples = samples; len(samples) == 0 {
		s.front.SetTap(nil)
		return
	}
	s.front.SetTap(func(call rpc.Call, requests, bytes int) {
		for _, taken := range samples {
			taken.countTraffic(call, activity.Usage{activity.Requests: int64(requests), activity.Bytes: int64(bytes)})
		}
	})
}

// A sample is the count for one call of Top.
type sample struct {
	observer                   observer
	depth                      int
	total                      [len(activity.Usage{})]atomic.Int64
	users, addresses, prefixes activity.Tally
}

func (s *sample) countTraffic(call rpc.Call, usage activity.Usage) {
	key, end := activity.Subject(call.Method, call.Head)
	if len(end) > 0 {
		usage[activity.RangeTime] = call.Took.Microseconds()
	}
	if usage == (activity.Usage{}) {
		return
	}
	s.countCaller(call.Stream, call.Client, usage)
	if len(key) > 0 {
		s.prefixes.Add(activity.Prefix(key, s.depth), usage)
	}
}

func (s *sample) countWatches(sink watch.Sink, keys [][]byte) {
	var call *rpc.Stream
	switch sink := sink.(type) {
	case watchSink:
		call = sink.call
	case innerSink:
		call = sink.call
	}
	if call == nil || len(keys) == 0 {
		return
	}
	s.countCaller(call, call.Client(), activity.Usage{activity.Watches: int64(len(keys))})
	for _, key := range keys {
		s.prefixes.Add(activity.Prefix(key, s.depth), activity.Usage{activity.Watches: 1})
	}
}

func (s *sample) countCaller(call *rpc.Stream, client net.Addr, usage activity.Usage) {
	for m, amount := range usage {
		if amount != 0 {
			s.total[m].Add(amount)
		}
	}
	s.users.Add([]byte(s.observer.provenUser(call)), usage)
	var room [64]byte
	s.addresses.Add(appendHost(room[:0], client), usage)
}

// appendHost leaves out the port, since a client may have any number of connections.
func appendHost(b []byte, client net.Addr) []byte {
	if tcp, ok := client.(*net.TCPAddr); ok {
		return tcp.AddrPort().Addr().Unmap().AppendTo(b)
	}
	address := addressOf(client)
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	return append(b, address...)
}
