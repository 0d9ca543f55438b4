package token

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/statetest"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A trio is the state of three voters, whose keepers all apply their commands to it directly.
type trio struct {
	*statetest.Store
	t      *testing.T
	ttl    time.Duration
	claim  string // root's
	closed atomic.Bool
	// behind is set while no file has caught up.
	behind atomic.Bool
	// watched, if set, lists the tokens of open watches for the keepers that start afterwards.
	watched func() []string
	// pin is the file of the keepers that start afterwards.
	pin func() *backend.View
}

func newTrio(t *testing.T, ttl time.Duration) *trio { return newTrioAt(t, ttl, compat.Newest) }

func newTrioAt(t *testing.T, ttl time.Duration, version compat.Version) *trio {
	c := &trio{Store: statetest.NewAt(t, version), t: t, ttl: ttl}
	c.pin = c.Pin
	var voters []state.Member
	for id := range uint64(3) {
		voters = append(voters, state.Member{ID: id + 1, PeerURLs: []string{fmt.Sprint("http://", id)}})
	}
	batch := c.Begin()
	foundErr := errors.Join(state.Found(batch, 1, voters), state.SetClusterVersion(batch, version))
	batch.Publish()
	hash, hashErr := bcrypt.GenerateFromPassword([]byte("secret"), bcrypt.MinCost)
	c.Do(&pb.AuthUserAddRequest{Name: "root", HashedPassword: base64.StdEncoding.EncodeToString(hash)},
		&pb.AuthUserGrantRoleRequest{User: "root", Role: "root"}, &pb.AuthEnableRequest{})
	view := c.Pin()
	defer view.Release()
	reply, err := state.Query(t.Context(), view, state.Credential{}, auth.Login(&pb.AuthenticateRequest{Name: "root", Password: "secret"}))
	if err := errors.Join(foundErr, hashErr, err); err != nil {
		t.Fatal(err)
	}
	c.claim = reply.(*pb.AuthenticateResponse).Token
	return c
}

// run starts a voter's keeper, whose wall clock is ahead by so many nanoseconds.
func (c *trio) run(member uint64, ahead *atomic.Int64) (_ *Keeper, stop func()) {
	k := NewKeeper(Options{
		TTL: c.ttl, Pin: c.pin, Member: func() uint64 { return member }, CaughtUp: func() bool { return !c.behind.Load() },
		Proofs: newProofs(new([]byte)),
		Wall:   func() time.Time { return time.Now().Round(0).Add(time.Duration(ahead.Load())) },
		Commit: func(ctx context.Context, command state.Command) state.Result {
			if c.closed.Load() {
				return state.Result{Err: rpctypes.ErrGRPCNoLeader}
			}
			return c.Apply(command)
		},
	})
	k.KeepHeld(c.watched)
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() { k.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	c.t.Cleanup(stop)
	return k, stop
}

func (c *trio) login(k *Keeper) state.Credential {
	token, err := k.Issue(c.t.Context(), c.claim, "secret", false)
	if err != nil {
		c.t.Fatal(err)
	}
	return state.Credential{Token: token}
}

func (c *trio) expectValid(what string, credential state.Credential, want bool) {
	c.t.Helper()
	view := c.Pin()
	defer view.Release()
	if err := state.MayRead(view, credential, []byte("key"), nil); (err == nil) != want {
		c.t.Fatalf("%s: got %v, want valid to be %t", what, err, want)
	}
}

// Promises: access-6.
func TestOneWrongWallClockEndsNoToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTrio(t, time.Minute)
		var right, wrong atomic.Int64
		wrong.Store(int64(2 * time.Hour))
		first, _ := c.run(1, &right)
		c.run(2, &right)
		third, stop := c.run(3, &wrong)
		tokens := []state.Credential{c.login(first), c.login(third)}
		for _, step := range []time.Duration{2 * time.Hour, -9 * time.Hour, 20 * time.Hour} {
			wrong.Add(int64(step))
			time.Sleep(5 * startPause)
			stop()
			wrong.Add(int64(step))
			third, stop = c.run(3, &wrong)
			time.Sleep(10 * startPause)
			tokens = append(tokens, c.login(third))
			for _, token := range tokens {
				c.expectValid(fmt.Sprint("after steps of ", step), token, true)
			}
		}
	})
}

func TestTimeWithoutAMajorityEndsNoTokenThatIsTried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ttl = 2 * time.Second
		c := newTrio(t, ttl)
		k, _ := c.run(1, new(atomic.Int64))
		c.run(2, new(atomic.Int64))
		busy, idle := c.login(k), c.login(k)
		for _, closed := range []bool{true, false} {
			c.closed.Store(closed)
			for end := time.Now().Add(2 * ttl); time.Now().Before(end); time.Sleep(ttl / 10) {
				k.Use(busy)
				c.expectValid("a token in use", busy, true)
			}
			c.expectValid("an idle token", idle, closed)
		}
	})
}

func TestAFloodOfLoginsOpensFewSessions(t *testing.T) {
	c := newTrio(t, time.Hour)
	k, _ := c.run(1, new(atomic.Int64))
	distinct := map[state.Credential]bool{}
	for range 3 * freshLogins {
		token := c.login(k)
		c.expectValid("a new token", token, true)
		distinct[token] = true
	}
	if len(distinct) != freshLogins {
		t.Errorf("%d sessions were opened, want %d", len(distinct), freshLogins)
	}
}

func TestMadeUpTokensCostBoundedMemory(t *testing.T) {
	k := NewKeeper(Options{TTL: time.Hour})
	for i := range 3 * shards * tokensInShard {
		k.Use(state.Credential{Token: "2." + strconv.Itoa(i)})
	}
	if kept := len(k.uses.take()); kept != shards*tokensInShard {
		t.Errorf("%d tokens were kept", kept)
	}
	if k.Use(state.Credential{Token: "2.later"}); len(k.uses.take()) != 1 {
		t.Error("a later use went unnoted")
	}
}

// BenchmarkUse times what a request pays to have its token's use noted, among 40,000 machines.
func BenchmarkUse(b *testing.B) {
	k := NewKeeper(Options{TTL: time.Hour})
	fleet := make([]state.Credential, 40_000)
	for i := range fleet {
		fleet[i].Token = fmt.Sprintf("2.%098d", i)
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i = (i + 7919) % len(fleet) {
		k.Use(fleet[i])
	}
}

func TestAfterARestartOnlyATokenThatMayHaveEndedWaitsForTheVote(t *testing.T) {
	const ttl = time.Hour
	c := newTrio(t, ttl)
	var ahead atomic.Int64
	k, stop := c.run(1, &ahead)
	old := c.login(k).Token
	stop()
	c.tick(ttl / 2)
	ahead.Store(int64(ttl / 2))
	k, stop = c.run(1, &ahead)
	young := c.login(k).Token
	stop()
	c.closed.Store(true)
	ahead.Add(int64(3 * ttl / 4))
	k, _ = c.run(1, &ahead)
	for _, behind := range []bool{true, false} {
		if c.behind.Store(behind); k.Unsure(young) || !k.Unsure(old) {
			t.Errorf("behind is %t: unsure of a token that has been idle for 45 minutes: %t, and for 75: %t", behind, k.Unsure(young), k.Unsure(old))
		}
	}
	c.behind.Store(true)
	if uncompared, _ := c.run(2, &ahead); !uncompared.Unsure(young) {
		t.Error("a voter is sure by a file that knows nothing of its wall clock")
	}
}
