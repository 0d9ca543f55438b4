package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state/auth"
)

// A moment has the roles of etcd's one user, and the key that each role allows.
type moment struct {
	held []string
	keys map[string]string
}

func (m moment) allows(key string) bool {
	return slices.ContainsFunc(m.held, func(role string) bool { return m.keys[role] == key })
}

// A changingDirectory reads steps from the lowest bit: a one takes it to its next moment, and a zero answers a call.
type changingDirectory struct {
	mu      sync.Mutex
	moments []moment
	steps   int
}

func (d *changingDirectory) now() moment {
	d.mu.Lock()
	defer d.mu.Unlock()
	for ; d.steps%2 == 1 && len(d.moments) > 1; d.steps /= 2 {
		d.moments = d.moments[1:]
	}
	d.steps /= 2
	return d.moments[0]
}

func (d *changingDirectory) user(_ context.Context, name string) (*authpb.User, error) {
	return &authpb.User{Name: []byte(name), Roles: d.now().held}, nil
}

func (d *changingDirectory) role(_ context.Context, name string) (*authpb.Role, error) {
	key, exists := d.now().keys[name]
	if !exists {
		return nil, rpctypes.ErrGRPCRoleNotFound
	}
	return &authpb.Role{Name: []byte(name), KeyPermission: []*authpb.Permission{{Key: []byte(key)}}}, nil
}

func (d *changingDirectory) list(t *testing.T) moment {
	var a auth.Accounts
	a.Roles, _ = getEach(t.Context(), []string{"a", "b"}, d.role)
	a.Users, _ = getEach(t.Context(), []string{"app"}, d.user)
	a, err := settle(t.Context(), d, a)
	if err != nil {
		t.Fatal(err)
	}
	listed := moment{a.Users[0].Roles, map[string]string{}}
	for _, r := range a.Roles {
		listed.keys[string(r.Name)] = string(r.KeyPermission[0].Key)
	}
	return listed
}

func TestAListingGivesAUserTheRightsOfOneMoment(t *testing.T) {
	type keys = map[string]string
	a, b, both := []string{"a"}, []string{"b"}, []string{"a", "b"}
	for name, moments := range map[string][]moment{
		"the user moves":       {{a, keys{"a": "k", "b": "k"}}, {both, keys{"a": "k", "b": "k"}}, {b, keys{"a": "k", "b": "k"}}},
		"its role is replaced": {{a, keys{"a": "k"}}, {both, keys{"a": "k", "b": "k"}}, {b, keys{"b": "k"}}},
		"the permission moves": {{both, keys{"a": "k", "b": ""}}, {both, keys{"a": "k", "b": "k"}}, {both, keys{"a": "", "b": "k"}}},
		"a former role gains":  {{a, keys{"a": ""}}, {nil, keys{"a": ""}}, {nil, keys{"a": "k"}}},
		"a later role loses":   {{nil, keys{"a": "k"}}, {nil, keys{"a": ""}}, {a, keys{"a": ""}}},
	} {
		for steps := range 1 << 9 {
			d := &changingDirectory{moments: moments, steps: steps}
			if listed := d.list(t); listed.allows("k") != moments[0].allows("k") {
				t.Errorf("%s, in steps %b: listed %v", name, steps, listed)
				break
			}
		}
	}
}

// A restlessDirectory's roles have another permission at each reading.
type restlessDirectory struct {
	held               []string
	changes, usersRead atomic.Int64
}

func (d *restlessDirectory) user(_ context.Context, name string) (*authpb.User, error) {
	if d.usersRead.Add(1) > 100 {
		return nil, errors.New("the listing does not end")
	}
	return &authpb.User{Name: []byte(name), Roles: d.held}, nil
}

func (d *restlessDirectory) role(_ context.Context, name string) (*authpb.Role, error) {
	return &authpb.Role{Name: []byte(name), KeyPermission: []*authpb.Permission{{Key: fmt.Append(nil, d.changes.Add(1))}}}, nil
}

func TestAListingEndsThoughHeldRolesKeepChanging(t *testing.T) {
	for most, held := range map[int64][]string{1: {"a"}, 4: {"a", "b"}} {
		d := &restlessDirectory{held: held}
		a, err := settle(t.Context(), d, auth.Accounts{Users: []*authpb.User{{Name: []byte("app"), Roles: held}}})
		if err != nil || d.usersRead.Load() > most || !slices.Equal(a.Users[0].Roles, held) || len(a.Roles) != len(held) {
			t.Errorf("the holder of %v was read %d times: %v, %v", held, d.usersRead.Load(), a, err)
		}
	}
}
