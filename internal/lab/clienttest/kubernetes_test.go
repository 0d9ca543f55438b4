//go:build external

package clienttest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
)

// startAPIServer runs kube-apiserver on the given endpoints, and returns a kubectl for it.
func (s *swap) startAPIServer(endpoints ...string) (kubectl func(arguments string) *exec.Cmd) {
	ca, dir := certstest.Authority(s.t, "ca"), s.t.TempDir()
	own, tokens := ca.Issue(s.t, "apiserver"), filepath.Join(dir, "tokens.csv")
	s.check(os.WriteFile(tokens, []byte("secret,admin,1,system:masters\n"), 0o600))
	spare, err := net.Listen("tcp", "127.0.0.1:0")
	s.check(err)
	s.check(spare.Close())
	_, port, _ := net.SplitHostPort(spare.Addr().String())

	s.start(exec.CommandContext(s.ctx, "kube-apiserver",
		"--etcd-servers="+strings.Join(endpoints, ","), "--etcd-compaction-interval=0",
		"--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none", "--secure-port="+port,
		"--tls-cert-file="+own.CertFile, "--tls-private-key-file="+own.KeyFile, "--token-auth-file="+tokens,
		"--service-account-key-file="+own.CertFile, "--service-account-signing-key-file="+own.KeyFile,
		"--service-account-issuer=test", "--service-cluster-ip-range=10.0.0.0/24", "--authorization-mode=RBAC"))
	return func(arguments string) *exec.Cmd {
		return exec.CommandContext(s.ctx, "kubectl", append(strings.Fields(arguments),
			"--kubeconfig=/dev/null", "--cache-dir="+dir, "--server=https://127.0.0.1:"+port, "--certificate-authority="+ca.CertFile, "--token=secret")...)
	}
}

func (s *swap) awaitAPIServer(kubectl func(arguments string) *exec.Cmd) {
	s.check(cluster.Poll(s.ctx, func() error {
		if output, err := kubectl("get --raw /readyz --request-timeout 5s").CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}))
}

// The API server knows only the replica that swaps, so it has no other to fall back on.
func TestKubernetes(t *testing.T) {
	t.Parallel()
	s := startSwap(t)
	kubectl := s.startAPIServer(s.victim.ClientURL)
	s.awaitAPIServer(kubectl)
	s.expect("created", kubectl("create namespace fleet"))
	watcher := s.start(kubectl("get configmaps -n fleet --watch --output-watch-events"))

	rounds := 0
	s.finish(func(round int) {
		name := fmt.Sprint("settings-", round)
		s.expect("created", kubectl("create configmap -n fleet "+name+" --from-literal colour=red"))
		s.expect("patched", kubectl("patch configmap -n fleet "+name+` -p {"data":{"colour":"blue"}}`))
		s.expect("blue", kubectl("get configmap -n fleet "+name+" -o jsonpath={.data.colour}"))
		s.expect("created", kubectl("create deployment -n fleet "+name+" --image none"))
		s.expect("scaled", kubectl("scale deployment -n fleet "+name+" --current-replicas 1 --replicas 3"))
		if listed := s.expect(name, kubectl("get configmaps -n fleet --chunk-size 1 -o name")); strings.Count(listed, "configmap/") != round+1 {
			t.Fatalf("round %d listed:\n%s", round, listed)
		}
		s.expect("deleted", kubectl("delete deployment -n fleet "+name))
		rounds++
	})
	for round := range rounds {
		watcher.await(fmt.Sprint("settings-", round))
	}
	s.expect("ok", kubectl("get --raw /readyz"))
}
