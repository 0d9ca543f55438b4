//go:build external

package backup

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// TestMakingAReleasesSample adds a release's archive to testdata. After a release, list its build here and run:
//
//	go test -tags external ./internal/node/backup -run MakingAReleasesSample -record release-5
func TestMakingAReleasesSample(t *testing.T) {
	build := map[string]func(testing.TB) string{
		"release-1": clustertest.FirstRelease, "release-2": clustertest.SecondRelease, "release-3": clustertest.ThirdRelease,
		"release-4": clustertest.FourthRelease,
	}[*record]
	if build == nil {
		t.Skip("only with -record and the name of a release")
	}
	c := clustertest.Start(t, cluster.Options{Size: releaseVoters, Command: []string{build(t), "serve"}})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	r, history := releaseSample(t.TempDir()), sampleHistory()

	putBackFirst := pictureFile(ctx, t, c.Node(0))
	s := &server{c.Node(0), t, ctx}
	s.tell(history[:len(history)-10]...)
	putBackSecond := pictureFile(ctx, t, c.Node(1))
	check(t, c.Node(2).Terminate(ctx))
	check(t, s.WaitHealthy(ctx))
	s.tell(history[len(history)-10:]...)
	s.beRefused()
	s.login().logWorkWithATokenAndLeases()

	check(t, s.SaveBackup(s.ctx, r.backup()))
	said, err := json.Marshal(s.testify())
	check(t, errors.Join(err, os.WriteFile(r.testimony(), said, 0o600)))
	c.KillAll()
	putBackFirst()
	putBackSecond()
	for i, n := range c.Nodes() {
		check(t, os.CopyFS(r.voter(i), os.DirFS(n.DataDir)))
	}
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	check(t, errors.Join(archive.AddFS(os.DirFS(string(r))), archive.Close()))
	check(t, os.WriteFile(filepath.Join("testdata", *record+".zip"), packed.Bytes(), 0o644))
}

// pictureFile copies a node's storage file during a restart. Putting that back leaves the disk as if no later flush had finished.
func pictureFile(ctx context.Context, t *testing.T, n *cluster.Node) (putBack func()) {
	files, picture := filepath.Join(n.DataDir, "replica", "state"), t.TempDir()
	check(t, n.Terminate(ctx))
	check(t, os.CopyFS(picture, os.DirFS(files)))
	check(t, errors.Join(n.Start(), n.WaitHealthy(ctx)))
	return func() { check(t, errors.Join(os.RemoveAll(files), os.CopyFS(files, os.DirFS(picture)))) }
}

// beRefused logs writes that must stay without effect: one with no token, and one by a user who may only read.
func (s *server) beRefused() {
	var login pb.AuthenticateResponse
	check(s.t, s.ask(&pb.AuthenticateRequest{Name: "alice", Password: "alice's"}, &login))
	alice := &server{s.Node, s.t, metadata.AppendToOutgoingContext(s.ctx, "token", login.Token)}
	for caller, want := range map[*server]error{s: rpctypes.ErrGRPCUserEmpty, alice: rpctypes.ErrGRPCPermissionDenied} {
		if err := caller.ask(&pb.PutRequest{Key: []byte("a"), Value: []byte("refused")}, new(pb.PutResponse)); !errors.Is(err, want) {
			s.t.Fatalf("got %v, want %v", err, want)
		}
	}
}

// logWorkWithATokenAndLeases logs a long transaction that copies a value, a deletion of many keys, a renewal and an expiry.
func (s *server) logWorkWithATokenAndLeases() {
	put := func(request *pb.PutRequest) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}}
	}
	crowd := new(pb.TxnRequest)
	for i := range 128 {
		crowd.Success = append(crowd.Success, put(&pb.PutRequest{Key: fmt.Appendf(nil, "crowd/%03d", i), Value: []byte("v"), Lease: int64(i % 2)}))
	}
	// That is 307,200 comparisons, and a command was long from 131,072.
	wide := &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{Key: []byte("crowd/"), RangeEnd: []byte("crowd0"), Result: pb.Compare_GREATER}}, 40)}
	long := slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: wide}}}, 60)
	s.tell(crowd, &pb.TxnRequest{Success: append(long, put(&pb.PutRequest{Key: []byte("crowd/000"), IgnoreValue: true}))},
		&pb.DeleteRangeRequest{Key: []byte("crowd/004"), RangeEnd: []byte("crowd0")},
		&pb.LeaseGrantRequest{ID: 9, TTL: 2}, &pb.PutRequest{Key: []byte("brief"), Lease: 9}, &pb.LeaseKeepAliveRequest{ID: 9})
	check(s.t, cluster.Poll(s.ctx, func() error {
		var left pb.RangeResponse
		if err := s.ask(&pb.RangeRequest{Key: []byte("brief")}, &left); err != nil || left.Count > 0 {
			return errors.Join(errors.New("the lease has not ended"), err)
		}
		return nil
	}))
}

func (s *server) testify() testimony {
	said := testimony{Survey: survey(s.t, s)}
	check(s.t, cluster.Poll(s.ctx, func() error {
		var before, after pb.StatusResponse
		var hash pb.HashResponse
		err := errors.Join(s.ask(&pb.StatusRequest{}, &before), s.ask(&pb.HashRequest{}, &hash), s.ask(&pb.StatusRequest{}, &after))
		if said.Index, said.Hash = after.RaftAppliedIndex, hash.Hash; before.RaftAppliedIndex != said.Index {
			return errors.New("the log has moved on")
		}
		return err
	}))
	return said
}
