package watch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state"
)

func TestAStreamsCreatesShareRoundsOnlyWhileTheirTokenIsKnownToLive(t *testing.T) {
	const roundTrip = 240 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var ended error // which only a round finds out
		s := &Stream{hub: &Hub{opts: Options{
			Revision: func() int64 { return 1 }, Index: func() uint64 { return 1 },
			MayRead: func(_ context.Context, _ state.Credential, _, _ []byte, fresh bool) error {
				if !fresh {
					return nil
				}
				time.Sleep(roundTrip)
				return ended
			},
		}}}
		s.out.sink = &client{caller: caller{credential: state.Credential{Token: "token"}}}
		create := func() error { return s.judge(t.Context(), &pb.WatchCreateRequest{}).denial }

		began := time.Now()
		for range 2000 {
			if err := create(); err != nil {
				t.Fatal(err)
			}
			time.Sleep(100 * time.Microsecond)
		}
		if took := time.Since(began); took > time.Second {
			t.Errorf("2,000 creates took %v", took)
		}

		ended = rpctypes.ErrGRPCInvalidAuthToken
		time.Sleep(tokenTrust)
		for range 2 {
			if create() == nil {
				t.Error("a token that had ended opened a watch")
			}
		}
	})
}
