package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestAStreamedListGoesOnAtItsRevisionAfterAMove(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	for i := range 200 {
		f.put(fmt.Sprintf("p/%03d", i), strings.Repeat("v", 50<<10))
	}
	var w wire
	kv := pb.NewKVClient(f.client(client.Config{Dial: w.dial}).ActiveConnection())
	for i, request := range []*pb.RangeRequest{{}, {Limit: 150}, {Serializable: true, Limit: 1000}} {
		request.Key, request.RangeEnd = []byte("p/"), []byte("p0")
		want, err := kv.Range(f.ctx, request)
		f.check(err)
		stream, err := kv.RangeStream(f.ctx, request)
		f.check(err)
		got := new(pb.RangeResponse)
		for pieces := 0; ; pieces++ {
			piece, err := stream.Recv()
			if errors.Is(err, io.EOF) {
				break
			}
			f.check(err)
			proto.Merge(got, piece.RangeResponse)
			if pieces%8 == 0 {
				f.put("p/199", fmt.Sprint(i, pieces))
				w.cut()
				w.down.Store(false)
			}
		}
		if !proto.Equal(got, want) {
			t.Errorf("%v gave %d keys of %d, more: %v, at %v", request, len(got.Kvs), got.Count, got.More, got.Header)
		}
	}
}

func TestAnOverloadedClusterGetsFewListsAgain(t *testing.T) {
	perform(t, []string{"a:1"}, func(p *play) {
		var heard atomic.Int32
		p.parts[pb.KV_RangeStream_FullMethodName] = func(*actor, grpc.ServerStream) error {
			heard.Add(1)
			return rpctypes.ErrGRPCRequestTooManyRequests
		}
		kv := pb.NewKVClient(p.newConn())
		for range 300 {
			ctx, cancel := context.WithTimeout(p.Context(), 5*time.Second)
			stream, err := kv.RangeStream(ctx, new(pb.RangeRequest))
			p.check(err)
			_, _ = stream.Recv() // it is refused
			cancel()
		}
		if heard.Load() > 300+30+110 {
			p.Errorf("300 lists became %d", heard.Load())
		}
	})
}
