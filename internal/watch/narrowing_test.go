package watch

import (
	"fmt"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/state"
)

// The limit is a quarter of what checking the holders takes, so it is the same on any machine.
func TestNarrowingAWidelyHeldRoleHoldsUpNoOtherWatch(t *testing.T) {
	const machines = 4000
	f := newFixture(t, 0)
	withReader(f)
	var created sync.WaitGroup
	for i := range machines {
		name := fmt.Sprint("m", i)
		f.Do(enrol(name)...)
		created.Add(1)
		f.hub.Open(countingSink{partless{caller{credential: state.Credential{CommonName: name}}}, &created}).Handle(t.Context(),
			&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: key(name)}})
	}
	created.Wait()
	bystander := f.connect(state.Credential{CommonName: "root"})
	bystander.watch(key("k"))
	f.settle()

	began := time.Now()
	f.Do(&pb.AuthRoleRevokePermissionRequest{Role: "reader", Key: []byte("b")}, put("k", "v"))
	bystander.expect("2 PUT k=v")
	waited := time.Since(began)
	f.hub.await(f.hub.settleDoubts)
	var fault error
	if all := time.Since(began); waited > all/4 {
		fault = fmt.Errorf("a watch that does not hang on the role waited for %v of the %v that its holders' checks took", waited, all)
	}
	knownbug.FailsAtTimes(t, fault)
}
