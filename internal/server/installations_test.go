package server

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

const kubeadmFlags = `--advertise-client-urls=https://127.0.0.1:CLIENT --cert-file=CERT --client-cert-auth=true --data-dir=data
	--initial-advertise-peer-urls=https://127.0.0.1:PEER --initial-cluster=node=https://127.0.0.1:PEER --key-file=KEY
	--listen-client-urls=https://127.0.0.1:CLIENT --listen-metrics-urls=http://127.0.0.1:METRICS --listen-peer-urls=https://127.0.0.1:PEER --name=node
	--peer-cert-file=CERT --peer-client-cert-auth=true --peer-key-file=KEY --peer-trusted-ca-file=AUTHORITY --snapshot-count=10000 --trusted-ca-file=AUTHORITY `

// Only paths and addresses differ from what each installation gives etcd.
func TestEtcdsInstallationsStartAReplica(t *testing.T) {
	const ports = " ETCD_LISTEN_CLIENT_URLS=http://127.0.0.1:CLIENT ETCD_LISTEN_PEER_URLS=http://127.0.0.1:PEER "
	for name, c := range map[string]struct{ flags, env, endpoint, logged string }{
		"kubeadm": {
			flags:    kubeadmFlags + "--feature-gates=InitialCorruptCheck=true --watch-progress-notify-interval=5s",
			endpoint: "https://127.0.0.1:CLIENT", logged: "setting=--feature-gates",
		},
		"older kubeadm": {
			flags:    kubeadmFlags + "--experimental-initial-corrupt-check=true --experimental-watch-progress-notify-interval=5s",
			endpoint: "https://127.0.0.1:CLIENT", logged: "setting=--initial-corrupt-check",
		},
		"Bitnami's chart": {
			env: ports + `ETCD_ON_K8S=yes ETCD_START_FROM_SNAPSHOT=no ETCD_DISASTER_RECOVERY=no ETCD_NAME=etcd-0 ETCD_DATA_DIR=data ETCD_LOG_LEVEL=info
				ALLOW_NONE_AUTHENTICATION=yes ETCD_AUTH_TOKEN=jwt,priv-key=/token/jwt-token.pem,sign-method=RS256,ttl=10m ETCD_AUTO_TLS=false
				ETCD_ADVERTISE_CLIENT_URLS=http://127.0.0.1:CLIENT,http://localhost:CLIENT ETCD_INITIAL_ADVERTISE_PEER_URLS=http://localhost:PEER
				ETCD_INITIAL_CLUSTER_TOKEN=etcd-cluster-k8s ETCD_INITIAL_CLUSTER_STATE=new ETCD_INITIAL_CLUSTER=etcd-0=http://localhost:PEER,
				ETCD_CLIENT_CERT_AUTH=false ETCD_TRUSTED_CA_FILE= ETCD_CLUSTER_DOMAIN=etcd-headless.default ETCD_PORT=tcp://127.0.0.1:CLIENT`,
			logged: "ETCD_ON_K8S",
		},
		"Debian's unit": {env: ports + "DAEMON_ARGS= ETCD_NAME=host ETCD_DATA_DIR=etcd/default", logged: "name=host data=etcd/default"},
		"etcd's sample": {flags: "--config-file etcd.yaml", logged: "setting=--max-wals"},
		"Milvus": {
			flags:  "-advertise-client-urls=http://127.0.0.1:CLIENT -listen-client-urls http://127.0.0.1:CLIENT --data-dir data",
			env:    ports + "ETCD_AUTO_COMPACTION_MODE=revision ETCD_AUTO_COMPACTION_RETENTION=1000 ETCD_QUOTA_BACKEND_BYTES=4294967296 ETCD_SNAPSHOT_COUNT=50000",
			logged: "data=data",
		},
		"a Unix socket": {flags: "--listen-client-urls unix://localhost:1 --listen-peer-urls http://127.0.0.1:PEER", endpoint: "unix://localhost:1", logged: "unix://localhost:1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, authority := t.TempDir(), certstest.Authority(t, "etcd-ca")
			own := authority.Issue(t, "node")
			fill := strings.NewReplacer(":CLIENT", ":"+freePort(t), ":PEER", ":"+freePort(t), ":METRICS", ":"+freePort(t), "=CERT", "="+own.CertFile, "=KEY", "="+own.KeyFile, "=AUTHORITY", "="+authority.CertFile).Replace
			sample, err := os.ReadFile("testdata/etcd.yaml")
			check(t, err)
			check(t, os.WriteFile(filepath.Join(dir, "etcd.yaml"), []byte(fill(string(sample))), 0o600))

			var log bytes.Buffer
			cmd := exec.Command(clustertest.Binary(t), strings.Fields("serve "+fill(c.flags))...)
			cmd.Dir, cmd.Env, cmd.Stderr = dir, strings.Fields(fill(c.env)), &log
			exited, err := cluster.StartChild(cmd, nil)
			check(t, err)
			config := clientv3.Config{Endpoints: []string{fill("http://127.0.0.1:CLIENT")}}
			if socket, isUnix := strings.CutPrefix(c.endpoint, "unix://"); isUnix {
				link := filepath.Join(os.TempDir(), "socket-"+rand.Text()) // the test's own directory may be too long a name
				check(t, os.Symlink(filepath.Join(dir, socket), link))
				defer os.Remove(link)
				config.Endpoints[0] = "unix://" + link
			} else if c.endpoint != "" {
				config.Endpoints[0], config.TLS = fill(c.endpoint), authority.Issue(t, "kube-apiserver-etcd-client").Trusting(authority)
			}
			client, ctx := clustertest.Client(t, config), testContext(t)
			err = cluster.Poll(ctx, func() error { _, err := client.Put(ctx, "k", "v"); return err })
			_ = cmd.Process.Kill()
			if exit := <-exited; exit == nil {
				t.Error("it ended by itself")
			}
			if err != nil || strings.Count(log.String(), c.logged) != 1 {
				t.Errorf("%v; want %q once in:\n%s", err, c.logged, &log)
			}
		})
	}
}

