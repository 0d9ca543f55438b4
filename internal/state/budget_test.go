package state

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// etcd#12342: every large range was built at once, whatever was still unsent.
func TestLargeReadsTakeTurns(t *testing.T) {
	n := newNode(t)
	n.fill(5, func(i int) *pb.PutRequest { return put(numbered(i), strings.Repeat("v", 1<<20)) })
	v := n.Pin()
	defer v.Release()
	synctest.Test(t, func(t *testing.T) {
		const readers = 100
		budget := newBudget(2, 16<<20) // room for three replies, and two turns
		answered, refused := make(chan context.CancelFunc, readers), make(chan error, readers)
		everyone, leave := context.WithCancel(t.Context())
		defer leave()
		for range readers {
			go func() {
				ctx, sent := context.WithCancel(everyone)
				if _, err := budget.Query(ctx, v, Server, keys("k", "l")); err != nil {
					sent()
					refused <- err
					return
				}
				answered <- sent
			}()
		}
		synctest.Wait()
		same(t, "replies built while none is sent", len(answered), 5)
		_, err := budget.Query(t.Context(), v, Server, keys(numbered(0), numbered(2)))
		wantError(t, err, nil) // a small read does not wait

		for range 5 {
			(<-answered)()
		}
		synctest.Wait()
		built := len(answered)
		if built < 2 || built > 5 {
			t.Errorf("%d more replies were built after five were sent", built)
		}
		time.Sleep(sendTime + time.Second)
		if len(answered) <= built {
			t.Error("clients that stopped reading still hold up the others")
		}
		leave()
		same(t, "code of an abandoned wait", status.Code(<-refused), codes.Canceled)
	})
}
