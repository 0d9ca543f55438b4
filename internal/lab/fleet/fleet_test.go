package fleet_test

import (
	"cmp"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/lab/fleet"
	"github.com/swapline/swapline/internal/lab/record"
)

var (
	data = dataset.Dataset{Groups: 8, KeysPerGroup: 2}
	pace = fleet.Pace{Reads: 100, Serializable: 0.2, Writes: 50, Scans: 5, ScanKeys: 8, Broadcasts: 4, Skew: 0.99}
)

// tamper changes a reply on its way to the fleet, or refuses the request.
type tamper func(reply proto.Message) error

// on tampers with one type of reply.
func on[Reply proto.Message](change func(Reply)) tamper {
	return func(reply proto.Message) error {
		if typed, ok := reply.(Reply); ok {
			change(typed)
		}
		return nil
	}
}

func both(first, second tamper) tamper {
	return func(reply proto.Message) error { return cmp.Or(first(reply), second(reply)) }
}

// replayFirst answers later ranges of that many keys with the first answer.
func replayFirst(keys int, keepRevision bool) tamper {
	first := map[string]*pb.RangeResponse{}
	return on(func(reply *pb.RangeResponse) {
		if len(reply.Kvs) != keys {
			return
		}
		old := first[string(reply.Kvs[0].Key)]
		if old == nil {
			first[string(reply.Kvs[0].Key)] = reply
			return
		}
		if reply.Kvs = old.Kvs; !keepRevision {
			reply.Header = old.Header
		}
	})
}

func TestEachLieIsCaught(t *testing.T) {
	dropped := false
	for name, lie := range map[string]struct {
		tamper tamper
		want   string
	}{
		"an old state, honestly labelled": {replayFirst(1, false), "could not be older than"},
		"an old value at a new revision":  {replayFirst(1, true), "but was written at"},
		"a scan that mixes two states":    {replayFirst(pace.ScanKeys, true), "but was written at"},
		"a scan with a key missing": {on(func(r *pb.RangeResponse) {
			if len(r.Kvs) == pace.ScanKeys {
				r.Kvs = r.Kvs[1:]
			}
		}), "returned 7"},
		"a flipped bit": {on(func(r *pb.RangeResponse) {
			if len(r.Kvs) == 1 {
				r.Kvs[0].Value[60] ^= 1
			}
		}), "nobody wrote"},
		"another key's value": {on(func(r *pb.RangeResponse) {
			if len(r.Kvs) == 1 {
				r.Kvs[0].Value = dataset.Stamp{Key: 999}.Value()
			}
		}), "another key"},
		"a write that took no revision": {on(func(r *pb.PutResponse) { r.Header.Revision = 2 }), "a write was answered"},
		"a repeated event":              {on(func(r *pb.WatchResponse) { r.Events = append(r.Events, r.Events...) }), "after revision"},
		"a skipped event": {on(func(r *pb.WatchResponse) {
			if !dropped && len(r.Events) > 0 && r.Events[0].Kv.Version == 3 && strings.Contains(string(r.Events[0].Kv.Key), "config") {
				r.Events, dropped = r.Events[1:], true
			}
		}), "got version 4 after version 2"},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, fleet.Config{}, lie.tamper, func(r *record.Record) bool {
				return slices.ContainsFunc(r.WrongExamples, func(text string) bool { return strings.Contains(text, lie.want) })
			})
		})
	}
	t.Run("a lost lease", func(t *testing.T) {
		play(t, fleet.Config{}, on(func(r *pb.LeaseKeepAliveResponse) { r.TTL = 0 }), func(r *record.Record) bool { return r.LeasesLost > 0 })
	})
}

