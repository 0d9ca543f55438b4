package watch

import (
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state"
)

// Half of the holders lose what they watch. They end only once they are checked, which shows how far the checks have got.
//
// Promises: watch-10.
func TestNarrowingAWidelyHeldRoleHoldsUpNoOtherWatch(t *testing.T) {
	const machines = 4000
	f := newFixture(t, 0)
	withReader(f)
	var losers, keepers []*client
	for i := range machines {
		name := fmt.Sprint("m", i)
		f.Do(enrol(name)...)
		c := f.connectAs(caller{credential: state.Credential{CommonName: name}, simple: true})
		if i%2 == 0 {
			c.watch(key("b"))
			losers = append(losers, c)
		} else {
			c.watch(key("a"))
			keepers = append(keepers, c)
		}
	}
	bystander := f.connect(state.Credential{CommonName: "root"})
	bystander.watch(key("k"))

	// The hub finds the change, the write and this count waiting together.
	ended := make(chan int, 1)
	f.hub.await(func() {
		f.Do(&pb.AuthRoleRevokePermissionRequest{Role: "reader", Key: []byte("b")}, txn(put("k", "v"), put("a", "open"), put("b", "secret")))
		f.hub.inbox.post(func() {
			if f.hub.head() != f.Revision() {
				t.Error("the write is not delivered yet")
			}
			ended <- machines + 1 - len(f.hub.streams)
		})
	})
	if bystander.expect("2 PUT k=v"); <-ended > len(losers)/4 {
		t.Error("a watch that does not hang on the role waited for over a quarter of its holders' checks")
	}
	for _, c := range keepers {
		c.expect("2 PUT a=open")
	}
	for _, c := range losers {
		if got := c.awaitEnd(); !errors.Is(got, rpctypes.ErrGRPCPermissionDenied) {
			t.Fatalf("a stream ended with %v", got)
		}
	}
}
