//go:build faults || external

package scenarios

import (
	"errors"
	"io"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// endOf sends a request, and returns the error that ends the stream.
func endOf[Request, Reply any](stream interface {
	Send(Request) error
	Recv() (Reply, error)
}, request Request,
) error {
	err := stream.Send(request)
	if errors.Is(err, io.EOF) { // Recv has the reason
		err = nil
	}
	for err == nil {
		_, err = stream.Recv()
	}
	return err
}

func TestWatchesAndKeepAlivesAreToldOfADispute(t *testing.T) {
	const lease = 1
	s := start(t, 2, auditOften)
	right, wrong := s.Node(0), s.Node(1)
	s.put(right, "key", "right")
	s.grant(right, lease, 600)
	s.expect("key", "right", wrong)
	create := &pb.WatchCreateRequest{Key: []byte("key")}
	earlyWatch := s.watch(right, create)
	earlyRenewals, err := pb.NewLeaseClient(right.Conn()).LeaseKeepAlive(s.within(2 * patience))
	s.must(err)
	s.tamper(wrong, "key", "wrong")
	s.run(wrong)
	s.disputed(right, wrong)

	told := func(what string, err error) {
		t.Helper()
		if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "in dispute") {
			t.Errorf("%s ended with %v", what, err)
		}
	}
	watchRequest := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
	told("an open watch", endOf(earlyWatch, watchRequest))
	if err := endOf(earlyRenewals, &pb.LeaseKeepAliveRequest{ID: lease}); status.Code(err) != codes.Unavailable {
		t.Error("an open stream of keep-alives ended with", err)
	}
	for _, n := range s.Nodes() {
		watch, err := pb.NewWatchClient(n.Conn()).Watch(s.within(patience))
		s.must(err)
		told("a new watch", endOf(watch, watchRequest))
		renewals, err := pb.NewLeaseClient(n.Conn()).LeaseKeepAlive(s.within(patience))
		s.must(err)
		told("a new keep-alive", endOf(renewals, &pb.LeaseKeepAliveRequest{ID: lease}))
	}
}

// Promises: audit-4.
func TestReadReplicasAnswerNothingFromADisputeUntilTheyAreAudited(t *testing.T) {
	s := start(t, 2)
	right, wrong := s.Node(0), s.Node(1)
	s.put(right, "key", "right")
	var readers []*node
	for range 2 {
		reader, err := s.AddReadReplica(right)
		s.must(err)
		s.awaitLog(reader, "caught up and serving")
		readers = append(readers, reader)
	}
	s.expect("key", "right", wrong)
	id := s.whole(wrong)
	s.tamper(readers[0], "key", "wrong")
	s.run(readers[0])
	s.tamper(wrong, "key", "wrong")
	s.must(right.Terminate(s.within(patience)))
	for _, n := range s.Voters() {
		s.startWith(n, auditOften)
	}
	s.disputed(s.Nodes()...)

	// From here on, only the dispute calls for audits.
	for _, n := range []*node{right, readers[0]} {
		s.must(n.Terminate(s.within(patience)))
		s.startWith(n, auditSeldom)
	}
	s.removeID(right, id)
	s.expect("key", "right", readers...)
	if strings.Contains(readers[1].Log(), "cannot be trusted") {
		t.Error("the right read replica set its disk aside")
	}
}
