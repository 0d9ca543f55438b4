//go:build external

package clienttest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/wait"
)

const kubeletPeriod = 200 * time.Millisecond

// A kubelet runs one namespace's pods for all nodes, probes them and reports their state.
// It fails the test if a replica exits unasked, or if a voter is stopped while another is down.
type kubelet struct {
	*sandbox
	prober *http.Client

	mu   sync.Mutex
	pods map[string]*runningPod // by name
	// stuck is a pod whose processes do not run, as on a node that has failed.
	stuck string
	// voters is how many must serve, but for one, whenever a voter is stopped. Zero allows a full stop.
	voters int
}

type runningPod struct {
	pod
	processes []process
	// served is set once the pod has been ready. Readiness itself can lapse on a busy machine.
	served, stopping bool
	status           string // as last reported
}

func startKubelet(c controlPlane, images map[string]string) *kubelet {
	ctx, stop := context.WithCancel(c.ctx)
	c.swap = &swap{t: c.t, ctx: ctx}
	k := &kubelet{sandbox: newSandbox(c, images), pods: map[string]*runningPod{}}
	k.prober = &http.Client{Timeout: 2 * time.Second}
	var loop sync.WaitGroup
	loop.Go(func() {
		defer stop() // so that the test stops waiting
		for wait.Sleep(ctx, kubeletPeriod) {
			if err := k.sync(); err != nil && ctx.Err() == nil {
				c.t.Error(err)
				return
			}
		}
	})
	c.t.Cleanup(func() {
		stop()
		loop.Wait()
		for _, p := range k.pods {
			for _, process := range p.processes {
				if c.t.Failed() {
					c.t.Log(process)
				}
			}
			p.kill()
		}
	})
	return k
}

// set changes the kubelet's fields between two of its rounds.
func (k *kubelet) set(change func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	change()
}

func (k *kubelet) sync() error {
	list, err := get[struct{ Items []pod }](k.ctx, k.objects, "pods")
	if err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, listed := range list.Items {
		if listed.Spec.NodeName == "" {
			continue
		}
		p := k.pods[listed.Metadata.Name]
		if p == nil || p.Metadata.UID != listed.Metadata.UID {
			if p != nil && len(p.processes) > 0 {
				return fmt.Errorf("%s was replaced while it ran", p.Metadata.Name)
			}
			p = &runningPod{}
			k.pods[listed.Metadata.Name] = p
		}
		p.pod = listed
		if err := k.tend(p); err != nil {
			return fmt.Errorf("%s: %w", p.Metadata.Name, err)
		}
	}
	return nil
}

func (k *kubelet) tend(p *runningPod) error {
	if p.Metadata.DeletionTimestamp != "" {
		return k.terminate(p)
	}
	if p.Metadata.Name == k.stuck {
		p.kill()
		return k.report(p, "Running", "False")
	}
	if p.status == "Succeeded False" {
		return nil
	}
	if len(p.processes) == 0 {
		if err := k.launch(p); err != nil {
			return err
		}
	}
	for _, process := range p.processes {
		select {
		case err := <-process.exited:
			p.forget(process)
			if err != nil || p.Spec.RestartPolicy != "Never" {
				return errors.Join(err, fmt.Errorf("it exited. %v", process))
			}
			return k.report(p, "Succeeded", "False")
		default:
		}
	}
	for _, c := range p.Spec.Containers {
		if !k.passes(p, c, c.StartupProbe) || !k.passes(p, c, c.LivenessProbe) || !k.passes(p, c, c.ReadinessProbe) {
			return k.report(p, "Running", "False")
		}
	}
	p.served = true
	return k.report(p, "Running", "True")
}

func (k *kubelet) launch(p *runningPod) error {
	volumes := map[string]string{}
	for _, v := range p.Spec.Volumes {
		dir, err := k.mount(p.pod, v)
		if err != nil {
			return err
		}
		volumes[v.Name] = dir
	}
	for _, c := range p.Spec.Containers {
		started, err := k.run(p.pod, c, volumes)
		if err != nil {
			return err
		}
		p.processes = append(p.processes, started)
	}
	return nil
}

func (k *kubelet) passes(p *runningPod, c container, probe *probe) bool {
	if probe == nil {
		return true
	}
	for _, port := range c.Ports {
		if port.Name != probe.HTTPGet.Port {
			continue
		}
		address := k.address(p.Metadata.Name, strconv.Itoa(port.ContainerPort))
		response, err := k.prober.Get("http://" + address + probe.HTTPGet.Path)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	}
	return false
}

func (k *kubelet) report(p *runningPod, phase, ready string) error {
	if p.status == phase+" "+ready {
		return nil
	}
	p.status = phase + " " + ready
	const patch = `{"status": {"phase": %q, "conditions": [{"type": "Ready", "status": %q}]}}`
	path := "pods/" + p.Metadata.Name + "/status"
	_, err := k.objects.call(k.ctx, http.MethodPatch, path, fmt.Sprintf(patch, phase, ready))
	return err
}

// terminate signals a deleted pod's processes, and removes the pod once they have exited.
func (k *kubelet) terminate(p *runningPod) error {
	if !p.stopping {
		p.stopping = true
		if others := k.servingVoters(); p.mayVote() && len(p.processes) > 0 && others < k.voters-1 {
			return fmt.Errorf("it was stopped while only %d others of %d served", others, k.voters)
		}
		for _, process := range p.processes {
			_ = process.Process.Signal(syscall.SIGTERM) // it may have exited
		}
	}
	if len(p.processes) > 0 {
		select {
		case <-p.processes[0].exited: //nolint:errcheck // a stop that is slow on a busy machine ends with an error
			p.processes = p.processes[1:]
		default:
		}
		return nil
	}
	options := fmt.Sprintf(`{"gracePeriodSeconds": 0, "preconditions": {"uid": %q}}`, p.Metadata.UID)
	_, err := k.objects.call(k.ctx, http.MethodDelete, "pods/"+p.Metadata.Name, options)
	if errors.Is(err, errGone) {
		return nil
	}
	return err
}

func (k *kubelet) servingVoters() (count int) {
	for _, p := range k.pods {
		if p.mayVote() && p.served && !p.stopping && len(p.processes) > 0 {
			count++
		}
	}
	return count
}

// awaitServing waits until each of these pods has been ready.
func (k *kubelet) awaitServing(names ...string) {
	k.t.Helper()
	k.check(cluster.Poll(k.ctx, func() error {
		k.mu.Lock()
		defer k.mu.Unlock()
		for _, name := range names {
			if p := k.pods[name]; p == nil || !p.served || p.stopping {
				return fmt.Errorf("%s does not serve", name)
			}
		}
		return nil
	}))
}

func (p *runningPod) mayVote() bool {
	role := p.Metadata.Labels["app.kubernetes.io/component"]
	return role == "voter" || role == "spare"
}

func (p *runningPod) forget(exited process) {
	p.processes = slices.DeleteFunc(p.processes, func(other process) bool { return other.Cmd == exited.Cmd })
}

func (p *runningPod) kill() {
	for _, process := range p.processes {
		_ = process.Process.Kill()
		<-process.exited //nolint:errcheck // it was killed
	}
	p.processes, p.served = nil, false
}
