//go:build external

package clienttest

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// A rollout is the packaged StatefulSet under Kubernetes' own controllers. No pod runs, so the test plays the kubelet.
type rollout struct {
	*swap
	kubectl func(arguments string) *exec.Cmd
}

func (r rollout) startControllers() {
	apiServer, err := exec.LookPath("kube-apiserver")
	r.check(err)
	installed, err := filepath.EvalSymlinks(apiServer)
	r.check(err)
	config := "--kubeconfig=" + filepath.Join(r.t.TempDir(), "config")
	flags := map[string]string{}
	for _, flag := range r.kubectl("").Args {
		name, _, _ := strings.Cut(flag, "=")
		flags[name] = flag
	}
	for _, step := range [][]string{
		{"set-cluster", "test", flags["--server"], flags["--certificate-authority"]},
		{"set-credentials", "test", flags["--token"]},
		{"set-context", "test", "--cluster=test", "--user=test"},
		{"use-context", "test"},
	} {
		r.expect("test", exec.CommandContext(r.ctx, "kubectl", append([]string{config, "config"}, step...)...))
	}
	r.start(exec.CommandContext(r.ctx, filepath.Join(filepath.Dir(installed), "kube-controller-manager"), config,
		"--controllers=statefulset,disruption", "--leader-elect=false", "--secure-port=0"))
}

// await repeats a command until it succeeds, and prints some text.
func (r rollout) await(want string, command func() *exec.Cmd) {
	r.t.Helper()
	r.check(cluster.Poll(r.ctx, func() error {
		output, err := command().CombinedOutput()
		if err != nil || !strings.Contains(string(output), want) {
			return errors.Join(err, fmt.Errorf("want %q in: %s", want, output))
		}
		return nil
	}))
}

func (r rollout) awaitField(object, field, want string) {
	r.t.Helper()
	r.await(want, func() *exec.Cmd { return r.kubectl("get " + object + " -o jsonpath={" + field + "}") })
}

func (r rollout) setReady(pod, ready string) {
	status := `{"status":{"phase":"Running","conditions":[{"type":"Ready","status":"` + ready + `"}]}}`
	r.await("patched", func() *exec.Cmd {
		return r.kubectl("patch pod " + pod + " --subresource status --type merge -p " + status)
	})
}

// evict is the manual's step.
func (r rollout) evict(pod string) *exec.Cmd {
	cmd := r.kubectl("create --raw /api/v1/namespaces/default/pods/" + pod + "/eviction -f -")
	cmd.Stdin = strings.NewReader(`{"apiVersion":"policy/v1","kind":"Eviction","metadata":{"name":"` + pod + `"}}`)
	return cmd
}

func TestRolloutTakesNoVoterDownWhileAnotherIsUnready(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	r := rollout{swap: &swap{t: t, ctx: ctx, Cluster: clustertest.Start(t, cluster.Options{Size: 1})}}
	r.kubectl = r.startAPIServer(r.Endpoints()...)
	r.awaitAPIServer(r.kubectl)
	r.startControllers()
	r.await("created", func() *exec.Cmd { return r.kubectl("create serviceaccount default") })
	r.expect("created", r.kubectl("create -f ../../../packaging/kubernetes.yaml"))
	r.setReady("swapline-0", "False")
	r.setReady("swapline-1", "True")
	r.setReady("swapline-2", "True")
	r.awaitField("pdb/swapline", ".status.currentHealthy", "2")
	pods := func() string { return r.expect("", r.kubectl("get pods -o jsonpath={.items[*].metadata.uid}")) }
	before := pods()

	r.expect("updated", r.kubectl("set image statefulset/swapline swapline=registry.invalid/swapline:next"))
	r.awaitField("statefulset/swapline", ".status.observedGeneration", "2")
	output, _ := r.evict("swapline-2").CombinedOutput()
	if !strings.Contains(string(output), "disruption budget") || pods() != before {
		t.Fatalf("a sound voter was taken down beside an unready one. Its eviction said: %s", output)
	}

	r.setReady("swapline-0", "True")
	for _, pod := range []string{"swapline-2", "swapline-1", "swapline-0"} {
		r.await("Success", func() *exec.Cmd { return r.evict(pod) })
		r.awaitField("pod/"+pod, ".spec.containers[0].image", ":next")
		r.setReady(pod, "True")
	}
}
