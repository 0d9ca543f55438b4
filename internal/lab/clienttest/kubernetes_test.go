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
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

const adminToken = "secret"

// An apiAddress says how to reach a kube-apiserver.
type apiAddress struct {
	url string
	ca  certstest.Pair
}

// startAPIServer runs kube-apiserver on the given endpoints, and returns a kubectl for it.
func (s *swap) startAPIServer(endpoints ...string) (kubectl func(arguments string) *exec.Cmd) {
	server, cache := s.startAPIServerWith("--etcd-servers="+strings.Join(endpoints, ",")), s.t.TempDir()
	return func(arguments string) *exec.Cmd {
		return exec.CommandContext(s.ctx, "kubectl", append(strings.Fields(arguments), "--kubeconfig=/dev/null",
			"--cache-dir="+cache, "--server="+server.url, "--certificate-authority="+server.ca.CertFile,
			"--token="+adminToken)...)
	}
}

func (s *swap) startAPIServerWith(flags ...string) apiAddress {
	ca := certstest.Authority(s.t, "ca")
	own, tokens := ca.Issue(s.t, "apiserver"), filepath.Join(s.t.TempDir(), "tokens.csv")
	s.check(os.WriteFile(tokens, []byte(adminToken+",admin,1,system:masters\n"), 0o600))
	address := clustertest.FreeAddress(s.t)
	_, port, _ := net.SplitHostPort(address)

	s.start(exec.CommandContext(s.ctx, "kube-apiserver", append(flags, "--etcd-compaction-interval=0",
		"--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none", "--secure-port="+port,
		"--tls-cert-file="+own.CertFile, "--tls-private-key-file="+own.KeyFile, "--token-auth-file="+tokens,
		"--service-account-key-file="+own.CertFile, "--service-account-signing-key-file="+own.KeyFile,
		"--service-account-issuer=test", "--service-cluster-ip-range=10.0.0.0/24", "--authorization-mode=RBAC")...))
	return apiAddress{"https://" + address, ca}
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