func TestCheckForeseesWhatWouldStopTheStart(t *testing.T) {
	dir, authority := t.TempDir(), certstest.Authority(t, "one")
	check(t, os.MkdirAll(filepath.Join(dir, "etcd", "member", "snap"), 0o700))
	check(t, os.WriteFile(filepath.Join(dir, "file"), nil, 0o600))
	own, expired := authority.Issue(t, "node"), filepath.Join(dir, "expired.pem")
	template := *own.Leaf
	template.NotAfter = time.Now().Add(-time.Minute)
	der, err := x509.CreateCertificate(rand.Reader, &template, authority.Leaf, own.PrivateKey.(*ecdsa.PrivateKey).Public(), authority.PrivateKey)
	check(t, err)
	check(t, os.WriteFile(expired, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer taken.Close()

	guarded := clustertest.Start(t, cluster.Options{Size: 1}).Node(0)
	client := clustertest.Client(t, clientv3.Config{Endpoints: []string{guarded.ClientURL}})
	save := func(name string) {
		stream, err := client.Snapshot(testContext(t))
		check(t, err)
		defer stream.Close()
		data, err := io.ReadAll(stream)
		check(t, errors.Join(err, os.WriteFile(filepath.Join(dir, name), data, 0o600)))
	}
	save("open.db")
	check(t, enableAuth(testContext(t), client))
	client = clustertest.Client(t, clientv3.Config{Endpoints: []string{guarded.ClientURL}, Username: "root", Password: "secret"})
	save("guarded.db")
	check(t, guarded.Terminate(testContext(t)))

	fill := strings.NewReplacer(":CLIENT", ":"+freePort(t), ":PEER", ":"+freePort(t), ":METRICS", ":"+freePort(t), "=CERT", "="+own.CertFile, "=KEY", "="+own.KeyFile, "=AUTHORITY", "="+authority.CertFile).Replace
	const reachable = "--listen-peer-urls https://0.0.0.0:PEER "
	for _, c := range []struct {
		flags, want string
		passes      bool
	}{
		{"--snapshot " + dir + "/open.db --listen-client-urls https://" + taken.Addr().String(), "a port is in use", true},
		{reachable, "refused if authentication is ever on", true},
		{reachable + "--data-dir " + guarded.DataDir, "authentication is on, but any client's certificate", false},
		{reachable + "--snapshot " + dir + "/guarded.db", "authentication is on, but any client's certificate", false},
		{"--snapshot " + dir + "/open.db --data-dir " + guarded.DataDir, "is not empty", false},
		{"--data-dir " + dir + "/etcd", "is an etcd data directory", false},
		{"--data-dir " + dir + "/file/data --snapshot " + dir + "/file", "cannot write in", false},
		{"--cert-file " + expired, "expired at", false},
		{"--listen-metrics-urls http://127.0.0.1:PEER", "a port of its own", false},
		{"--snapshot " + dir + "/file", "it is empty", false},
	} {
		output, err := swapline(t, strings.Fields(fill("serve --check "+kubeadmFlags+"--data-dir "+dir+"/new/data "+c.flags))...)
		if (err == nil) != c.passes || !strings.Contains(output, c.want) {
			t.Errorf("%s: %v; want %q in:\n%s", c.flags, err, c.want, output)
		}
	}
	if _, err := os.Stat(dir + "/new"); err == nil {
		t.Error("the check made a directory")
	}
}
