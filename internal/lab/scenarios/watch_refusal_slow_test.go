//go:build faults || external

package scenarios

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// megabyteLink reads about a megabyte a second.
type megabyteLink struct{ net.Conn }

func (l megabyteLink) Read(b []byte) (int, error) {
	n, err := l.Conn.Read(b)
	time.Sleep(time.Duration(n) * time.Microsecond)
	return n, err
}

// npm's etcd3 asks for the same watches again until it hears the refusal, so it must get that behind a replay too.
func TestNodeHearsARefusalBehindAReplay(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	s.fill(n, "large/", 100, 10<<10)
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return megabyteLink{conn}, err
	}
	conn, err := grpc.NewClient(strings.TrimPrefix(n.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithUserAgent("grpc-node-js"), grpc.WithContextDialer(dial), grpc.WithStaticConnWindowSize(64<<10))
	s.must(err)
	defer conn.Close()
	stream, err := pb.NewWatchClient(conn).Watch(s.within(patience))
	s.must(err)
	create := func(key, end string) {
		request := &pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte(end), StartRevision: 1}
		s.must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
	}
	create("large/", "large0")
	response, err := stream.Recv()
	s.must(err)
	create("b", "a") // an empty range
	for err == nil && !response.Canceled {
		if response, err = stream.Recv(); err != nil {
			err = fmt.Errorf("the stream ended before the refusal: %w", err)
		}
	}
	s.must(err)
}
