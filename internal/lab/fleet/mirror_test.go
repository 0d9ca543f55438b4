package fleet_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	swapline "github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/lab/fleet"
	"github.com/swapline/swapline/internal/lab/record"
)

func TestAReadOfACopyThatMissesAWriteIsCaught(t *testing.T) {
	t.Parallel()
	cached := fleet.Pace{Reads: 1000, Cached: 0.9, Writes: 50}
	loseFirstKeys := on(func(r *pb.WatchResponse) {
		if len(r.Events) > 0 && strings.HasSuffix(string(r.Events[0].Kv.Key), "0") {
			r.Events = nil
		}
	})
	playAt(t, cached, 0, fleet.Config{Roaming: true, Mirrors: true}, loseFirstKeys, func(r *record.Record) bool {
		return slices.ContainsFunc(r.WrongExamples, func(text string) bool { return strings.HasPrefix(text, "a copy at") })
	})
}

func TestMirrorsAskWhatFollowAndRegisterAsk(t *testing.T) {
	t.Parallel()
	store := clustertest.Start(t, cluster.Options{Size: 1})
	many := dataset.Dataset{Groups: 100, KeysPerGroup: 2} // so that some mirror's refresh is always near
	loader, err := client.Target{Endpoints: store.Endpoints()}.Client()
	if err != nil {
		t.Fatal(err)
	}
	defer loader.Close()
	if err := many.Load(t.Context(), loader, 0, 1, func(int) {}); err != nil {
		t.Fatal(err)
	}
	overhear := func(into *shapes) []string {
		honest := func(proto.Message) error { return nil }
		return []string{startProxy(t, store.Node(0).Conn(), honest, grpc.StreamInterceptor(into.intercept))}
	}

	var ofPackage, ofFleet shapes
	c, err := swapline.New(swapline.Config{Endpoints: overhear(&ofPackage), NoDiscovery: true})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for group := range 2 {
		prefix, _ := many.Span(group, 1)
		if _, err := c.Follow(t.Context(), string(prefix), swapline.FollowOptions{Refresh: time.Second}); err != nil {
			t.Fatal(err)
		}
		if _, err := c.Register(t.Context(), swapline.RegisterOptions{TTL: 3 * time.Second}); err != nil {
			t.Fatal(err)
		}
	}
	config := fleet.Config{
		Target: client.Target{Endpoints: overhear(&ofFleet)}, Data: many, Roaming: true, Mirrors: true,
		Connections: 2, Leases: 4, KeepAlives: 20, LeaseTTL: time.Minute,
	}
	f, err := fleet.Join(t.Context(), config, fleet.Placement{Copies: 1, Shards: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()

	want := []string{
		"a keep-alive, on a stream of 1 lease",
		"a linearizable count of one key",
		"a linearizable list, whole and with its values",
		"a request for progress",
		"watch 1 of a range, from a revision",
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err = cluster.Poll(ctx, func() error {
		if real, lean := ofPackage.sorted(), ofFleet.sorted(); !slices.Equal(real, want) || !slices.Equal(lean, want) {
			_, _ = loader.Put(ctx, "elsewhere", "") // which leaves the mirrors behind
			return fmt.Errorf("the package has asked %q, and the fleet %q", real, lean)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

// shapes are the kinds of reads, watches and keep-alives that a proxy has passed on.
type shapes struct {
	mu   sync.Mutex
	seen map[string]bool
}

func (s *shapes) sorted() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.seen))
}

func (s *shapes) intercept(
	server any, call grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler,
) error {
	return handle(server, overheard{call, s, map[int64]bool{}})
}

type overheard struct {
	grpc.ServerStream
	shapes *shapes
	leases map[int64]bool
}

func (o overheard) RecvMsg(request any) error {
	if err := o.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	o.shapes.mu.Lock()
	defer o.shapes.mu.Unlock()
	if o.shapes.seen == nil {
		o.shapes.seen = map[string]bool{}
	}
	if shape := o.shapeOf(request.(proto.Message)); shape != "" {
		o.shapes.seen[shape] = true
	}
	return nil
}

func (o overheard) shapeOf(request proto.Message) string {
	switch r := request.(type) {
	case *pb.LeaseKeepAliveRequest:
		o.leases[r.ID] = true
		return fmt.Sprintf("a keep-alive, on a stream of %d lease", len(o.leases))
	case *pb.RangeRequest:
		if proto.Equal(r, &pb.RangeRequest{Key: r.Key, CountOnly: true}) {
			return "a linearizable count of one key"
		}
		if len(r.RangeEnd) > 0 && proto.Equal(r, &pb.RangeRequest{Key: r.Key, RangeEnd: r.RangeEnd}) {
			return "a linearizable list, whole and with its values"
		}
		return r.String()
	case *pb.WatchRequest:
		c := r.GetCreateRequest()
		if c == nil {
			return "a request for progress"
		}
		plain := &pb.WatchCreateRequest{Key: c.Key, RangeEnd: c.RangeEnd, StartRevision: c.StartRevision, WatchId: c.WatchId}
		if len(c.RangeEnd) > 0 && c.StartRevision > 0 && proto.Equal(c, plain) {
			return fmt.Sprintf("watch %d of a range, from a revision", c.WatchId)
		}
		return c.String()
	}
	return ""
}
