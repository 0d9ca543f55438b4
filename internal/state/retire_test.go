package state

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

func (n *node) secret() []byte {
	return read(n, func(r backend.Reader) ([]byte, error) {
		stored, err := r.Get(schema.MetaBucket, []byte("auth"))
		settings := schema.Decoder{Rest: stored}
		settings.Uint()
		settings.Take(sha256.Size)
		return bytes.Clone(settings.Bytes()), err
	})
}

func (n *node) backupHolds(secret []byte) bool {
	checkpoint, err := n.Checkpoint(context.Background())
	n.check(err)
	defer checkpoint.Release()
	var image bytes.Buffer
	_, err = checkpoint.WriteTo(&image)
	n.check(err)
	return bytes.Contains(image.Bytes(), secret)
}

// retireSecret takes all the steps that are due, and calls between after each.
func (n *node) retireSecret(between func()) (steps int) {
	for ; read(n, auth.HasOldSecret); steps++ {
		n.check(n.applyCommand(RetireSecret(), true).Err)
		between()
	}
	return steps
}

// withCrowd adds enough users for a retirement to take three steps. They sort between "alice" and "zoe".
func withCrowd(n *node) *node {
	b := n.Begin()
	for i := range 2500 {
		addition := &pb.AuthUserAddRequest{Name: fmt.Sprint("machine-", i), HashedPassword: cheapHash}
		_, _, err := auth.Apply(b, addition, auth.Command{})
		n.check(err)
	}
	b.Publish()
	n.addUser("zoe", readWrite("a", ""))
	return n
}

func TestRetiringASecretDeletesItAndEndsNoToken(t *testing.T) {
	n := withCrowd(withAlice(newNodeAt(t, compat.First)))
	n.upgrade() // which copies the secret into the grace for bare claims
	old := n.secret()
	same(t, "the old secret is in a backup", n.backupHolds(old), true)
	var credentials []Credential
	logIn := func() {
		for _, name := range []string{"alice", "zoe"} {
			token := n.login(name)
			rights := read(n, func(r backend.Reader) (auth.Permissions, error) { return auth.PermissionsOf(r, token) })
			credentials = append(credentials, token, rights.Lasting)
		}
	}
	logIn()
	steps := n.retireSecret(func() {
		logIn()
		n.flush()
		// A change of the user empties the caches, so that the file decides.
		for _, name := range []string{"alice", "zoe"} {
			n.do(&pb.AuthUserGrantRoleRequest{User: name, Role: "root"}, &pb.AuthUserRevokeRoleRequest{Name: name, Role: "root"})
		}
		for _, c := range credentials {
			wantError(t, n.send(c, keys("a", "")), nil)
		}
	})
	same(t, "steps", steps, 3)
	same(t, "the old secret is in a backup", n.backupHolds(old), false)
	earlier := credentials[0].Token
	same(t, "the token that a login knows", n.beginLogin("alice", password, earlier).Held, earlier)

	before := n.secret()
	n.check(n.applyCommand(RetireSecret(), true).Err)
	same(t, "the secret after a step too many", n.secret(), before)
}

func TestTokensEndAsBeforeAroundTheRetirementOfTheirSecret(t *testing.T) {
	for name, changes := range map[string]func(*node){
		"a new password": func(n *node) { n.do(&pb.AuthUserChangePasswordRequest{Name: "alice", HashedPassword: cheapHash}) },
		"a new user of that name": func(n *node) {
			n.do(&pb.AuthUserDeleteRequest{Name: "alice"}, &pb.AuthUserAddRequest{Name: "alice", HashedPassword: cheapHash})
		},
		"disabling and enabling": func(n *node) { n.do(&pb.AuthDisableRequest{}, &pb.AuthEnableRequest{}) },
	} {
		for _, when := range []string{"before", "after"} {
			t.Run(name+" "+when, func(t *testing.T) {
				n := withAlice(newNodeAt(t, compat.Fifth))
				token := n.login("alice").Token
				n.upgrade()
				if when == "after" {
					n.retireSecret(func() {})
				}
				changes(n)
				n.retireSecret(func() {})
				n.expectToken(token, invalid)
				again := n.login("alice")
				read(n, func(r backend.Reader) (*auth.Principal, error) { return auth.Identify(r, again) })
			})
		}
	}
}

func TestSecretFromVersion6IsNotRetired(t *testing.T) {
	same(t, "at version 6", read(withAlice(newNodeAt(t, compat.Sixth)), auth.HasOldSecret), false)
	same(t, "at version 5", read(withAlice(newNodeAt(t, compat.Fifth)), auth.HasOldSecret), true)
	same(t, "with authentication off", read(newNodeAt(t, compat.Fifth), auth.HasOldSecret), false)
}
