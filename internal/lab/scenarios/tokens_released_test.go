//go:build external

package scenarios

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/state/auth"

	"github.com/swapline/swapline/internal/compat"
)

// Promises: access-5.
func TestTokensLastThroughARollingUpgrade(t *testing.T) {
	m := startReleased(t, 3, "--corrupt-check-time=1s")
	reader := m.addReader()
	m.enableRootLogin(m.Node(0))
	var tokens []context.Context
	loginEverywhere := func() {
		for _, n := range m.Nodes() {
			tokens = append(tokens, m.rootToken(n))
		}
		for _, token := range tokens {
			m.expectToken(token, nil, m.Nodes()...)
		}
	}
	for _, n := range append([]*node{reader}, m.Voters()...) {
		loginEverywhere()
		m.roll(m.current, n)
	}
	for _, n := range m.Nodes() {
		m.awaitMetric(n, clusterVersion, float64(compat.Newest))
	}
	loginEverywhere()
	m.awaitMetric(m.Node(0), "swapline_audits_total", m.metric(m.Node(0), "swapline_audits_total")+2)
	for _, n := range m.Nodes() {
		if strings.Contains(n.Log(), "cannot be trusted") {
			t.Errorf("%s set its disk aside", n.Name)
		}
	}
}

// Release 5 has kept release 4's secret, and its tokens that were in use.
//
// Promises: access-5, access-11.
func TestUpgradeDeletesTheKeyOfRelease4sTokensAndALoginReplacesThem(t *testing.T) {
	m := startBuild(t, clustertest.FourthRelease(t), 1)
	n := m.Node(0)
	m.enableRootLogin(n)
	old := m.rootToken(n)
	m.roll(clustertest.FifthRelease(t), n)
	m.awaitVersion(compat.Fifth, n)
	recent := m.rootToken(n)
	m.expectToken(old, nil, n)
	if !m.backupConfirmsGuess(n, old) {
		t.Fatal("the guess fails on release 5 too, so this test shows nothing")
	}

	m.roll(m.current, n)
	m.eventually("the key is gone", func() error {
		if m.backupConfirmsGuess(n, old) {
			return errors.New("a new backup confirms the password")
		}
		return nil
	})
	m.expectToken(old, nil, n)
	m.expectToken(recent, nil, n)
	login := &pb.AuthenticateRequest{Name: "root", Password: rootPassword}
	m.eventually("a new token", func() error { // a login keeps its token while the log is slow
		reply, err := pb.NewAuthClient(n.Conn()).Authenticate(old, login)
		if err == nil && auth.HasOldProof(reply.Token) {
			return errors.New("it got the old one back")
		}
		return err
	})
}

// backupConfirmsGuess reports whether any bytes of a new backup are the key of the proof in one of root's tokens.
func (m *mixed) backupConfirmsGuess(n *node, holder context.Context) bool {
	m.t.Helper()
	path := filepath.Join(m.t.TempDir(), "backup.db")
	m.must(n.SaveBackup(m.rootToken(n), path))
	backup, err := os.ReadFile(path)
	m.must(err)
	sent, _ := metadata.FromOutgoingContext(holder)
	token := sent.Get(rpctypes.TokenFieldNameGRPC)[0]
	keyBytes := len(rand.Text())
	for start := range len(backup) - keyBytes {
		if auth.ProofBy(backup[start:start+keyBytes], auth.ClaimIn(token), rootPassword) == auth.ProofIn(token) {
			return true
		}
	}
	return false
}
