//go:build crashpoints

package crashtest

import (
	"context"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

// It does not read its feed to the end, and the restart is too quick for a silence.
func TestReadReplicaWhoseLogHasNoRoomAnswersAfterItsUpstreamRestarts(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.serve()
	voter := r.victim
	r.stopLoad()
	r.victim = r.addReadReplica()
	r.converge()
	r.set(always("log.write", fault.NoSpace))
	r.write(voter, 40, 1<<20)
	r.awaitMetric(r.victim, "swapline_stalled", 1)
	r.must(voter.Restart())
	r.await("a read at the read replica", func(ctx context.Context) error {
		_, err := pb.NewKVClient(r.victim.Conn()).Range(ctx, &pb.RangeRequest{Key: []byte("absent")})
		return err
	})
	r.setAll(fault.Plan{})
	r.converge()
}
