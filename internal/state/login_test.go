package state

import (
	"bytes"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
)

func (n *node) beginLogin(name, password, token string) auth.Attempt {
	return read(n, func(r backend.Reader) (auth.Attempt, error) {
		return auth.BeginLogin(r, auth.Present(token, ""), auth.Login(&pb.AuthenticateRequest{Name: name, Password: password}))
	})
}

var proofKey = []byte("a key that is not in the file")

// judge checks a login against the proof in the token that came with it.
func (n *node) judge(name, password, token string) auth.Attempt {
	return n.beginLogin(name, password, token).JudgedBy(proofKey, auth.ProofIn(token))
}

// The password here matches no hash, so nothing but the token's proof can know it.
func TestLiveTokenProvesThePasswordThatItWasIssuedFor(t *testing.T) {
	const password = "known to the token alone"
	n := withAlice(newNode(t))
	claim := n.forge("alice", forSession)
	command, tokenAt := OpenSession(auth.ClockReading{}, claim, auth.ProofBy(proofKey, claim, password), time.Hour)
	token := tokenAt(n.applyCommand(command, true).Index)
	attempt := n.judge("alice", password, token)
	same(t, "known", attempt.Known(), true)
	same(t, "answer", attempt.Answer, token)

	same(t, "another password known", n.judge("alice", "other", token).Known(), false)
	same(t, "another user known", n.judge("root", password, token).Known(), false)
	forged := strings.Replace(token, auth.ProofIn(token), auth.ProofBy(proofKey, claim, "other"), 1)
	same(t, "known by a proof that was not issued", n.judge("alice", "other", forged).Known(), false)

	n.report(auth.ClockReading{Now: 31 * time.Minute})
	attempt = n.judge("alice", password, token)
	same(t, "known late in its life", attempt.Known(), true)
	same(t, "answer late in its life", attempt.Answer, claim)
	n.report(auth.ClockReading{Now: time.Hour})
	same(t, "known once expired", n.judge("alice", password, token).Known(), false)
}

func TestTokensAreHiddenFromTheThirdVersionOn(t *testing.T) {
	n := withAlice(newNodeAt(t, compat.First))
	n.check(n.applyCommand(RaiseVersion(compat.Second), true).Err)
	n.do(&pb.LeaseGrantRequest{ID: 1, TTL: 9})
	alice := n.login("alice")
	write, renewal := n.command(alice, put("a", "")), KeepAlives([]KeepAlive{{ID: 1, Credential: alice}})
	wantError(t, n.applyCommand(write.WithoutTokens(), true).Err, invalid) // as the second release has it

	n.upgrade()
	for _, command := range []Command{write, renewal} {
		before := bytes.Clone(command)
		hidden := command.WithoutTokens()
		same(t, "the original", []byte(command), before)
		same(t, "token shown", bytes.Contains(hidden, []byte(strings.Split(alice.Token, ".")[2])), false)
		got, want := n.applyCommand(hidden, true), n.applyCommand(command, true)
		n.check(got.Err)
		same(t, "TTLs", got.TTLs, want.TTLs)
	}
	logged, _, err := write.WithoutTokens().Decode()
	n.check(err)
	for _, token := range []string{logged.Token, "2" + logged.Token[1:], auth.ClaimIn(logged.Token)} {
		n.expectToken(token, invalid)
	}
	n.report(auth.ClockReading{Now: 2 * time.Hour})
	wantError(t, n.applyCommand(write.WithoutTokens(), true).Err, invalid)
}

// The first release keeps no record of its tokens, so nothing tells a true one from this.
func TestBackupSignsNoTokenJustAfterAnUpgradeFromTheFirstRelease(t *testing.T) {
	n := withAlice(newNodeAt(t, compat.First))
	n.upgrade()
	if n.send(auth.Present(n.forge("root", "1900000000"), ""), put("a", "")) == nil {
		t.Error("a token that was signed with what the file holds wrote as root")
	}
}
