package state

import (
	"strings"

	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A principal is a caller with its rights worked out. It is immutable, and all
// the tokens of one user share it.
type principal struct {
	name        string // empty if no credential was given
	exists      bool   // a certificate can name a user that does not
	tolerated   bool   // and the first cluster version lets it do what any user may
	root        bool
	seal        string // see auth.sealOf
	roles       []string
	read, write spanUnion
}

// A grant is the keys that one role may use. All the role's holders share it.
type grant struct{ read, write spanSet }

var (
	unrestricted = &principal{root: true}
	anonymous    = &principal{}

	holders    epochCache[string, holder]     // by token
	claimants  epochCache[string, *principal] // by claim
	principals epochCache[string, *principal] // by user name
	grants     epochCache[string, grant]      // by role name
)

// identify returns the caller's rights in r. It fails for an invalid token.
func identify(r backend.Reader, c Credential) (*principal, error) {
	return identifyBy(r, c, auth.bearer)
}

func identifyBy(r backend.Reader, c Credential, checkToken func(auth, string) (*principal, error)) (*principal, error) {
	if c.server {
		return unrestricted, nil
	}
	a, err := loadAuth(r)
	switch {
	case err != nil:
		return nil, err
	case !a.enabled:
		return unrestricted, nil
	case c.Token != "":
		return checkToken(a, c.Token)
	case c.CommonName == "":
		return anonymous, nil
	}
	p, err := a.principal(c.CommonName)
	switch {
	case err != nil:
		return nil, err
	case c.seal != "" && c.seal != p.seal:
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	case p.exists:
		return p, nil
	}
	version, err := ClusterVersion(r)
	return &principal{name: p.name, tolerated: version == compat.First}, err
}

func (a auth) principal(name string) (*principal, error) {
	if p, found := principals.get(a.epoch, name); found {
		return p, nil
	}
	u, err := findUser(a.r, name)
	if err != nil {
		return nil, err
	}
	p := &principal{name: strings.Clone(name)}
	if u != nil {
		p.exists, p.root, p.seal, p.roles = true, u.has(rootRole), a.sealOf(u), u.Roles
	}
	for _, role := range p.roles {
		g, err := a.grant(role)
		if err != nil {
			return nil, err
		}
		p.read, p.write = p.read.with(g.read), p.write.with(g.write)
	}
	principals.put(a.epoch, p.name, p)
	return p, nil
}

func (a auth) grant(name string) (grant, error) {
	g, found := grants.get(a.epoch, name)
	if found {
		return g, nil
	}
	role, err := findRole(a.r, name)
	if err != nil {
		return g, err
	}
	for _, perm := range role.GetKeyPermission() {
		s := spanOf(perm.Key, perm.RangeEnd)
		if allows(perm.PermType, authpb.Permission_READ) {
			g.read.add(s)
		}
		if allows(perm.PermType, authpb.Permission_WRITE) {
			g.write.add(s)
		}
	}
	grants.put(a.epoch, name, g)
	return g, nil
}

func allows(granted, wanted authpb.Permission_Type) bool {
	return granted == wanted || granted == authpb.Permission_READWRITE
}
