package server

import (
	"context"
	"crypto/tls"
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestCheckRefusesAnExpiredCertificate(t *testing.T) {
	authority := certstest.Authority(t, "authority")
	good, expired := authority.Issue(t, "replica"), authority.IssueExpired(t, "replica")
	for _, sides := range [][2]certstest.Pair{{good, good}, {expired, good}, {good, expired}} {
		output, err := exec.Command(clustertest.Binary(t), "serve", "--check", "--data-dir", t.TempDir(),
			"--listen-client-urls=https://127.0.0.1:2379", "--cert-file", sides[0].CertFile, "--key-file", sides[0].KeyFile,
			"--listen-peer-urls=https://127.0.0.1:2380", "--peer-cert-file", sides[1].CertFile, "--peer-key-file", sides[1].KeyFile).CombinedOutput()
		if bad := sides[0].CertFile != sides[1].CertFile; (err != nil) != bad || strings.Contains(string(output), "expired at") != bad {
			t.Errorf("with an expired one %t: %v: %s", bad, err, output)
		}
	}
}

func TestExpiredCertificatesAreLogged(t *testing.T) {
	authority := certstest.Authority(t, "authority")
	own, peer := authority.Issue(t, "replica"), certstest.Authority(t, "peers").IssueExpired(t, "replica")
	n := clustertest.New(t, cluster.Options{Size: 1, TLS: true, Flags: []string{
		"--cert-file", own.CertFile, "--key-file", own.KeyFile, "--trusted-ca-file", authority.CertFile,
		"--peer-cert-file", peer.CertFile, "--peer-key-file", peer.KeyFile,
	}}).Node(0)
	check(t, n.Start())
	client := authority.IssueExpired(t, "machine").Trusting(authority)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	check(t, cluster.Poll(ctx, func() error {
		if conn, err := tls.Dial("tcp", strings.TrimPrefix(n.ClientURL, "https://"), client); err == nil {
			conn.Close()
		}
		if log := n.Log(); !strings.Contains(log, peer.CertFile+" expired at") || !strings.Contains(log, "certificate has expired") {
			return errors.New(log)
		}
		return nil
	}))
}
