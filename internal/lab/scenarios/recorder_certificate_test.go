//go:build faults || external

package scenarios

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestRecorderTakesItsCertificateForACredential(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 1})
	authority := certstest.Authority(t, "authority")
	server, root := authority.Issue(t, "server"), authority.Issue(t, "root")
	n := s.Node(0)
	spare, err := s.SpareURL()
	s.must(err)
	secure := strings.Replace(spare, "http://", "https://", 1)
	s.must(n.StartWith([]string{
		"--listen-client-urls=" + n.ClientURL + "," + secure, "--cert-file=" + server.CertFile, "--key-file=" + server.KeyFile,
		"--trusted-ca-file=" + authority.CertFile, "--client-cert-auth",
	}, nil))
	s.whole(n)
	admin, ctx := clustertest.Client(t, clientv3.Config{Endpoints: []string{n.ClientURL}}), s.within(patience)
	_, err = admin.UserAdd(ctx, "root", "password")
	s.must(err)
	_, err = admin.UserGrantRole(ctx, "root", "root")
	s.must(err)
	_, err = admin.AuthEnable(ctx)
	s.must(err)

	// The verdict on waits depends on the machine, so only the one on credentials is judged.
	output, _ := exec.Command(clustertest.Binary(t), "torture", "record", "--endpoints", secure, "--duration", "3s", "--rate", "300",
		"--history", filepath.Join(t.TempDir(), "history.jsonl.gz"), "--cacert", authority.CertFile, "--cert", root.CertFile, "--key", root.KeyFile,
		"--user", "root", "--password", "password").CombinedOutput()
	if report := string(output); !strings.Contains(report, "acknowledged writes") || strings.Contains(report, "without a credential") {
		t.Error(report)
	}
}