func TestHonestStorePassesThroughRefusalsAndReconnects(t *testing.T) {
	for name, stock := range map[string]bool{"lean": false, "clientv3": true} {
		t.Run(name, func(t *testing.T) {
			reads := 0
			refuseSome := func(reply proto.Message) error {
				if r, ok := reply.(*pb.RangeResponse); ok && len(r.Kvs) == 1 {
					if reads++; reads%10 == 0 {
						return status.Error(codes.Unavailable, "not now")
					}
				}
				return nil
			}
			enough := func(r *record.Record) bool { return r.Retries > 10 && len(r.Series[record.Broadcast]) > 2 }
			f := play(t, fleet.Config{Stock: stock}, refuseSome, enough)
			if err := f.Reconnect(t.Context()); err != nil {
				t.Fatal(err)
			}
			r, err := f.Stop(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			all := record.Window{To: time.Hour}
			if r.Wrong > 0 || len(r.LateEvents) > 0 || r.LeasesLost > 0 || r.Sum(all, record.Read, record.Serializable).Failed > 0 {
				t.Errorf("wrong: %q; leases lost: %d; errors: %v", r.WrongExamples, r.LeasesLost, r.Errors)
			}
			if back := r.Sum(all, record.Reconnect).Count; back != data.Groups {
				t.Errorf("%d machines reconnected, want %d", back, data.Groups)
			}
		})
	}
}

// etcd repeats the notice of compaction when over 512 watchers are behind.
func TestCompactedWatchIsRestartedOnce(t *testing.T) {
	repeatNotice := on(func(r *pb.WatchResponse) {
		if r.WatchId == 1 && len(r.Events) > 0 { // each machine's first watch
			r.Events, r.Canceled, r.CompactRevision = nil, true, 1
		}
	})
	f := play(t, fleet.Config{}, repeatNotice, func(r *record.Record) bool {
		return r.Wrong > 0 || r.Sum(record.Window{To: time.Hour}, record.Event).Count > 50
	})
	r, err := f.Stop(t.Context())
	if err != nil || r.Wrong > 0 || len(r.LateEvents) > 0 || r.Rewatches == 0 || r.Rewatches > data.Groups {
		t.Errorf("%v, %+v", err, r)
	}
}

func TestLateEventsAreToldFromSkippedOnes(t *testing.T) {
	const configID, broadcastID, unknownID = 1, 2, 999 // the fleet ignores a reply for the last
	for name, c := range map[string]struct {
		withheld      func(*pb.WatchResponse) bool
		patience      time.Duration
		skipped, late bool
	}{
		"a watcher's events are lost": {withheld: func(r *pb.WatchResponse) bool { return r.WatchId == configID }, skipped: true},
		"broadcasts are lost":         {withheld: func(r *pb.WatchResponse) bool { return r.WatchId == broadcastID }, skipped: true},
		"the store is silent":         {withheld: func(*pb.WatchResponse) bool { return true }, patience: 5 * time.Second, late: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withhold := on(func(r *pb.WatchResponse) {
				if !r.Created && c.withheld(r) {
					r.WatchId = unknownID
				}
			})
			f := play(t, fleet.Config{Patience: c.patience}, withhold, func(r *record.Record) bool {
				writes := r.Sum(record.Window{To: time.Hour}, record.Write)
				return writes.Count-writes.Failed > 100
			})
			r, err := f.Stop(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			skipped := slices.ContainsFunc(r.WrongExamples, func(text string) bool { return strings.Contains(text, "skipped the write") })
			if skipped != c.skipped || r.Wrong > 0 != c.skipped || len(r.LateEvents) > 0 != c.late {
				t.Errorf("wrong: %q; late: %v", r.WrongExamples, r.LateEvents)
			}
		})
	}
}

// play runs a fleet through a tampering proxy until its record shows something.
func play(t *testing.T, config fleet.Config, tamper tamper, shows func(*record.Record) bool) *fleet.Fleet {
	t.Helper()
	return playAt(t, pace, 0, config, tamper, shows)
}

// playAt is play at another pace, and with extra watches.
func playAt(t *testing.T, pace fleet.Pace, watches int, config fleet.Config, tamper tamper, shows func(*record.Record) bool) *fleet.Fleet {
	t.Helper()
	store := clustertest.Start(t, cluster.Options{Size: 1})
	loader, err := client.Target{Endpoints: store.Endpoints()}.Client()
	if err != nil {
		t.Fatal(err)
	}
	defer loader.Close()
	config.Data = cmp.Or(config.Data, data)
	if err := config.Data.Load(t.Context(), loader, 0, 1, func(int) {}); err != nil {
		t.Fatal(err)
	}
	var joined atomic.Bool // a fleet that is lied to any sooner does not start
	config.Target.Endpoints = []string{startProxy(t, store.Node(0).Conn(), func(reply proto.Message) error {
		if !joined.Load() {
			return nil
		}
		return tamper(reply)
	})}
	config.KeepAlives, config.LeaseTTL, config.Broadcast = 20, cmp.Or(config.LeaseTTL, time.Minute), true
	config.Connections, config.Leases = cmp.Or(config.Connections, data.Groups), data.Groups
	f, err := fleet.Join(t.Context(), config, fleet.Placement{Copies: 1, Shards: 2})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Close)
	only := config.Target.Endpoints[0]
	if err := f.AddWatches(t.Context(), only, watches); err != nil {
		t.Fatal(err)
	}
	joined.Store(true)
	if err := f.Start(t.Context(), fleet.Plan{Pace: pace, At: time.Now(), Victim: only}); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		r, err := f.Peek(t.Context())
		if err == nil && shows(r) {
			return f
		}
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("the record never showed it: %v, %+v", err, r)
		}
	}
}

