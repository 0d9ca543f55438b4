package auth

import (
	"bytes"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Accounts are a store's users and roles, or changes to them.
type Accounts struct {
	Enabled              bool
	Revision             uint64
	Users                []*authpb.User
	Roles                []*authpb.Role
	GoneUsers, GoneRoles [][]byte
}

// What an item of encoded Accounts is.
const (
	itemUser = iota
	itemRole
	itemGoneUser
	itemGoneRole
)

// Status returns whether authentication is on, and etcd's auth revision.
func Status(r backend.Reader) (enabled bool, revision uint64, _ error) {
	a, err := loadSettings(r)
	return a.enabled, a.revision, err
}

// Append encodes a for [Mirror].
func (a Accounts) Append(b []byte) []byte {
	b = schema.AppendInt(schema.AppendInt(b, int64(protowire.EncodeBool(a.Enabled))), int64(a.Revision))
	for _, u := range a.Users {
		b = schema.AppendBytes(append(b, itemUser), appendMessage(nil, u))
	}
	for _, role := range a.Roles {
		b = schema.AppendBytes(append(b, itemRole), appendMessage(nil, role))
	}
	for _, name := range a.GoneUsers {
		b = schema.AppendBytes(append(b, itemGoneUser), name)
	}
	for _, name := range a.GoneRoles {
		b = schema.AppendBytes(append(b, itemGoneRole), name)
	}
	return b
}

func decodeAccounts(body []byte) (Accounts, error) {
	d := schema.Decoder{Rest: body}
	a := Accounts{Enabled: d.Uint() != 0, Revision: d.Uint()}
	for len(d.Rest) > 0 {
		var err error
		item, name := d.Uint(), bytes.Clone(d.Bytes())
		switch item {
		case itemUser:
			u := new(authpb.User)
			err = proto.Unmarshal(name, u)
			a.Users, name = append(a.Users, u), u.Name
		case itemRole:
			role := new(authpb.Role)
			err = proto.Unmarshal(name, role)
			a.Roles, name = append(a.Roles, role), role.Name
		case itemGoneUser:
			a.GoneUsers = append(a.GoneUsers, name)
		default:
			a.GoneRoles = append(a.GoneRoles, name)
		}
		d.Bad = d.Bad || err != nil || CheckImportedName(name) != nil
	}
	if d.Bad {
		return a, schema.ErrMalformed
	}
	return a, nil
}

// Mirror applies a command whose body is encoded [Accounts]. Tokens outlast all but a change of their user's password.
func Mirror(b *backend.Batch, c Command) (recheck []Subject, _ error) {
	changes, err := decodeAccounts(c.Body)
	if err != nil || len(c.Secret) == 0 {
		return nil, schema.ErrMalformed
	}
	before, err := loadSettings(b)
	if err != nil {
		return nil, err
	}
	a := edit{settings: before, batch: b}
	a.revision = max(changes.Revision, 1)
	for _, u := range changes.Users {
		if err := a.mirrorUser(u); err != nil {
			return nil, err
		}
	}
	for _, role := range changes.Roles {
		a.putRole(role)
		a.narrowed(string(role.Name))
	}
	for _, name := range changes.GoneUsers {
		b.Delete(schema.UserBucket, name)
		a.recheck = append(a.recheck, Subject{Name: string(name)})
	}
	for _, name := range changes.GoneRoles {
		b.Delete(schema.RoleBucket, name)
		a.narrowed(string(name))
	}
	if changes.Enabled != a.enabled {
		var secret []byte
		if changes.Enabled {
			secret = c.Secret
		}
		if err := a.setSecret(secret); err != nil {
			return nil, err
		}
	}
	a.commit(c)
	return a.recheck, nil
}

func (a *edit) mirrorUser(u *authpb.User) error {
	old, err := findUser(a.r, string(u.Name))
	next := &user{User: u, passwordSet: a.revision}
	if old != nil && bytes.Equal(old.Password, u.Password) {
		next.passwordSet = old.passwordSet
	}
	slices.Sort(u.Roles)
	a.putUser(next)
	return err
}
