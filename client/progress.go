package client

// Early releases of etcd answer a request for progress with their newest revision, even while a watcher is catching up.
// Whoever believed that would skip the events in between.

import (
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/clientwire/rules"
)

// vetProgress asks a replica that is in doubt for its version. Without an answer, the doubt stays for this stream.
func (l *link) vetProgress(ctx context.Context, credentials []grpc.CallOption) {
	if !l.progressInDoubt.Load() {
		return
	}
	l.expect(1)
	defer l.expect(-1)
	ctx, cancel := context.WithTimeout(ctx, rules.LongestRetry)
	defer cancel()
	reply, err := pb.NewMaintenanceClient(l.conn).Status(ctx, new(pb.StatusRequest), credentials...)
	if err == nil && progressIsSound(reply.Version) {
		l.progressInDoubt.Store(false)
	}
}

// progressIsSound goes by the first releases that Kubernetes trusts for this: 3.4.31 and 3.5.13.
func progressIsSound(version string) bool {
	v := make([]int, 3)
	if _, err := fmt.Sscanf(version, "%d.%d.%d", &v[0], &v[1], &v[2]); err != nil {
		return false
	}
	return slices.Compare(v, []int{3, 5, 13}) >= 0 || v[0] == 3 && v[1] == 4 && v[2] >= 31
}
