//go:build external

package differential

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 2, "how many seeds to run")
	steps     = flag.Int("steps", 3000, "requests for each seed")
)

// maxDifferences ends a run: by then the stores have probably parted.
const maxDifferences = 8

func TestDataAgainstEtcd(t *testing.T) {
	forEachSeed(t, func(r *run) {
		for range *steps {
			r.dataStep("")
		}
		r.compareWatches()
	})
}

func TestAuthAgainstEtcd(t *testing.T) {
	forEachSeed(t, func(r *run) {
		r.compare("", &pb.AuthenticateRequest{Name: "root", Password: "secret"})
		r.compare("", &pb.AuthEnableRequest{})
		r.compare("", &pb.AuthUserAddRequest{Name: "root", Password: "secret"})
		r.compare("", &pb.AuthEnableRequest{})
		r.compare("", &pb.AuthRoleAddRequest{Name: "root"})
		r.compare("", &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"})
		for range 2 {
			r.compare("", &pb.AuthEnableRequest{})
			r.compare("", &pb.AuthenticateRequest{Name: "root", Password: "secret"})
			for range *steps / 2 {
				r.authStep()
			}
			r.changeAuth("root", &pb.AuthDisableRequest{})
		}
	})
}

func TestOnlyEtcdAnswersAStrangersEmptyTransaction(t *testing.T) {
	forEachSeed(t, func(r *run) {
		r.compare("", &pb.AuthUserAddRequest{Name: "root", Password: "secret"})
		r.compare("", &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"})
		r.compare("", &pb.AuthEnableRequest{})
		if refusal := r.etcd.call(r.Context(), "", &pb.TxnRequest{}, false).Error; refusal != "" {
			r.Errorf("etcd no longer differs: %s", refusal)
		}
		r.compare("", &pb.TxnRequest{})
	})
}

// The random runs finish their watches before each change to auth.
func TestWatchOutlivesAuthAgainstEtcd(t *testing.T) {
	forEachSeed(t, func(r *run) {
		r.compare("", &pb.AuthUserAddRequest{Name: "root", Password: "secret"})
		r.compare("", &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"})
		r.compare("", &pb.AuthEnableRequest{})
		r.compare("", &pb.AuthenticateRequest{Name: "root", Password: "secret"})
		r.openWatch("root", &pb.WatchCreateRequest{Key: []byte("k")})
		r.compare("root", &pb.PutRequest{Key: []byte("k")})
		r.compare("root", &pb.AuthDisableRequest{})
		r.compare("", &pb.PutRequest{Key: []byte("k")})
		if r.compareWatches(); r.tally["events"] != 2 {
			r.Errorf("compared %d events, want 2", r.tally["events"])
		}
	})
}

// A run keeps etcd and Swapline in step. Swapline is reached through a
// follower, so its writes and credentials are forwarded.
type run struct {
	*testing.T
	generator
	etcd, swapline *side
	watches        []watchPair
	differences    int
	authEnabled    bool
	tally          map[string]int // outcomes, to show what the run reached
}

type watchPair struct {
	request        *pb.WatchCreateRequest
	etcd, swapline *watch
}

// forEachSeed gives the flags to both stores.
func forEachSeed(t *testing.T, body func(*run), flags ...string) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			etcd := clustertest.Start(t, cluster.Options{
				Command: []string{"etcd"}, Size: 1, Flags: append([]string{"--bcrypt-cost=4", "--unsafe-no-fsync", "--log-level=error"}, flags...),
			})
			followers, err := clustertest.Start(t, cluster.Options{Size: 3, Flags: flags}).Followers(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			r := &run{
				T: t, generator: generator{Rand: rand.New(rand.NewPCG(seed, 0)), revision: 1}, tally: map[string]int{},
				etcd:     &side{conn: etcd.Node(0).Conn(), tokens: map[string]string{"forger": "abc.1"}},
				swapline: &side{conn: followers[0].Conn(), tokens: map[string]string{"forger": "abc.1"}},
			}
			body(r)
			t.Logf("final revision %d, outcomes %v", r.revision, r.tally)
		})
	}
}

func (r *run) dataStep(user string) {
	if r.oneIn(40) {
		r.openWatch(user, r.watch())
		return
	}
	request := r.dataRequest()
	if _, ok := request.(*pb.CompactionRequest); ok {
		r.compareWatches() // or each would race with the compaction
	}
	r.compare(user, request)
}

func (r *run) authStep() {
	user := pick(&r.generator, "root", "root", "alice", "alice", "bob", "bob", "", "forger")
	if r.forwardOnly = user != "root"; !r.oneIn(4) {
		r.dataStep(user)
		return
	}
	r.changeAuth(pick(&r.generator, user, "root", "root"), r.authRequest())
}

// changeAuth first finishes the watches: etcd leaves one open whatever happens to its permission.
func (r *run) changeAuth(user string, request proto.Message) {
	r.compareWatches()
	r.closeWatches(0)
	r.compare(user, request)
}

