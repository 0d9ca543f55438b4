//go:build faults || external

package scenarios

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// No span of one retention has more growth than the quota was worked out for.
func TestQuotaByTheManualsRuleKeepsTheRetentionThroughARestart(t *testing.T) {
	const (
		retention    = 8 * time.Second
		large, small = 1 << 20, 16 << 10
		growth       = 4 * large
		quota        = (large + growth*11/10) * 10 / 7
	)
	s := start(t, 1, fmt.Sprint("--auto-compaction-retention=", retention), fmt.Sprint("--quota-backend-bytes=", quota))
	n := s.Node(0)
	for range growth / large {
		s.put(n, "key", strings.Repeat("v", large))
	}
	s.must(n.Terminate(s.within(patience)))
	time.Sleep(retention) // all of that is now due
	s.run(n)
	s.whole(n)

	began := time.Now()
	first := s.put(n, "key", "")
	for range growth * 3 / 4 / small {
		s.put(n, "key", strings.Repeat("v", small))
		_, err := pb.NewKVClient(n.Conn()).Range(s.within(requestTimeout), &pb.RangeRequest{Key: []byte("key"), Revision: first})
		if age := time.Since(began); errors.Is(err, rpctypes.ErrGRPCCompacted) && age < retention {
			t.Fatalf("a revision was compacted at an age of %v, under a retention of %v", age, retention)
		}
	}
}
