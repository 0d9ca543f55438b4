package state

import (
	"hash/maphash"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/swapline/swapline/internal/storage/backend"
)

// A principal is a caller with its rights worked out. It is immutable.
type principal struct {
	name        string // empty if no credential was given
	exists      bool   // a certificate can name a user that does not
	root        bool
	roles       []string
	read, write spanSet
}

var (
	unrestricted = &principal{root: true}
	anonymous    = &principal{}
)

// identify returns the caller's rights in r. It fails for an invalid token.
func identify(r backend.Reader, c Credential) (*principal, error) {
	if c.server {
		return unrestricted, nil
	}
	a, err := loadAuth(r)
	switch {
	case err != nil:
		return nil, err
	case !a.enabled:
		return unrestricted, nil
	case c == Credential{}:
		return anonymous, nil
	}
	shard := &principals[maphash.Comparable(principalSeed, c)%principalShards]
	if p := shard.get(a.epoch, c); p != nil {
		return p, nil
	}
	p, err := a.resolve(c)
	if err == nil {
		shard.put(a.epoch, c, p)
	}
	return p, err
}

func (a auth) resolve(c Credential) (*principal, error) {
	var u *user
	var err error
	if c.Token != "" {
		u, err = a.bearer(c.Token)
	} else {
		u, err = findUser(a.r, c.CommonName)
	}
	if err != nil {
		return nil, err
	}
	if u == nil {
		return &principal{name: strings.Clone(c.CommonName)}, nil
	}
	p := &principal{name: string(u.Name), exists: true, root: u.has(rootRole), roles: u.Roles}
	for _, name := range u.Roles {
		role, err := findRole(a.r, name)
		if err != nil {
			return nil, err
		}
		for _, perm := range role.GetKeyPermission() {
			p.add(perm)
		}
	}
	return p, nil
}

func (p *principal) add(perm *authpb.Permission) {
	s, both := spanOf(perm.Key, perm.RangeEnd), perm.PermType == authpb.Permission_READWRITE
	if both || perm.PermType == authpb.Permission_READ {
		p.read.add(s)
	}
	if both || perm.PermType == authpb.Permission_WRITE {
		p.write.add(s)
	}
}

// The cache holds 131,072 credentials: three for each machine of a large fleet.
const (
	principalShards   = 64
	principalsInShard = 2048
)

// principals remembers checked signatures and merged permissions. An entry is a
// pure function of its credential and of the auth state that its epoch digests,
// so it is right for any view of any file with that epoch, and is never used for
// another. That is why it can belong to the process, and needs no invalidation.
var (
	principals    [principalShards]principalShard
	principalSeed = maphash.MakeSeed()
)

type principalShard struct {
	mu      sync.RWMutex
	epoch   epoch
	entries map[Credential]*principal
}

func (s *principalShard) get(e epoch, c Credential) *principal {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.epoch != e {
		return nil
	}
	return s.entries[c]
}

func (s *principalShard) put(e epoch, c Credential, p *principal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.epoch != e || s.entries == nil || len(s.entries) == principalsInShard {
		s.epoch, s.entries = e, map[Credential]*principal{}
	}
	// The caller's strings may be parts of a larger buffer.
	s.entries[Credential{Token: strings.Clone(c.Token), CommonName: strings.Clone(c.CommonName)}] = p
}
