package fleet

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
)

// scanTimeout is long, because a scan may take as long as its size needs.
const scanTimeout = time.Minute

// sendScan reads the keys of many machines in one linearizable request. The
// reply runs to many megabytes, so it is fetched and checked away from the loop.
func (s *shard) sendScan(due time.Time) {
	machines := min(max(s.plan.ScanKeys/s.Data.KeysPerMachine, 1), s.Data.Machines)
	first, newest := s.random.IntN(s.Data.Machines-machines+1), s.newest
	endpoints := []string{s.otherEndpoint("")}
	endpoints = append(endpoints, s.otherEndpoint(endpoints[0]))
	s.inFlight++
	s.workers.Go(func() {
		reply, err := s.scan(endpoints[0], first, machines)
		if status.Code(err) == codes.Unavailable {
			reply, err = s.scan(endpoints[1], first, machines)
		}
		ended := time.Now()
		var problem error
		if err == nil {
			problem = checkSpan(s.Data, first, machines, reply)
		}
		s.loop.Post(func() {
			s.inFlight--
			s.record.Observe(record.Scan, due, ended, err)
			if err == nil && s.right(problem) && s.right(s.checkFresh("scan", newest, reply.Header.GetRevision())) {
				s.right(s.checkOneRevision(first*s.Data.KeysPerMachine, reply))
			}
		})
	})
}

// scan makes a stock connection for the occasion, as a reporting job would.
func (s *shard) scan(endpoint string, first, machines int) (*pb.RangeResponse, error) {
	ctx, cancel := context.WithTimeout(s.ctx, scanTimeout)
	defer cancel()
	stock, err := s.Target.Only(endpoint).Client()
	if err != nil {
		return nil, err
	}
	defer stock.Close()
	request := &pb.RangeRequest{}
	request.Key, request.RangeEnd = s.Data.Span(first, machines)
	return pb.NewKVClient(stock.ActiveConnection()).Range(ctx, request, client.AnySize)
}

// checkOneRevision makes sure that none of this shard's keys in a scan is
// older than the scan's revision. checkSpan has seen that none is newer.
func (s *shard) checkOneRevision(firstID int, reply *pb.RangeResponse) error {
	for i, kv := range reply.Kvs {
		if id := firstID + i; s.machine(id/s.Data.KeysPerMachine) != nil {
			if err := s.key(id).checkRead(write{}, kv, reply.Header.GetRevision()); err != nil {
				return err
			}
		}
	}
	return nil
}
