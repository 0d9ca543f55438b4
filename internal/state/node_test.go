package state

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/storage/backend"
)

// tester is what testing and rapid have in common.
type tester interface {
	Helper()
	Cleanup(func())
	Errorf(string, ...any)
	Fatalf(string, ...any)
}

// A node is a state machine on a real backend, with the test as its applier.
type node struct {
	*backend.Handle
	t        tester
	dir      string
	sweep    func(*backend.Sweep) (bool, error)
	effects  Effects // of the last command
	handover Handover
	events   EventEncoder
}

// crawlingSweep looks at two records in each flush, so that it is nearly always
// caught halfway.
func crawlingSweep(s *backend.Sweep) (bool, error) {
	_, err := sweep(s, 2)
	return false, err
}

func newNode(t tester) *node { return newNodeSweeping(t, Sweep) }

// newNodeAt is for a test of an older version's rules.
func newNodeAt(t tester, version compat.Version) *node { return foundNode(t, version, Sweep) }

func newNodeSweeping(t tester, sweep func(*backend.Sweep) (bool, error)) *node {
	return foundNode(t, compat.Newest, sweep)
}

func foundNode(t tester, version compat.Version, sweep func(*backend.Sweep) (bool, error)) *node {
	dir, err := os.MkdirTemp("", "state")
	n := &node{t: t, dir: dir, sweep: sweep}
	n.check(err)
	n.open()
	t.Cleanup(func() { n.check(errors.Join(n.Close(), os.RemoveAll(dir))) })
	b := n.Begin()
	n.check(Found(b, 7, []Member{{ID: 1, Name: "one", PeerURLs: []string{"http://one"}}}))
	n.check(SetClusterVersion(b, version))
	n.check(BeginRecords(b, 0))
	b.Publish()
	return n
}

func (n *node) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatalf("unexpected error: %v", err)
	}
}

