package auth

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// ImportUser stores a user of another store, and keeps u.
func ImportUser(b *backend.Batch, u *authpb.User) error {
	if err := CheckImportedName(u.Name); err != nil {
		return err
	}
	slices.Sort(u.Roles)
	(&user{User: u}).store(b)
	return nil
}

// ImportRole stores a role of another store, and keeps role.
func ImportRole(b *backend.Batch, role *authpb.Role) error {
	if err := CheckImportedName(role.Name); err != nil {
		return err
	}
	storeRole(b, role)
	return nil
}

// WithoutVoidPermissions drops those of one of etcd's roles that have no key. Early releases of 3.5 store such a one, which grants nothing there.
func WithoutVoidPermissions(role *authpb.Role) *authpb.Role {
	role.KeyPermission = slices.DeleteFunc(role.KeyPermission, func(p *authpb.Permission) bool { return len(p.Key) == 0 })
	return role
}

// CheckImportedName returns why a user or role of that name cannot be imported.
func CheckImportedName(name []byte) error {
	if len(name) == 0 || len(name) > schema.MaxKeyBytes {
		return fmt.Errorf("a user or role has a name of %d bytes, and Swapline allows 1 to %d", len(name), schema.MaxKeyBytes)
	}
	return nil
}

// ImportSettings sets whether authentication is enabled. The secret that signs claims is
// derived from seed, which must depend on all users and roles, and be as hard
// to guess as their salted password hashes.
func ImportSettings(b *backend.Batch, enabled bool, revision uint64, seed []byte) {
	a := settings{revision: max(revision, 1), epoch: sha256.Sum256(append([]byte("epoch"), seed...))}
	if secret := sha256.Sum256(append([]byte("secret"), seed...)); enabled {
		a.secret = secret[:]
	}
	a.store(b)
}
