package auth

import (
	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Export visits every user and role, and returns what [ImportSettings] takes.
func Export(r backend.Reader, visitUser func(*authpb.User) error, visitRole func(*authpb.Role) error) (enabled bool, revision uint64, err error) {
	err = schema.Scan(r, schema.UserBucket, schema.Span{}, func(_, stored []byte) (bool, error) {
		u, err := decodeUser(stored)
		if err != nil {
			return false, err
		}
		blocked, err := isBlocked(r, string(u.Name))
		if err != nil {
			return false, err
		}
		if blocked { // no other store has blocks
			u.Roles = nil
		}
		return true, visitUser(u.User)
	})
	if err != nil {
		return false, 0, err
	}
	err = schema.Scan(r, schema.RoleBucket, schema.Span{}, func(name, _ []byte) (bool, error) {
		role, err := requireRole(r, string(name))
		if err != nil {
			return false, err
		}
		return true, visitRole(role)
	})
	if err != nil {
		return false, 0, err
	}
	a, err := loadSettings(r)
	return a.enabled, a.revision, err
}
