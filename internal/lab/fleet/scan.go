package fleet

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
)

// scanTimeout is long, because a scan may take as long as its size needs.
const scanTimeout = time.Minute

// scanner makes a shard's large scans, each on a goroutine and a connection of its own.
type scanner struct {
	*shard
	scans int // so far
}

// sendScan reads the keys of many groups in one linearizable request. The
// reply runs to many megabytes, so it is fetched and checked away from the loop.
func (s *scanner) sendScan(due time.Time) {
	groups := s.groupsWith(s.plan.ScanKeys)
	keys, newest := s.groups(s.random.IntN(s.Data.Groups-groups+1), groups), s.newest
	endpoints := s.scanOrder()
	s.inFlight++
	s.workers.Go(func() {
		reply, err := s.scan(endpoints[0], keys)
		for i := 1; i < len(endpoints) && status.Code(err) == codes.Unavailable; i++ {
			reply, err = s.scan(endpoints[i], keys)
		}
		ended := time.Now()
		var problem error
		if err == nil {
			problem = s.checkSpan(keys, reply)
		}
		s.loop.Post(func() {
			s.inFlight--
			s.record.Observe(record.Scan, due, ended, err)
			if err == nil && s.right(problem) && s.right(s.checkFresh("scan", newest, reply.Header.GetRevision())) {
				s.right(s.checkOneRevision(keys.first, reply))
			}
		})
	})
}

// scanOrder lists the endpoints to try. Scans take them in turn, and leave out
// the avoided one if there is another.
func (s *scanner) scanOrder() []string {
	all := s.Target.Endpoints
	turn := (s.index + s.scans*s.count) % len(all)
	s.scans++
	return slices.DeleteFunc(slices.Concat(all[turn:], all[:turn]), func(endpoint string) bool {
		return endpoint == s.avoided && len(all) > 1
	})
}

// scan makes a stock connection for the occasion, as a reporting job would.
func (s *scanner) scan(endpoint string, keys span) (*pb.RangeResponse, error) {
	ctx, cancel := context.WithTimeout(s.ctx, scanTimeout)
	defer cancel()
	stock, err := s.Target.Only(endpoint).Client()
	if err != nil {
		return nil, err
	}
	defer stock.Close()
	request := &pb.RangeRequest{}
	request.Key, request.RangeEnd = s.bounds(keys)
	return pb.NewKVClient(stock.ActiveConnection()).Range(ctx, request, client.AnySize)
}
