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

	"github.com/swapline/swapline/internal/api/v3lockpb"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// TestMakingAReleasesSample adds a release's data to testdata. After a release, list its build here and run:
//
//	go test -tags external ./internal/node/backup -run MakingAReleasesSample -record release-7
func TestMakingAReleasesSample(t *testing.T) {
	build := map[string]func(testing.TB) string{
		"release-1": clustertest.FirstRelease, "release-2": clustertest.SecondRelease, "release-3": clustertest.ThirdRelease,
		"release-4": clustertest.FourthRelease, "release-5": clustertest.FifthRelease, "release-6": clustertest.SixthRelease,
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

	var limits string
	if *record >= "release-5" {
		limits = s.logLimitsAndLocks(build(t))
	}

	check(t, s.SaveBackup(s.ctx, r.backup()))
	s.testify(r, limits)
	c.KillAll()
	putBackFirst()
	putBackSecond()
	for i, n := range c.Nodes() {
		check(t, os.CopyFS(r.voter(i), os.DirFS(n.DataDir)))
	}
	r.keep(t)
}

// TestMakingAnArchivesSample is TestMakingAReleasesSample for a read replica's archive.
func TestMakingAnArchivesSample(t *testing.T) {
	var build string
	var voterFlags []string
	switch *record {
	case "archive-release-4":
		build = clustertest.FourthRelease(t)
	case "archive-release-5":
		build = clustertest.FifthRelease(t)
	case "archive-release-6":
		build = clustertest.SixthRelease(t)
	case "archive-version-3":
		build, voterFlags = clustertest.FifthRelease(t), []string{"--hold-cluster-version=3"}
	default:
		t.Skip("only with -record and the name of an archive")
	}
	r, written := releaseSample(t.TempDir()), filepath.Join(t.TempDir(), "archive")
	flags := func(index int) []string {
		if index == 0 {
			return voterFlags
		}
		return []string{"--archive", written}
	}
	c := clustertest.Start(t, cluster.Options{Size: 1, Command: []string{build, "serve"}, NodeFlags: flags})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	reader, err := c.AddReadReplica()
	check(t, err)
	s := &server{c.Node(0), t, ctx}
	awaitArchive := func() {
		var status pb.StatusResponse
		check(t, s.ask(&pb.StatusRequest{}, &status))
		check(t, cluster.Poll(ctx, func() error {
			files, _ := filepath.Glob(fmt.Sprintf("%s/*-r%d-*", written, status.Header.Revision)) // the pattern is valid
			if len(files) == 0 {
				return errors.New("the archive lacks the last revision")
			}
			return nil
		}))
	}
	check(t, cluster.Poll(ctx, func() error { // the base comes first, so that all of the history is in entries
		if bases, _ := filepath.Glob(written + "/*.db"); len(bases) == 0 {
			return errors.New("the archive has no base")
		}
		return nil
	}))

	s.tell(sampleHistory()...)
	s.beRefused()
	s.login().logWorkWithATokenAndLeases()
	var limits string
	if voterFlags == nil {
		limits = s.logLimitsAndLocks(build)
	}
	s.tell(&pb.PutRequest{Key: []byte("last")})
	s.testify(r, limits)
	awaitArchive()
	check(t, reader.Terminate(ctx))
	check(t, os.CopyFS(r.archive(), os.DirFS(written)))
	r.keep(t)
}

// keep packs the sample into testdata.
func (r releaseSample) keep(t *testing.T) {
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

// logLimitsAndLocks logs quotas and a write past one, rate limits, a lease hold, and a lock with two calls on its key.
// It returns the limits as the build lists them.
func (s *server) logLimitsAndLocks(build string) string {
	s.operate(build, "quota", "set", "few/", "--keys=1", "--bytes=1KiB")
	s.operate(build, "quota", "set-user", "alice", "--leases=3", "--watches=4")
	s.operate(build, "rate", "set", "few/", "--writes=500")
	s.operate(build, "leases", "hold", "1m")
	s.operate(build, "leases", "release")
	s.tell(&pb.PutRequest{Key: []byte("few/1")})
	if s.ask(&pb.PutRequest{Key: []byte("few/2")}, new(pb.PutResponse)) == nil {
		s.t.Fatal("a put went past its quota")
	}
	for range 2 {
		_, err := v3lockpb.NewLockClient(s.Conn()).Lock(s.ctx, &v3lockpb.LockRequest{Name: []byte("lock"), Lease: 2})
		check(s.t, err)
	}
	return s.limits(build)
}

// testify writes the sample's testimony.
func (s *server) testify(r releaseSample, limits string) {
	said := testimony{Survey: survey(s.t, s), Limits: limits}
	check(s.t, cluster.Poll(s.ctx, func() error {
		var before, after pb.StatusResponse
		var hash pb.HashResponse
		err := errors.Join(s.ask(&pb.StatusRequest{}, &before), s.ask(&pb.HashRequest{}, &hash), s.ask(&pb.StatusRequest{}, &after))
		said.Index, said.Revision, said.Hash = after.RaftAppliedIndex, after.Header.GetRevision(), hash.Hash
		if before.RaftAppliedIndex != said.Index {
			return errors.New("the log has moved on")
		}
		return err
	}))
	encoded, err := json.Marshal(said)
	check(s.t, errors.Join(err, os.WriteFile(r.testimony(), encoded, 0o600)))
}
