package server

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Promises: access-2.
func TestCheckRefusesABlankAuthorityForPeers(t *testing.T) {
	peers := certstest.Authority(t, "peers")
	own, path := peers.Issue(t, "replica"), filepath.Join(t.TempDir(), "swapline.yaml")
	for _, authority := range []string{peers.CertFile, ""} {
		check(t, os.WriteFile(path, []byte("listen-peer-urls: https://127.0.0.1:2380\npeer-transport-security:\n  cert-file: "+own.CertFile+
			"\n  key-file: "+own.KeyFile+"\n  trusted-ca-file: "+authority+"\n"), 0o600))
		output, err := exec.Command(clustertest.Binary(t), "serve", "--config-file", path, "--data-dir", t.TempDir(), "--check").CombinedOutput()
		if blank := authority == ""; (err != nil) != blank || strings.Contains(string(output), "is blank") != blank {
			t.Errorf("with the authority %q: %v: %s", authority, err, output)
		}
	}
}

func TestCheckRefusesANewVoterThatListsNoVoters(t *testing.T) {
	const listed, following = "--initial-cluster=default=http://localhost:2380", "--follow=http://localhost:12380"
	for _, peers := range []string{"", listed, following} {
		arguments := strings.Fields("serve --check --store-id=00000000000000aa " + peers)
		output, err := exec.Command(clustertest.Binary(t), append(arguments, "--data-dir", t.TempDir())...).CombinedOutput()
		refused := err != nil && strings.Contains(string(output), "list every voter")
		if refused != (peers == "") || !refused && err != nil {
			t.Errorf("with %q: %v: %s", peers, err, output)
		}
	}
}

// The test listens where the replica expects its fellow founder.
//
// Promises: access-2.
func TestReplicaDialsOnlyAnAllowedName(t *testing.T) {
	peers := certstest.Authority(t, "peers")
	own := peers.Issue(t, "replica")
	for _, name := range []string{"replica", "machine"} {
		listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{peers.Issue(t, name).Certificate}})
		check(t, err)
		t.Cleanup(func() { listener.Close() })
		n := clustertest.New(t, cluster.Options{Size: 1, TLS: true, Flags: []string{
			"--peer-cert-file", own.CertFile, "--peer-key-file", own.KeyFile, "--peer-trusted-ca-file", peers.CertFile, "--peer-cert-allowed-cn=replica",
		}}).Node(0)
		check(t, n.StartWith([]string{"--initial-cluster=" + n.Name + "=" + n.PeerURL + ",other=https://" + listener.Addr().String()}, nil))
		go func() { <-n.Exited(); listener.Close() }()
		conn, err := listener.Accept()
		check(t, err)
		if _, err := conn.Read(make([]byte, 1)); (err == nil) != (name == "replica") {
			t.Errorf("waiting for the first byte sent to %q: %v", name, err)
		}
		conn.Close()
	}
}

// relayAs passes connections on to a loopback port, from a source address and on sockets that a user owns.
func relayAs(t *testing.T, user int, source net.IP, to string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		runtime.LockOSThread() // a thread has its own user
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			// Only the outgoing socket is that user's, or the read replica would refuse the relay.
			_ = unix.Setfsuid(user)
			out, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: source}}).Dial("tcp", to)
			_ = unix.Setfsuid(0)
			if err != nil {
				in.Close()
				continue
			}
			go func() { _, _ = io.Copy(in, out); in.Close() }()
			go func() { _, _ = io.Copy(out, in); out.Close() }()
		}
	}()
	return listener.Addr().String()
}

// Promises: access-14.
func TestAnotherUserCannotFollowFromAnotherAddress(t *testing.T) {
	addresses, err := net.InterfaceAddrs()
	check(t, err)
	i := slices.IndexFunc(addresses, func(a net.Addr) bool {
		own, ok := a.(*net.IPNet)
		return ok && own.IP.To4() != nil && !own.IP.IsLoopback()
	})
	if i < 0 || os.Geteuid() != 0 {
		t.Skip("this needs root, to act as another user, and an address besides loopback")
	}
	c, ctx := clustertest.Start(t, cluster.Options{Size: 1}), testContext(t)
	voter := c.Node(0)
	followAs := func(user int) *cluster.Node {
		relay := relayAs(t, user, addresses[i].(*net.IPNet).IP, strings.TrimPrefix(voter.PeerURL, "http://"))
		n, err := c.AddReadReplica(&cluster.Node{PeerURL: "http://" + relay})
		check(t, err)
		return n
	}
	const nobody = 65534
	stranger := followAs(nobody)
	check(t, cluster.Poll(ctx, func() error {
		if !strings.Contains(voter.Log()+stranger.Log(), "belongs to user 65534") {
			return os.ErrDeadlineExceeded
		}
		return nil
	}))
	check(t, followAs(0).WaitHealthy(ctx))
	if _, err := stranger.Get(ctx, "/health"); err == nil {
		t.Error("the other user's read replica has the store")
	}
}

func TestAuthenticationIsNotEnabledBesideAnExposedReadReplica(t *testing.T) {
	ctx, c := t.Context(), clustertest.Start(t, cluster.Options{Size: 1})
	exposed, err := c.AddReadReplica()
	check(t, err)
	check(t, exposed.WaitHealthy(ctx))
	exposed.Kill()
	check(t, exposed.StartWith([]string{"--listen-peer-urls=" + strings.Replace(exposed.PeerURL, "127.0.0.1", "0.0.0.0", 1)}, nil))
	check(t, exposed.WaitHealthy(ctx))
	client := clustertest.Client(t, clientv3.Config{Endpoints: []string{c.Node(0).ClientURL}})
	_, added := client.UserAdd(ctx, "root", "secret")
	_, granted := client.UserGrantRole(ctx, "root", "root")
	check(t, errors.Join(added, granted))
	if _, err := client.AuthEnable(ctx); err == nil || !strings.Contains(err.Error(), exposed.Name) {
		t.Errorf("enabling authentication gave %v", err)
	}
}