func (n *node) open() {
	var err error
	n.Handle, err = backend.Open(backend.Options{
		Dir: n.dir, Quota: 8 << 30, Sweep: n.sweep, MayUpgrade: MayUpgradeFile,
		Fail:   func(err error) { n.t.Errorf("the backend failed: %v", err) },
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	n.check(err)
}

func (n *node) flush()      { n.check(n.Flush(context.Background())) }
func (n *node) defragment() { n.check(n.Defragment(context.Background())) }
func (n *node) awaitSweep() { n.check(n.AwaitSwept(context.Background(), n.mark().Floor)) }

func (n *node) restart() {
	n.check(n.Close())
	n.open()
}

// installFrom swaps in the donor's file.
func (n *node) installFrom(donor *node) {
	checkpoint, err := donor.Checkpoint(context.Background())
	n.check(err)
	defer checkpoint.Release()
	staging, err := n.Stage(checkpoint.Size())
	n.check(err)
	_, err = checkpoint.WriteTo(staging)
	n.check(err)
	staged, err := staging.Finish(context.Background())
	n.check(err)
	n.check(staged.Commit())
	n.Install(staged)
}

// read calls f with the published view.
func read[T any](n *node, f func(backend.Reader) (T, error)) T {
	n.t.Helper()
	v := n.Pin()
	defer v.Release()
	result, err := f(v)
	n.check(err)
	return result
}

func (n *node) mark() backend.Mark {
	return read(n, func(r backend.Reader) (backend.Mark, error) { return r.Mark(), nil })
}

func (n *node) hash() uint64 {
	return read(n, func(r backend.Reader) (uint64, error) { return Hash(context.Background(), r) })
}

func (n *node) entries(b backend.Bucket) int {
	return read(n, func(r backend.Reader) (count int, err error) {
		err = r.Scan(b, nil, nil, func(_, _ []byte) bool { count++; return true })
		return count, err
	})
}

// history replays events as a watcher that asks for previous values sees them.
func (n *node) history(from int64) []*mvccpb.Event {
	return read(n, func(r backend.Reader) (events []*mvccpb.Event, err error) {
		err = History(r, from, math.MaxInt64, func(e Event) bool {
			events = append(events, n.withPrevious(r, e))
			return true
		})
		return events, err
	})
}

func (n *node) withPrevious(r backend.Reader, e Event) *mvccpb.Event {
	previous, err := Previous(r, e)
	n.check(err)
	whole := &mvccpb.Event{Type: e.Type, Kv: proto.CloneOf(e.Kv), PrevKv: previous}
	want, err := proto.Marshal(&pb.WatchResponse{Events: []*mvccpb.Event{whole}})
	n.check(err)
	size, err := n.events.Measure(e, r)
	n.check(err)
	if got := n.events.Append(nil); size != len(want) || !bytes.Equal(got, want) {
		n.t.Fatalf("%v was measured as %d bytes, and encoded as %x", whole, size, got)
	}
	return whole
}

func (n *node) applyCommand(cmd Command, wantReply bool) Result {
	n.t.Helper()
	b := n.Begin()
	n.effects = Effects{}
	result, err := Apply(b, b.Mark().Index+1, 1, cmd, wantReply, &n.effects)
	n.check(err)
	b.Publish()
	return n.handOver(result, &n.effects)
}

// handOver follows the publishing of a result, and finishes it unless it began a job.
func (n *node) handOver(result Result, fx *Effects) Result {
	view := n.Pin()
	defer view.Release()
	if n.handover.Published(view, fx, []Result{result}); result.BeganJob() {
		return result
	}
	return result.Finish(context.Background())
}

func (n *node) command(c Credential, req proto.Message) Command {
	n.t.Helper()
	cmd, err := Request(c, req)
	n.check(err)
	return cmd
}

func (n *node) try(c Credential, req proto.Message) Result {
	n.t.Helper()
	return n.applyCommand(n.command(c, req), true)
}

// do applies requests that must succeed, and returns the last result.
func (n *node) do(reqs ...proto.Message) (last Result) {
	n.t.Helper()
	for _, req := range reqs {
		last = n.try(Server, req)
		n.check(last.Err)
	}
	return last
}

func (n *node) query(c Credential, req proto.Message) (proto.Message, error) {
	v := n.Pin()
	defer v.Release()
	return Query(context.Background(), v, c, req)
}

func (n *node) queryError(c Credential, req proto.Message) error {
	_, err := n.query(c, req)
	return err
}

func (n *node) change(c MemberChange) Result { return n.applyCommand(ChangeMembers(Server, c), true) }

func (n *node) get(req *pb.RangeRequest) *pb.RangeResponse {
	n.t.Helper()
	reply, err := n.query(Server, req)
	n.check(err)
	return reply.(*pb.RangeResponse)
}

func same[T any](t tester, what string, got, want T) {
	t.Helper()
	if diff := cmp.Diff(want, got, protocmp.Transform()); diff != "" {
		t.Fatalf("%s differs (-want +got):\n%s", what, diff)
	}
}

func wantError(t tester, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func put(key, value string) *pb.PutRequest {
	return &pb.PutRequest{Key: []byte(key), Value: []byte(value)}
}

func putLeased(key string, lease int64) *pb.PutRequest {
	return &pb.PutRequest{Key: []byte(key), Lease: lease}
}

func del(key, end string) *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}
}

func keys(key, end string) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(end)}
}

func compact(revision int64) *pb.CompactionRequest { return &pb.CompactionRequest{Revision: revision} }

func raise(alarm pb.AlarmType) *pb.AlarmRequest {
	return &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: alarm}
}

func op(req proto.Message) *pb.RequestOp {
	switch req := req.(type) {
	case *pb.RangeRequest:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: req}}
	case *pb.PutRequest:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: req}}
	case *pb.DeleteRangeRequest:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: req}}
	case *pb.TxnRequest:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: req}}
	}
	return &pb.RequestOp{}
}

func txn(reqs ...proto.Message) *pb.TxnRequest {
	t := &pb.TxnRequest{}
	for _, req := range reqs {
		t.Success = append(t.Success, op(req))
	}
	return t
}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }
