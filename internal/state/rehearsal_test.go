package state_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

// One store applies each command at once. The other lags, and foresees the same answers.
func TestForecastIsExactPastAnyChangesOfRights(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(names ...string) string { return names[random.IntN(len(names))] }
		prompt, all := leasedStore(t)
		lagging, _ := leasedStore(t)
		all = append(all, state.KeepAlive{ID: 1, Credential: state.Credential{CommonName: "new"}})
		var backlog state.Backlog
		var waiting []state.Command
		for step := range 150 {
			user, role := pick("user", "new"), pick("role", "other")
			changes := []proto.Message{
				&pb.AuthUserAddRequest{Name: user, Options: &authpb.UserAddOptions{NoPassword: true}}, &pb.AuthUserDeleteRequest{Name: user},
				&pb.AuthRoleAddRequest{Name: role}, &pb.AuthRoleDeleteRequest{Role: role},
				&pb.AuthUserGrantRoleRequest{User: user, Role: role}, &pb.AuthUserGrantRoleRequest{User: user, Role: pick(role, "root")},
				&pb.AuthUserRevokeRoleRequest{Name: user, Role: pick(role, "root")},
				&pb.AuthRoleGrantPermissionRequest{Name: role, Perm: &authpb.Permission{PermType: authpb.Permission_Type(random.IntN(3)), Key: []byte("mine/a")}},
				&pb.AuthRoleRevokePermissionRequest{Role: role, Key: []byte("mine/a")},
			}
			cmd, err := state.Request(state.Credential{CommonName: pick("root", "root", "user")}, changes[random.IntN(len(changes))])
			if err != nil {
				t.Fatal(err)
			}
			if step%5 == 0 { // sessions come and expire, so that they are scanned too
				cmd, _ = state.OpenSession(auth.ClockReading{Now: time.Duration(step) * time.Second}, fmt.Sprint(step), 20*time.Second)
			}
			waiting = append(waiting, cmd, state.KeepAlives(all))
			index := prompt.Apply(cmd).Index
			want := prompt.Apply(state.KeepAlives(all)).TTLs

			view := lagging.Pin()
			backlog.Trim(view.Mark().Index)
			if err := backlog.Add(view, index, cmd); err != nil {
				t.Fatal(err)
			}
			if got, err := backlog.Foresee(view, all); err != nil || !slices.Equal(got, want) {
				t.Fatalf("seed %d, step %d: the forecast is %v (%v), but applying gives %v", seed, step, got, err, want)
			}
			view.Release()
			for ; len(waiting) > 0 && random.IntN(5) < 3; waiting = waiting[1:] {
				lagging.Apply(waiting[0])
			}
		}
	}
}
