package api_test

import (
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/api"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/state/quota"
)

func TestAStrangersInvalidRequestGetsTheRefusalThatComesFirst(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	h.enableAuth(h.client(h.Node(0)))
	const noLogin = "user name is empty"
	json := func(text string) proto.Message { return wrapperspb.Bytes([]byte(text)) }
	for _, c := range []struct {
		method  string
		request proto.Message
		want    string
	}{
		{pb.Cluster_MemberAdd_FullMethodName, new(pb.MemberAddRequest), "URLs are invalid"},
		{pb.Cluster_MemberUpdate_FullMethodName, new(pb.MemberUpdateRequest), "URLs are invalid"},
		{pb.KV_RangeStream_FullMethodName, new(pb.RangeRequest), "key is not provided"},
		{pb.Auth_UserAdd_FullMethodName, new(pb.AuthUserAddRequest), noLogin},
		{api.BeginDrain, durationpb.New(-1), "can be moved over at most"},
		{admin.HoldLeases.Path(), json("-1"), "hold"},
		{admin.ChangeQuota.Path(), json("{}"), "swapline:"},
		{admin.Top.Path(), json("{}"), noLogin},
		{admin.Top.Path(), json("{"), "malformed"},
		{admin.RevisionAt.Path(), json(`{"ago":-1000000000000}`), noLogin},
		{admin.RevisionAt.Path(), json("{"), "malformed"},
		{admin.ListEndpoints.Path(), json("{"), "malformed"},
		{admin.ReleaseLeases.Path(), json("{"), "malformed"},
	} {
		err := h.Node(0).Conn().Invoke(h.ctx, c.method, c.request, new(emptypb.Empty))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s with %v: got %v, want %q", c.method, c.request, err, c.want)
		}
	}
}

func TestEachMethodCountsAgainstItsOwnRate(t *testing.T) {
	h, ways := startWalk(t)
	root := h.login("root", h.Node(0))
	token := must(root.Authenticate(h.ctx, "machine", password)).Token
	// The walk's Txn only compares.
	reads := []string{"KV/Range", "KV/RangeStream", "KV/Txn", "Election/Leader", "Election/Observe"}
	writes := []string{
		"KV/Put", "KV/DeleteRange", "Admin/ExtendedTxn", "Lease/LeaseGrant", "Lease/LeaseRevoke",
		"Lock/Lock", "Lock/Unlock", "Election/Campaign", "Election/Proclaim", "Election/Resign",
	}
	rate := &quota.Rate{User: "machine"}
	must(admin.ChangeQuota.Call(h.ctx, root.ActiveConnection(), quota.Change{Rate: rate}))
	for _, w := range ways {
		said := h.walk(w, token)
		countedRead := strings.Contains(said, "0 reads a second")
		countedWrite := strings.Contains(said, "0 writes a second")
		if countedRead != slices.Contains(reads, w.name()) || countedWrite != slices.Contains(writes, w.name()) {
			t.Errorf("%v told a user who may do nothing %.200q", w, said)
		}
	}
}
