//go:build external

package clienttest

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// There is no kubelet, so the containers' arguments are run as processes, with this machine's paths and addresses.
func TestKubernetesAcceptsTheManifestsAndTheirArgumentsFoundAStore(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	s := &swap{t: t, ctx: ctx, Cluster: clustertest.Start(t, cluster.Options{Size: 1})}
	kubectl := s.startAPIServer(s.Endpoints()...)
	s.awaitAPIServer(kubectl)
	s.expect("created", kubectl("create namespace store"))
	s.expect("labeled", kubectl("label namespace store pod-security.kubernetes.io/warn=restricted"))
	const create, store = "create -n store --validate=strict --warnings-as-errors -f ../../../packaging/", "3f9c1e07b2d84a65"
	s.expect("job.batch/swapline-init created", kubectl(create+"kubernetes-init.yaml"))
	s.expect("statefulset.apps/swapline created", kubectl(create+"kubernetes.yaml"))

	spare := clustertest.New(t, cluster.Options{Size: 6}).Nodes() // for their ports
	pods, probes := spare[:3], spare[3:]
	counters, err := os.MkdirTemp("/dev/shm", "counters") // a second device
	s.check(err)
	t.Cleanup(func() { os.RemoveAll(counters) })
	runtime := t.TempDir()
	container := func(object string, i int) *exec.Cmd {
		var args []string
		s.check(json.Unmarshal([]byte(s.expect("--", kubectl("get -n store "+object+" -o jsonpath={.spec.template.spec.containers[0].args}"))), &args))
		here := []string{
			"http://$(POD).$(DOMAIN):2379", pods[i].ClientURL, "$(POD)", fmt.Sprint("swapline-", i), "$(STORE_ID)", store,
			"http://0.0.0.0:2379", pods[i].ClientURL, "http://0.0.0.0:2380", pods[i].PeerURL, "http://0.0.0.0:2381", probes[i].ClientURL,
			"/var/lib/swapline/data", pods[i].DataDir, "/var/lib/counter", counters,
		}
		for j, pod := range pods {
			here = append(here, fmt.Sprintf("http://swapline-%d.$(DOMAIN):2380", j), pod.PeerURL)
		}
		for j, arg := range args {
			args[j] = strings.NewReplacer(here...).Replace(arg)
		}
		cmd := exec.CommandContext(ctx, clustertest.Binary(t), args...)
		cmd.Env = append(os.Environ(), "RUNTIME_DIRECTORY="+runtime)
		return cmd
	}
	s.expect(store, container("job/swapline-init", 0))
	for i := range pods {
		s.start(container("statefulset/swapline", i))
	}
	for i, probe := range probes {
		s.check(cluster.Poll(ctx, func() error { _, err := probe.Get(ctx, "/readyz"); return err }))
		s.expect("OK", exec.CommandContext(ctx, "etcdctl", "--endpoints", pods[i].ClientURL, "put", "k", "v"))
	}
	s.expect(store, exec.CommandContext(ctx, clustertest.Binary(t), "status", "--endpoints", pods[0].ClientURL))
	if kept, err := filepath.Glob(counters + "/*/*"); len(kept) < len(pods) {
		t.Errorf("the counters' volume holds %v: %v", kept, err)
	}
}