// startProxy relays every method, and passes each reply through tamper.
func startProxy(t *testing.T, store *grpc.ClientConn, tamper tamper, options ...grpc.ServerOption) string {
	var oneAtATime sync.Mutex
	relay := grpc.UnknownServiceHandler(func(_ any, near grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(near)
		newRequest, newReply := messagesOf(method)
		far, err := store.NewStream(near.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
		if err != nil {
			return err
		}
		go func() {
			for request := newRequest(); near.RecvMsg(request) == nil && far.SendMsg(request) == nil; {
				request = newRequest()
			}
			_ = far.CloseSend()
		}()
		for err == nil {
			reply := newReply()
			if err = far.RecvMsg(reply); err == nil {
				oneAtATime.Lock()
				if err = tamper(reply); err == nil {
					err = near.SendMsg(reply)
				}
				oneAtATime.Unlock()
			}
		}
		if _, isStatus := status.FromError(err); !isStatus { // the end of the replies
			return nil
		}
		return err
	})
	server := grpc.NewServer(append(options, relay)...)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return "http://" + listener.Addr().String()
}

func messagesOf(path string) (request, reply func() proto.Message) {
	name := protoreflect.FullName(strings.ReplaceAll(path[1:], "/", "."))
	method, err := protoregistry.GlobalFiles.FindDescriptorByName(name)
	if err != nil { // an admin call
		bytes := func() proto.Message { return new(wrapperspb.BytesValue) }
		return bytes, bytes
	}
	maker := func(message protoreflect.MessageDescriptor) func() proto.Message {
		kind, _ := protoregistry.GlobalTypes.FindMessageByName(message.FullName())
		return func() proto.Message { return kind.New().Interface() }
	}
	return maker(method.(protoreflect.MethodDescriptor).Input()), maker(method.(protoreflect.MethodDescriptor).Output())
}

func TestClosingChecksComeAfterTheLastReconnection(t *testing.T) {
	crowd := pace
	crowd.Relist, crowd.RelistOver = 1, 3*time.Second
	f := playAt(t, crowd, 0, fleet.Config{}, func(proto.Message) error { return nil }, func(r *record.Record) bool { return r.Checked() > 0 })
	if err := f.Surge(t.Context()); err != nil {
		t.Fatal(err)
	}
	r, err := f.Stop(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if back := r.Sum(record.Whole, record.Connect).Count; back != data.Groups || r.Wrong > 0 || len(r.LateEvents) > 0 {
		t.Errorf("%d of %d had reconnected; wrong: %q; late: %v", back, data.Groups, r.WrongExamples, r.LateEvents)
	}
}
