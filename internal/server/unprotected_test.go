package server

import (
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Promises: access-4.
func TestUnprotectedListenerIsWarnedOfOnce(t *testing.T) {
	const warning = "neither mutual TLS nor authentication"
	for name, c := range map[string]struct {
		flag              string // which also listens on the wildcard
		tls, mutual, auth bool
		warnings          int
	}{
		"loopback":                    {},
		"clients":                     {flag: "--listen-client-urls", warnings: 1},
		"peers":                       {flag: "--listen-peer-urls", warnings: 1},
		"clients under TLS":           {flag: "--listen-client-urls", tls: true, warnings: 1},
		"clients under mutual TLS":    {flag: "--listen-client-urls", tls: true, mutual: true},
		"clients with authentication": {flag: "--listen-client-urls", auth: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			servers := clustertest.Start(t, cluster.Options{Size: 1, TLS: c.tls, MutualTLS: c.mutual})
			ctx := testContext(t)
			n := servers.Node(0)
			if c.auth {
				check(t, enableAuth(ctx, clustertest.Client(t, clientv3.Config{Endpoints: servers.Endpoints()})))
			}
			n.Kill()
			var flags []string
			own := map[string]string{"--listen-client-urls": n.ClientURL, "--listen-peer-urls": n.PeerURL}[c.flag]
			wildcard := strings.Replace(own, "127.0.0.1", "0.0.0.0", 1)
			if c.flag != "" {
				flags = []string{c.flag, wildcard}
			}
			check(t, n.StartWith(flags, nil))
			check(t, n.WaitHealthy(ctx))
			if c.warnings > 0 {
				check(t, cluster.Poll(ctx, func() error { return logHas(n, "urls="+wildcard) }))
			}
			time.Sleep(5 * joinPoll) // for one that should not come
			if got := strings.Count(n.Log(), warning); got != c.warnings {
				t.Errorf("it warned %d times, want %d:\n%s", got, c.warnings, n.Log())
			}
		})
	}
}
