package api_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// A stream that stays open keeps one of its connection's places, and the client waits for ever once those are gone.
func TestAStreamThatCanSendNothingMoreIsEnded(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	node := h.Node(0)
	client := h.client(node)
	h.compactAll(client)

	cancel := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{}}}
	compacted := watchRequest("k")
	compacted.GetCreateRequest().StartRevision = 1
	refused := watchRequest("k")
	refused.GetCreateRequest().RangeEnd = []byte("a")
	for name, c := range map[string]struct {
		requests []*pb.WatchRequest
		replies  int
	}{
		"no request":             {nil, 0},
		"closed as jetcd closes": {[]*pb.WatchRequest{watchRequest("k"), cancel}, 2},
		"compacted":              {[]*pb.WatchRequest{compacted}, 2},
		"refused":                {[]*pb.WatchRequest{refused}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := h.soon(t)
			stream := must(pb.NewWatchClient(node.Conn()).Watch(h.ctx))
			for _, request := range c.requests {
				h.expect("send", stream.Send(request), nil)
			}
			h.expect("close", stream.CloseSend(), nil)
			for range c.replies {
				h.expect("a reply", second(stream.Recv()), nil)
			}
			h.expect("the end", second(stream.Recv()), io.EOF)
		})
	}

	t.Run("keep-alive", func(t *testing.T) {
		h := h.soon(t)
		request := &pb.LeaseKeepAliveRequest{ID: int64(must(client.Grant(h.ctx, 60)).ID)}
		stream := must(pb.NewLeaseClient(node.Conn()).LeaseKeepAlive(h.ctx))
		h.expect("renew", errors.Join(stream.Send(request), stream.CloseSend(), second(stream.Recv())), nil)
		h.expect("the end", second(stream.Recv()), io.EOF)
	})

	t.Run("gateway", func(t *testing.T) {
		h := h.soon(t)
		request := fmt.Sprintf(`{"create_request":{"key":%q,"start_revision":1}}`, b64("k"))
		body := h.caller(node.ClientURL, nil, false).open("/v3/watch", strings.NewReader(request))
		defer body.Close()
		replies, err := io.ReadAll(body)
		if err != nil || !strings.Contains(string(replies), "compact_revision") {
			t.Errorf("got %s, %v", replies, err)
		}
	})
}

func TestAHalfClosedWatchStreamServesItsOtherWatchers(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	cancelFirst := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{}}}
	stream := must(pb.NewWatchClient(h.Node(0).Conn()).Watch(h.ctx))
	for _, request := range []*pb.WatchRequest{watchRequest("a"), watchRequest("b"), cancelFirst} {
		h.expect("ask", errors.Join(stream.Send(request), second(stream.Recv())), nil)
	}
	h.expect("close", stream.CloseSend(), nil)
	client := h.client(h.Node(0))
	for range 3 {
		must(client.Put(h.ctx, "b", "v"))
		if got := must(stream.Recv()); len(got.Events) != 1 {
			t.Fatalf("got %v", got)
		}
	}
}

// soon returns the harness for a subtest in which nothing should take long.
func (h harness) soon(t *testing.T) harness {
	ctx, cancel := context.WithTimeout(h.ctx, 10*time.Second)
	t.Cleanup(cancel)
	return harness{h.Cluster, t, ctx}
}