func (r *run) compare(user string, request proto.Message) {
	r.Helper()
	streamed := r.oneIn(4)
	want := r.etcd.call(r.Context(), user, forEtcd(request), streamed)
	dropUnwantedValues(request, want.Reply)
	switch want.Reply.(type) {
	case *pb.AuthEnableResponse:
		r.authEnabled = true
	case *pb.AuthDisableResponse:
		r.authEnabled = false
	case *pb.TxnResponse: // etcd answers a stranger's if it names no key. Swapline must refuse it.
		if r.authEnabled && r.etcd.tokens[user] == "" && !namesAKey(request.(*pb.TxnRequest)) {
			want = failure(rpctypes.ErrGRPCUserEmpty)
		}
	}
	got := r.swapline.call(r.Context(), user, request, streamed)
	r.check(fmt.Sprintf("%s as %q", methodFor(request, streamed).Name(), user), request, want, got)
	if reply, ok := want.Reply.(interface{ GetHeader() *pb.ResponseHeader }); ok {
		r.revision = max(r.revision, reply.GetHeader().GetRevision())
	}
}

func namesAKey(txn *pb.TxnRequest) bool {
	return len(txn.Compare) > 0 || slices.ContainsFunc(slices.Concat(txn.Success, txn.Failure), func(op *pb.RequestOp) bool {
		return op.GetRequestTxn() == nil || namesAKey(op.GetRequestTxn())
	})
}

// forEtcd steers a request round two faults of etcd's. Swapline's answer to the
// request as drawn must equal etcd's answer to this one, after dropUnwantedValues.
//
//   - It spells out the ascending order that a sort target implies. Without that,
//     etcd cuts a range to its limit before it sorts.
//   - It asks for values. etcd 3.7 leaves the lease out of a keys-only reply, where 3.6 gave it.
func forEtcd(request proto.Message) proto.Message {
	request = proto.Clone(request)
	_ = protorange.Range(request.ProtoReflect(), func(path protopath.Values) error {
		if message, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			if r, ok := message.Interface().(*pb.RangeRequest); ok {
				if r.KeysOnly = false; r.SortTarget != pb.RangeRequest_KEY && r.SortOrder == pb.RangeRequest_NONE {
					r.SortOrder = pb.RangeRequest_ASCEND
				}
			}
		}
		return nil
	})
	return request
}

// dropUnwantedValues removes from a reply the values that its request did not ask for.
func dropUnwantedValues(request, reply proto.Message) {
	switch reply := reply.(type) {
	case *pb.RangeStreamResponse:
		dropUnwantedValues(request, reply.RangeResponse)
	case *pb.RangeResponse:
		for _, kv := range reply.GetKvs() {
			if request.(*pb.RangeRequest).KeysOnly {
				kv.Value = nil
			}
		}
	case *pb.TxnResponse:
		ops := request.(*pb.TxnRequest).GetFailure()
		if reply.GetSucceeded() {
			ops = request.(*pb.TxnRequest).Success
		}
		for i, response := range reply.GetResponses() {
			dropUnwantedValues(ops[i].GetRequestRange(), response.GetResponseRange())
			dropUnwantedValues(ops[i].GetRequestTxn(), response.GetResponseTxn())
		}
	}
}

func (r *run) check(what string, request proto.Message, want, got outcome) {
	r.Helper()
	r.tally[want.Error]++
	if want.Error == got.Error && proto.Equal(want.Reply, got.Reply) { // a diff of large values is slow
		return
	}
	if diff := cmp.Diff(want, got, protocmp.Transform()); diff != "" && !intended(request, want, got) {
		r.Errorf("%s at revision %d: {%.2000v}\n(-etcd +swapline):\n%s", what, r.revision, request, diff)
		if r.differences++; r.differences == maxDifferences {
			r.FailNow()
		}
	}
}

// intended recognises the differences that docs/reference/api.md lists.
func intended(request proto.Message, etcd, swapline outcome) bool {
	switch request := request.(type) {
	case *pb.PutRequest: // the size is checked before the token
		return strings.HasSuffix(swapline.Error, "request is too large") && strings.HasSuffix(etcd.Error, "invalid auth token")
	case *pb.HashKVRequest: // at the floor, etcd answers with a hash that it kept from before the compaction
		reply, _ := swapline.Reply.(*pb.HashKVResponse)
		return etcd.Error == "" && reply.GetCompactRevision() == request.Revision
	}
	return false
}

func (r *run) openWatch(user string, request *pb.WatchCreateRequest) {
	pair := watchPair{request: request}
	var want, got outcome
	pair.etcd, want = r.etcd.watch(r.Context(), user, pair.request)
	pair.swapline, got = r.swapline.watch(r.Context(), user, pair.request)
	if created, ok := want.Reply.(*pb.WatchResponse); ok && !created.Canceled {
		r.watches = append(r.watches, pair)
		if request.StartRevision > 0 { // etcd's header claims the events that the watch is yet to replay
			created.Header.Revision = min(created.Header.Revision, request.StartRevision-1)
		}
	}
	r.check(fmt.Sprintf("Watch as %q", user), pair.request, want, got)
}

func (r *run) compareWatches() {
	r.watches = slices.DeleteFunc(r.watches, func(pair watchPair) bool {
		if pair.request.StartRevision > r.revision {
			return false
		}
		want, got := pair.etcd.readThrough(r.revision), pair.swapline.readThrough(r.revision)
		r.check("events", pair.request, want, got)
		reply, ok := want.Reply.(*pb.WatchResponse)
		r.tally["events"] += len(reply.GetEvents())
		return !ok || reply.Canceled
	})
	r.closeWatches(8)
}

func (r *run) closeWatches(keep int) {
	for ; len(r.watches) > keep; r.watches = r.watches[1:] {
		r.watches[0].etcd.close()
		r.watches[0].swapline.close()
	}
}
