package api_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// Promises: access-7.
func TestNewWatchWithAnExpiredTokenLeavesAGoClientsOpenWatchesAlone(t *testing.T) {
	knownbug.Fails(t, watchPastAToken(t, func(h harness) string {
		return must(h.client(h.Node(0)).Authenticate(h.ctx, "root", password)).Token
	}))
}

// Promises: access-7.
func TestNewWatchWithAnExpiredTokenFromTheGatewayLeavesOpenWatchesAlone(t *testing.T) {
	if err := watchPastAToken(t, func(h harness) string {
		body := strings.NewReader(`{"name": "root", "password": "` + password + `"}`)
		reply, err := http.DefaultClient.Do(must(http.NewRequestWithContext(h.ctx, http.MethodPost, h.Node(0).ClientURL+"/v3/auth/authenticate", body)))
		h.expect("log in", err, nil)
		defer reply.Body.Close()
		var login struct{ Token string }
		h.expect("decode", json.NewDecoder(reply.Body).Decode(&login), nil)
		return login.Token
	}); err != nil {
		t.Error(err)
	}
}

func watchPastAToken(t *testing.T, logIn func(harness) string) error {
	h := start(t, cluster.Options{Size: 1, Flags: []string{"--auth-token-ttl=3"}})
	n := h.Node(0)
	h.enableAuth(h.client(n))
	client := h.clientWith(clientv3.Config{Token: logIn(h)}, n)
	open := h.watch(client, "a")
	for err := error(nil); err == nil; _, err = client.Get(h.ctx, "a") {
		time.Sleep(5 * time.Second) // each read extends the token
	}
	<-client.Watch(h.ctx, "b")
	must(h.login("root", n).Put(h.ctx, "a", "v"))
	if len((<-open).Events) == 0 {
		return errors.New("the open watch has ended")
	}
	return nil
}
