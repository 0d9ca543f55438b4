package clients

import (
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// LikeProxy reports whether etcd's grpc-proxy would ask for a watch in just this way. It does not name itself,
// but has the same options whatever its own client chose, and lacks the header of the Go client that it is built on.
// Anyone can pass for it, so this must allow nothing more.
func LikeProxy(call Call, create *pb.WatchCreateRequest) bool {
	return create.ProgressNotify && create.PrevKv && !create.Fragment && len(create.Filters) == 0 && create.WatchId == 0 &&
		strings.HasPrefix(call.Metadata("user-agent"), "grpc-go/") &&
		call.Metadata(rpctypes.MetadataClientAPIVersionKey) == "" && call.Metadata(rpctypes.MetadataRequireLeaderKey) == ""
}
