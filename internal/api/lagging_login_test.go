package api_test

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Promises: lease-4, access-11.
func TestLoginsAtALaggingReplicaShareTheirRounds(t *testing.T) {
	const logins, rounds = 200, "swapline_read_rounds_total"
	h := start(t, cluster.Options{Size: 3, Proxy: true})
	leader, lagging := must(h.Leader(h.ctx)), h.follower()
	h.enableAuth(h.client(leader))
	held := h.loginOnce(lagging, "machine")
	h.SetLink(lagging, h.Others(leader, lagging)[0], cluster.Link{Delay: 10 * time.Millisecond})
	h.leaveBehind(leader, lagging)

	before := must(lagging.Metric(h.ctx, rounds))
	var fleet errgroup.Group
	for range logins {
		fleet.Go(func() error { return second(h.tryLogin(held, lagging, "machine", password)) })
	}
	h.expect("log in", fleet.Wait(), nil)
	if took := must(lagging.Metric(h.ctx, rounds)) - before; took >= logins {
		t.Errorf("%d logins took %v read rounds, so they went one at a time", logins, took)
	}
	h.expectPasswordsChecked(leader, lagging)
}

// leaveBehind cuts a follower's link to the leader, and returns once it reads through a peer.
func (h harness) leaveBehind(leader, lagging *cluster.Node) {
	h.SetLink(leader, lagging, cluster.Link{Cut: cluster.Reset})
	h.SetLink(lagging, leader, cluster.Link{Cut: cluster.Reset})
	unseen := h.loginOnce(leader, "root")
	h.expect("read through a peer", cluster.Poll(h.ctx, func() error { return h.readAs(unseen, lagging) }), nil)
}

// expectPasswordsChecked changes a password that the lagging replica's file goes on holding.
func (h harness) expectPasswordsChecked(leader, lagging *cluster.Node) {
	held := h.loginOnce(leader, "machine")
	must(h.login("root", leader).UserChangePassword(h.ctx, "machine", "rotated"))
	for login, want := range map[[2]string]error{
		{"machine", "rotated"}: nil, {"machine", password}: rpctypes.ErrAuthFailed, {"machine", ""}: rpctypes.ErrAuthFailed,
		{"nobody", "rotated"}: rpctypes.ErrAuthFailed, {"", "rotated"}: rpctypes.ErrAuthFailed,
	} {
		h.expect(fmt.Sprintf("log in as %q", login), second(h.tryLogin(held, lagging, login[0], login[1])), want)
	}
}

func TestReadLimitBindsALoginThatTheFileLacks(t *testing.T) {
	y := startTenancy(t)
	leader, lagging := y.leader(), y.follower()
	y.succeeds(lagging, "rate set-user machine --reads 0")
	y.SetLink(leader, lagging, cluster.Link{Cut: cluster.Reset})
	y.SetLink(lagging, leader, cluster.Link{Cut: cluster.Reset})
	readAs := func(user string) error {
		token := must(y.root.Authenticate(y.ctx, user, password)).Token
		_, err := y.clientWith(clientv3.Config{Token: token, TLS: y.ClientTLS()}, lagging).Get(y.ctx, "mine/key")
		return err
	}
	y.root = y.as("root", leader)
	y.expect("read through a peer", cluster.Poll(y.ctx, func() error { return readAs("root") }), nil)
	for range 5 {
		y.shows(fmt.Sprint(readAs("machine")), "rate limit")
	}
}
