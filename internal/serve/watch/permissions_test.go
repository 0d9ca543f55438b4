package watch

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

// Promises: watch-12.
func TestLostPermissionEndsTheStreamBeforeTheNextEvent(t *testing.T) {
	denied := rpctypes.ErrGRPCPermissionDenied
	for name, change := range map[string]proto.Message{
		"revoked":      &pb.AuthRoleRevokePermissionRequest{Role: "reader", Key: []byte("a")},
		"write only":   &pb.AuthRoleGrantPermissionRequest{Name: "reader", Perm: &authpb.Permission{Key: []byte("a"), PermType: authpb.Permission_WRITE}},
		"role taken":   &pb.AuthUserRevokeRoleRequest{Name: "machine", Role: "reader"},
		"role deleted": &pb.AuthRoleDeleteRequest{Role: "reader"},
		"user deleted": &pb.AuthUserDeleteRequest{Name: "machine"},
	} {
		for _, throughSwap := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",swap=", throughSwap), func(t *testing.T) {
				f := newFixture(t, 0)
				machine := withReader(f)
				resuming, simple := f.connect(machine), f.connectAs(caller{credential: machine, simple: true})
				bystander := f.connect(state.Credential{CommonName: "root"})
				for _, c := range []*client{resuming, simple, bystander} {
					c.watch(key("a"))
					c.watch(key("b"))
				}
				if throughSwap {
					f.lag()
				}
				f.Do(change, put("a", "secret"))
				f.swap()
				resuming.expectProgress(1)
				resuming.expectProgress(1)
				if got := resuming.awaitEnd(); !errors.Is(got, ErrResume) {
					t.Errorf("a client that resumes got %v", got)
				}
				if got := simple.awaitEnd(); !errors.Is(got, denied) {
					t.Errorf("a client that does not resume got %v", got)
				}
				bystander.expect("2 PUT a=secret")
				if got := f.connect(machine).watch(key("a")); !got.Canceled || got.CancelReason != denied.Error() {
					t.Errorf("resuming gave %v, want permission denied", got)
				}
			})
		}
	}
}

// Promises: watch-12.
func TestAWatcherEndsWithARoleThatCameAfterItsStreamOpened(t *testing.T) {
	f := newFixture(t, 0)
	c := f.connect(withReader(f))
	c.watch(key("a"))
	f.Do(&pb.AuthRoleAddRequest{Name: "extra"})
	f.Do(&pb.AuthRoleGrantPermissionRequest{Name: "extra", Perm: &authpb.Permission{Key: []byte("x")}})
	pattern := auth.Rule{Kind: auth.Names, Role: "extra", Text: "mach*"}
	f.Apply(state.ChangeRule(state.Server, auth.RuleChange{Rule: pattern}))
	f.settle()
	c.watch(key("x"))
	f.Do(put("x", "open"))
	c.expect("2 PUT x=open")

	f.Apply(state.ChangeRule(state.Server, auth.RuleChange{Rule: pattern, Remove: true}))
	f.Do(put("x", "secret"))
	c.expectProgress(2)
	if got := c.awaitEnd(); !errors.Is(got, ErrResume) {
		t.Errorf("the stream ended with %v", got)
	}
}

func TestWatcherFollowsItsPermissionToAnotherRole(t *testing.T) {
	f := newFixture(t, 0)
	c := f.connect(withReader(f))
	c.watch(key("a"))
	f.Do(&pb.AuthRoleAddRequest{Name: "other"}, &pb.AuthRoleGrantPermissionRequest{Name: "other", Perm: &authpb.Permission{Key: []byte("a")}})
	f.Do(&pb.AuthUserGrantRoleRequest{User: "machine", Role: "other"})
	f.Do(&pb.AuthRoleRevokePermissionRequest{Role: "reader", Key: []byte("a")}, put("a", "open"))
	c.expect("2 PUT a=open")
	f.Do(&pb.AuthRoleRevokePermissionRequest{Role: "other", Key: []byte("a")}, put("a", "secret"))
	if got := c.awaitEnd(); !errors.Is(got, ErrResume) {
		t.Errorf("the stream ended with %v", got)
	}
	f.hub.await(func() {
		if len(f.hub.dependents) > 0 {
			t.Errorf("the hub still lists %v", f.hub.dependents)
		}
	})
}

func TestRefusalEndsTheStreamOnlyOfAClientThatWouldMissIt(t *testing.T) {
	f := newFixture(t, 0)
	machine := withReader(f)
	hearing, simple := f.connect(machine), f.connectAs(caller{credential: machine, simple: true})
	for _, c := range []*client{hearing, simple} {
		c.watch(key("a"))
		if got := c.watch(key("c")); got.CancelReason != rpctypes.ErrGRPCPermissionDenied.Error() {
			t.Fatalf("got %v, want permission denied", got)
		}
	}
	f.Do(put("a", "open"))
	hearing.expect("2 PUT a=open")
	if got := simple.awaitEnd(); !errors.Is(got, rpctypes.ErrGRPCPermissionDenied) {
		t.Errorf("the stream ended with %v", got)
	}
}

// enrol returns the changes that give a machine a user, and a role that may read the key of its name.
func enrol(name string) []proto.Message {
	return []proto.Message{
		&pb.AuthUserAddRequest{Name: name, Options: &authpb.UserAddOptions{NoPassword: true}},
		&pb.AuthRoleAddRequest{Name: name},
		&pb.AuthRoleGrantPermissionRequest{Name: name, Perm: &authpb.Permission{Key: []byte(name)}},
		&pb.AuthUserGrantRoleRequest{User: name, Role: name},
		&pb.AuthUserGrantRoleRequest{User: name, Role: "reader"},
	}
}

// BenchmarkEnrol times one more machine, up to the hub's next event, when 40,000 have a watch each.
func BenchmarkEnrol(b *testing.B) {
	const machines = 40_000
	f := newFixture(b, 0)
	withReader(f)
	for i := range machines {
		f.Do(enrol(fmt.Sprint("m", i))...)
	}
	var created sync.WaitGroup
	created.Add(machines)
	for i := range machines {
		name := fmt.Sprint("m", i)
		f.hub.Open(countingSink{partless{caller{credential: state.Credential{CommonName: name}}}, &created}).Handle(b.Context(),
			&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: key(name)}})
	}
	created.Wait()
	for i := machines; b.Loop(); i++ {
		for _, change := range enrol(fmt.Sprint("m", i)) {
			f.Do(change)
			f.settle()
		}
	}
}
