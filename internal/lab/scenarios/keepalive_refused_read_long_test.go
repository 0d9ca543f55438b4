//go:build faults

package scenarios

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// A replica that is suddenly far away refuses every read, and still commits keep-alives.
// The log leaves one unsettled for as long as its lease has a key that the holder may not write.
func TestARefusedReadEndsNoStreamWhoseKeepAlivesTheLogAuthorises(t *testing.T) {
	const lease, ttl = 1, 600
	const refusedReads, failedRenewals = "swapline_refused_reads_total", "swapline_lease_renewals_failed_total"
	for name, headers := range map[string][]string{"in order": nil, "set aside": {rpctypes.MetadataClientAPIVersionKey, version.APIVersion}} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 3, "--election-timeout=1900") // any longer, and reads would allow for the distance
			leader, followers := s.roles()
			far, ctx := followers[0], s.within(3*patience)
			s.grant(leader, lease, ttl)
			s.admitHolders(leader)
			root := s.holderAt(leader, "root")
			var token string
			s.eventually("log in", func() error {
				login, err := pb.NewAuthClient(far.Conn()).Authenticate(ctx, &pb.AuthenticateRequest{Name: "holder", Password: "holder"})
				token = login.GetToken()
				return err
			})
			asHolder := metadata.AppendToOutgoingContext(ctx, append(headers, rpctypes.TokenFieldNameGRPC, token)...)
			removeKey := func() error {
				return cluster.Poll(ctx, func() error { _, err := root.Delete(ctx, "forbidden"); return err })
			}

			s.eventually("a keep-alive outlasts a refused read", func() error {
				s.Heal()
				s.must(removeKey())
				stream, err := pb.NewLeaseClient(far.Conn()).LeaseKeepAlive(asHolder)
				s.must(err)
				renew := func() (int64, error) {
					_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: lease}) // Recv has the reason
					reply, err := stream.Recv()
					return reply.GetTTL(), err
				}
				_, renewed := renew()
				_, attached := root.Put(ctx, "forbidden", "", clientv3.WithLease(lease))
				if err := errors.Join(renewed, attached); err != nil {
					return err
				}
				s.SetLinks(s.Others(far), []*node{far}, cluster.Link{Delay: 250 * time.Millisecond})
				s.SetLinks([]*node{far}, s.Others(far), cluster.Link{Delay: 250 * time.Millisecond})
				refused, failed := s.metric(far, refusedReads), s.metric(far, failedRenewals)

				waiting, stop := context.WithCancel(ctx)
				removed := make(chan struct{})
				go func() {
					defer close(removed)
					if far.WaitMetric(waiting, refusedReads, refused+1) == nil {
						_ = removeKey()
					}
				}()
				got, err := renew()
				stop()
				<-removed
				// On a stalled machine a commit may fail, or the reads may have learnt the distance.
				if err != nil && (errors.Is(err, rpctypes.ErrGRPCPermissionDenied) || s.metric(far, failedRenewals) > failed) {
					return err
				}
				if got != ttl {
					t.Fatalf("the keep-alive got a TTL of %d, and %v", got, err)
				}
				return nil
			})
		})
	}
}
