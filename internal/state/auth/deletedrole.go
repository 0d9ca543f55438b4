package auth

// A role is gone from the moment of its deletion. Taking it out of every user's entry
// can take many steps, and until that is done, whoever reads a user leaves it out.

import (
	"bytes"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

var deletedRoleKey = []byte("deletedrole")

// DropRole takes a role from the users whose names are at or after from. It calls meet before
// each user, and stops at its first error. With a nil batch it only goes through them.
func DropRole(r backend.Reader, b *backend.Batch, role string, from []byte, meet func(name []byte, bytes int, holds bool) error) error {
	wanted := []byte(role)
	return schema.Scan(r, schema.UserBucket, schema.Span{From: from}, func(name, stored []byte) (bool, error) {
		if !bytes.Contains(stored, wanted) { // much quicker than decoding every user
			return true, meet(name, len(stored), false)
		}
		u, err := decodeUser(stored)
		if err != nil {
			return false, err
		}
		holds := u.has(role)
		if err = meet(name, len(stored), holds); err == nil && holds && b != nil {
			u.drop(role)
			u.store(b)
		}
		return true, err
	})
}

// EndRoleDeletion must follow the deletion of a role, once [DropRole] has been through all users.
func EndRoleDeletion(b *backend.Batch) { b.Delete(schema.MetaBucket, deletedRoleKey) }

func (u *user) dropDeletedRole(r backend.Reader) error {
	role, err := r.Get(schema.MetaBucket, deletedRoleKey)
	if role != nil {
		u.drop(string(role))
	}
	return err
}
