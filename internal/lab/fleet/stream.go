package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
)

// streamTimeout only keeps a stream that has stopped from holding its place for ever.
const streamTimeout = 10 * time.Minute

// streamedScan is one RangeStream, which is checked piece by piece away from the loop.
type streamedScan struct {
	span
	rate int64

	begun   bool              // a piece has come
	end     *pb.RangeResponse // the last piece's header and count, over keys that have only their revisions left
	problem error
}

// startStreams starts the shard's slow readers, staggered so that the fleet's do not all end together.
func (s *scanner) startStreams() {
	var length time.Duration
	if s.plan.StreamRate > 0 {
		length = min(seconds(float64(s.plan.StreamBytes)/float64(s.plan.StreamRate)), scanTimeout/6)
	}
	for i := range s.portion(s.plan.Streams) {
		s.loop.After(length*time.Duration(i*s.count+s.index)/time.Duration(s.plan.Streams), s.keepStreaming)
	}
}

// keepStreaming is one slow reader. It stays with the victim, and starts no scan while that is away.
// A scan that is refused before its first piece goes to another endpoint.
func (s *scanner) keepStreaming() {
	if s.plan.Streams == 0 {
		return
	}
	if s.avoided == s.plan.Victim {
		s.loop.After(checkInterval, s.keepStreaming)
		return
	}
	groups := s.groupsWith(int(s.plan.StreamBytes) / s.Data.MeanBytes())
	scan := &streamedScan{span: s.groups(rand.IntN(s.Data.Groups-groups+1), groups), rate: s.plan.StreamRate}
	due, newest, endpoints := time.Now(), s.newest, append([]string{s.plan.Victim}, s.scanOrder()...)
	s.inFlight++
	s.workers.Go(func() {
		refusals, err := 0, s.stream(endpoints[0], scan)
		for status.Code(err) == codes.Unavailable && !scan.begun && refusals+1 < len(endpoints) {
			refusals++
			err = s.stream(endpoints[refusals], scan)
		}
		s.loop.Post(func() {
			s.record.Retries += refusals
			s.finish(record.Stream, due, err)
			if s.right(scan.problem) && err == nil && s.right(s.checkFresh("streamed scan", newest, scan.end.Header.GetRevision())) {
				s.right(s.checkOneRevision(scan.first, scan.end))
			}
			s.loop.After(retryPause, s.keepStreaming)
		})
	})
}

func (s *scanner) stream(endpoint string, scan *streamedScan) error {
	ctx, cancel := context.WithTimeout(s.ctx, streamTimeout)
	defer cancel()
	stock, err := s.Target.Only(endpoint).Client()
	if err != nil {
		return err
	}
	defer stock.Close()
	request := &pb.RangeRequest{}
	request.Key, request.RangeEnd = s.bounds(scan.span)
	pieces, err := pb.NewKVClient(stock.ActiveConnection()).RangeStream(ctx, request, client.AnySize)
	if err != nil {
		return err
	}
	var kept []*mvccpb.KeyValue
	for scan.end = new(pb.RangeResponse); ; {
		piece, err := pieces.Recv()
		if errors.Is(err, io.EOF) {
			scan.end.Kvs = kept
			scan.problem = scan.checkEnd()
			return nil
		}
		if err != nil {
			return err
		}
		scan.begun = true
		size := 0
		for _, kv := range piece.GetRangeResponse().GetKvs() {
			if scan.problem = s.checkPair(scan.first+len(kept), kv, math.MaxInt64); scan.problem != nil {
				return nil
			}
			size += len(kv.Value)
			kept = append(kept, &mvccpb.KeyValue{Key: kv.Key, ModRevision: kv.ModRevision})
		}
		if part := piece.GetRangeResponse(); part.GetHeader() != nil {
			scan.end = &pb.RangeResponse{Header: part.Header, Count: part.Count, More: part.More}
		}
		s.dawdle(ctx, size, scan.rate)
	}
}

// dawdle takes as long as that many bytes need at the rate, unless the traffic is over.
func (s *scanner) dawdle(ctx context.Context, size int, rate int64) {
	if rate == 0 {
		return
	}
	until := time.Now().Add(seconds(float64(size) / float64(rate)))
	for time.Now().Before(until) && !s.ending.Load() && ctx.Err() == nil {
		time.Sleep(min(time.Until(until), retryPause))
	}
}

// checkEnd makes sure that the scan was complete, and that no key is newer than its last piece says.
func (scan *streamedScan) checkEnd() error {
	at := scan.end.Header.GetRevision()
	for _, kv := range scan.end.Kvs {
		if kv.ModRevision > at {
			return fmt.Errorf("%s streamed at revision %d is from the later revision %d", kv.Key, at, kv.ModRevision)
		}
	}
	return checkCount(scan.count, scan.count, scan.end)
}
