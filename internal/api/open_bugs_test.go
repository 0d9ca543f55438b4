package api_test

import (
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestBelowVersion5AWaiterThatLeftBeforeItsTurnHoldsNothing(t *testing.T) {
	d := startDeparture(t, holdFourth)
	d.expect("unlock", d.holder.Unlock(d.ctx), nil)
	d.Heal()
	knownbug.Fails(t, d.holdsNothing())
}

func (d departure) holdsNothing() error {
	d.expect("write", cluster.Poll(d.ctx, func() error { return second(d.harness.client(d.cutOff).Put(d.ctx, "k", "v")) }), nil)
	time.Sleep(2 * time.Second) // for the withdrawal
	if must(d.client.Get(d.ctx, "l/", clientv3.WithPrefix())).Count > 0 {
		return errors.New("the call has failed, but its key holds")
	}
	return nil
}

// Promises: access-7.
func TestNewWatchWithAnExpiredTokenLeavesAGoClientsOpenWatchesAlone(t *testing.T) {
	h := start(t, cluster.Options{Size: 1, Flags: []string{"--auth-token-ttl=3"}})
	n := h.Node(0)
	h.enableAuth(h.client(n))
	client := h.clientWith(clientv3.Config{Token: must(h.client(n).Authenticate(h.ctx, "root", password)).Token}, n)
	open := h.watch(client, "a")
	for err := error(nil); err == nil; _, err = client.Get(h.ctx, "a") {
		time.Sleep(5 * time.Second) // each read extends the token
	}
	<-client.Watch(h.ctx, "b")
	must(h.login("root", n).Put(h.ctx, "a", "v"))
	var fault error
	if len((<-open).Events) == 0 {
		fault = errors.New("the open watch has ended")
	}
	knownbug.Fails(t, fault)
}
