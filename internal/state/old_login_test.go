package state

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// A lagging replica of 9055fe2 passes a login on with an expiry in SimpleToken, and gives its client the reply.
func TestLoginFromTheThirdReleaseHasItsPasswordChecked(t *testing.T) {
	n := newNode(t)
	n.enableAuth()
	for login, want := range map[[2]string]error{
		{"root", password}: nil, {"root", "wrong"}: rpctypes.ErrGRPCAuthFailed, {"", "wrong"}: rpctypes.ErrGRPCAuthFailed,
	} {
		reply, err := n.query(Credential{}, &pb.InternalAuthenticateRequest{Name: login[0], Password: login[1], SimpleToken: "1799999999"})
		if answer, _ := reply.(*pb.AuthenticateResponse); !errors.Is(err, want) || err == nil && answer.GetToken() == "" {
			t.Errorf("logging in as %q gave %v and %v", login, reply, err)
		}
	}
}
