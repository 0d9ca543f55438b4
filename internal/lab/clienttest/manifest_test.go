//go:build external

package clienttest

import (
	"context"
	"encoding/json"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestKubernetesAcceptsTheManifestAndSwaplineItsArguments(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	s := &swap{t: t, ctx: ctx, Cluster: clustertest.Start(t, cluster.Options{Size: 1})}
	kubectl := s.startAPIServer(s.Endpoints()...)
	s.check(cluster.Poll(ctx, func() error { return kubectl("get --raw /readyz --request-timeout 5s").Run() }))
	s.expect("created", kubectl("create namespace store"))
	s.expect("labeled", kubectl("label namespace store pod-security.kubernetes.io/warn=restricted"))
	s.expect("statefulset.apps/swapline created", kubectl("apply -n store --validate=strict --warnings-as-errors -f ../../../packaging/kubernetes.yaml"))

	var args []string
	s.check(json.Unmarshal([]byte(s.expect("serve", kubectl("get -n store statefulset/swapline -o jsonpath={.spec.template.spec.containers[0].args}"))), &args))
	inPod := strings.NewReplacer("$(POD)", "swapline-1", "$(DOMAIN)", "swapline-peers.store.svc", "/var/lib/swapline", t.TempDir(),
		"0.0.0.0:2379", "127.0.0.1:0", "0.0.0.0:2380", "127.0.0.2:0", "0.0.0.0:2381", "127.0.0.3:0")
	for i, arg := range args {
		args[i] = inPod.Replace(arg)
	}
	s.expect("swapline-1", exec.CommandContext(ctx, clustertest.Binary(t), append(args, "--check")...))
}
