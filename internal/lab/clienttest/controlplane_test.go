//go:build external

package clienttest

import (
	"context"
	"errors"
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

// A controlPlane is Kubernetes' own API server, controllers and scheduler, with made-up nodes and volumes.
type controlPlane struct {
	*swap
	apiAddress
	home      string // has the kubeconfig
	namespace string
}

const (
	kubeconfig = `{apiVersion: v1, kind: Config, current-context: test,
  clusters: [{name: test, cluster: {server: %q, certificate-authority: %q}}],
  users: [{name: test, user: {token: %q}}],
  contexts: [{name: test, context: {cluster: test, user: test}}]}`
	node = `{apiVersion: v1, kind: Node,
  metadata: {name: %[1]s, labels: {kubernetes.io/hostname: %[1]s, topology.kubernetes.io/zone: %[2]s}},
  status: {allocatable: {cpu: "%[3]d", memory: 1Ti, pods: "100"}}}`
	volume = `{apiVersion: v1, kind: PersistentVolume, metadata: {name: volume-%d},
  spec: {accessModes: [ReadWriteOnce], capacity: {storage: 1Ti}, csi: {driver: test, volumeHandle: none}}}`
	volumes = 60
)

func startControlPlane(t *testing.T) controlPlane {
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	t.Cleanup(cancel)
	c := controlPlane{namespace: "default", home: t.TempDir()}
	c.swap = &swap{t: t, ctx: ctx, Cluster: clustertest.Start(t, cluster.Options{Size: 1})}
	c.apiAddress = c.startAPIServerWith("--etcd-servers="+c.Node(0).ClientURL,
		"--feature-gates=PodTopologyLabelsAdmission=true", // as it is from Kubernetes 1.35 on
		"--disable-admission-plugins=ServiceAccount,TaintNodesByCondition,StorageObjectInUseProtection")
	config := filepath.Join(c.home, "kubeconfig")
	c.check(os.WriteFile(config, fmt.Appendf(nil, kubeconfig, c.url, c.ca.CertFile, adminToken), 0o600))
	c.awaitAPIServer(c.kubectl)

	// Zone a has the most nodes, and the emptiest, so only the chart's rules keep a majority out of it.
	var objects []string
	for i, zone := range strings.Split("aaaaabbcc", "") {
		cores := 16
		if zone == "a" {
			cores = 1000
		}
		objects = append(objects, fmt.Sprintf(node, fmt.Sprint("node-", i), zone, cores))
	}
	for i := range volumes {
		objects = append(objects, fmt.Sprintf(volume, i))
	}
	c.create("---\n" + strings.Join(objects, "\n---\n"))

	link, err := exec.LookPath("kube-apiserver")
	c.check(err)
	installed, err := filepath.EvalSymlinks(link)
	c.check(err)
	start := func(program string, flags ...string) {
		flags = append(flags, "--kubeconfig="+config, "--leader-elect=false", "--secure-port=0", "--kube-api-qps=500")
		c.start(exec.CommandContext(ctx, filepath.Join(filepath.Dir(installed), program), flags...))
	}
	start("kube-controller-manager", "--pvclaimbinder-sync-period=1s",
		"--controllers=statefulset,disruption,job,garbagecollector,persistentvolume-binder")
	start("kube-scheduler", "--pod-max-in-unschedulable-pods-duration=1s")
	return c
}

// in returns the control plane for a subtest, which has a namespace to itself.
func (c controlPlane) in(t *testing.T, namespace string) controlPlane {
	c.swap, c.namespace = &swap{t: t, ctx: c.ctx}, namespace
	c.expect("created", c.kubectl("create namespace "+namespace))
	c.expect("labeled", c.kubectl("label namespace "+namespace+" pod-security.kubernetes.io/enforce=restricted"))
	return c
}

// command runs a program that takes kubectl's flag for the namespace.
func (c controlPlane) command(program, arguments string) *exec.Cmd {
	cmd := exec.CommandContext(c.ctx, program, append(strings.Fields(arguments), "--namespace="+c.namespace)...)
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + c.home, "KUBECONFIG=" + filepath.Join(c.home, "kubeconfig")}
	return cmd
}

func (c controlPlane) kubectl(arguments string) *exec.Cmd { return c.command("kubectl", arguments) }

func (c controlPlane) create(objects string) {
	c.t.Helper()
	cmd := c.kubectl("create -f -")
	cmd.Stdin = strings.NewReader(objects)
	c.expect("created", cmd)
}

// await repeats a command until it succeeds, and prints some text.
func (c controlPlane) await(want string, command func() *exec.Cmd) (printed string) {
	c.t.Helper()
	c.check(cluster.Poll(c.ctx, func() error {
		output, err := command().CombinedOutput()
		if err != nil || !strings.Contains(string(output), want) {
			return errors.Join(err, fmt.Errorf("want %q in: %s", want, output))
		}
		printed = string(output)
		return nil
	}))
	return printed
}

func (c controlPlane) awaitField(object, field, want string) {
	c.t.Helper()
	c.expect("met", c.kubectl("wait --timeout=5m "+object+" --for=jsonpath={"+field+"}="+want))
}

func (c controlPlane) refused(want string, cmd *exec.Cmd) {
	c.t.Helper()
	if output, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(output), want) {
		c.t.Fatalf("%s: %v; want a refusal with %q in:\n%s", cmd, err, want, output)
	}
}
