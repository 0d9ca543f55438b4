//go:build external

package api_test

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Promises: access-21.
func TestAWatchFromBeforeVersion7ResumesSoThatABlockOfItsURIEndsIt(t *testing.T) {
	command := []string{"sh", "-c", `exec "${BUILD:-$0}" serve "$@"`, clustertest.SixthRelease(t)}
	f := fleet{harness: start(t, cluster.Options{Size: 1, Command: command})}
	f.operate("upgrade", "hold")
	certified := f.restartWithCertificates([]string{"BUILD=" + clustertest.Binary(t)})
	f.access("bind", "fleet", "machine")

	stream := must(pb.NewWatchClient(certified("machine", "spiffe://corp/m/1").ActiveConnection()).Watch(f.ctx))
	_, err := f.progressUntilTheEnd(stream, "/s/machine/k", func() { f.operate("upgrade", "finish") })
	if status.Code(err) != codes.Unavailable {
		t.Errorf("the stream ended with %v", err)
	}
}
