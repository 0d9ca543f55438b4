//go:build external

package clienttest

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/swapline/swapline/internal/api"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestADrainedReplicaFailsNoCallBehindNginx(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Size: 3})
	kv, drained := pb.NewKVClient(behindNginx(t, c)), c.Node(2)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := cluster.Poll(ctx, func() error {
		if strings.Contains(drained.Log(), "drained of clients") {
			return nil
		}
		return errors.Join(errors.New("it is not drained"), drained.Conn().Invoke(ctx, api.BeginDrain, durationpb.New(0), new(emptypb.Empty), grpc.WaitForReady(false)))
	}); err != nil {
		t.Fatal(err)
	}
	for i := range 30 {
		if _, err := kv.Put(ctx, &pb.PutRequest{Key: []byte("k"), Value: make([]byte, i%2*200_000)}); err != nil {
			t.Errorf("put %d: %v", i, err)
		}
	}
}
