//go:build faults || external

package scenarios

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/state/auth"
)

func (s *stage) emptyBehindASlowLink(voter, reader *node) {
	s.must(reader.Wipe())
	s.fill(voter, "filler/", fillerValues, fillerBytes)
	s.SetLink(voter, reader, cluster.Link{BytesPerSecond: 128 << 10, PacketBytes: 1500})
}

// A transaction of over 128 operations needs cluster version 4.
func TestAReplicaThatHasNoFileYetGoesByTheClustersVersion(t *testing.T) {
	s := start(t, 1, "--max-txn-ops=1000")
	voter, reader := s.Node(0), s.startReader()
	s.emptyBehindASlowLink(voter, reader)
	s.run(reader)
	kv := pb.NewKVClient(reader.Conn())
	s.eventually("a put", func() error {
		_, err := kv.Put(s.within(requestTimeout), &pb.PutRequest{Key: []byte("first")})
		return err
	})
	var txn pb.TxnRequest
	for i := range 200 {
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: fmt.Append(nil, "k", i)}}})
	}
	if _, err := kv.Txn(s.within(patience), &txn); err != nil {
		t.Errorf("200 puts: %v", err)
	}
	if s.metric(reader, installs) > 0 {
		t.Fatal("the file came before the transaction was over")
	}
	fetching{s, voter, reader}.finish()
}

// Promises: access-11.
func TestAReplicaThatHasNoFileYetProvesPasswordsInItsTokens(t *testing.T) {
	s := start(t, 1)
	voter, reader := s.Node(0), s.startReader()
	s.emptyBehindASlowLink(voter, reader)
	s.admitHolders(voter)
	s.run(reader)
	var reply *pb.AuthenticateResponse
	s.eventually("a login", func() (err error) {
		reply, err = pb.NewAuthClient(reader.Conn()).Authenticate(s.within(requestTimeout), &pb.AuthenticateRequest{Name: "holder", Password: "holder"})
		return err
	})
	if auth.ProofIn(reply.Token) == "" {
		t.Error("the token has no proof, so a login with it would need a hash and a write")
	}
	if s.metric(reader, installs) > 0 {
		t.Fatal("the file came before the login was over")
	}
}
