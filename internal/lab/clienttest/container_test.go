//go:build external

package clienttest

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// A sandbox stands in for containers. It runs their commands as processes, with this machine's paths and addresses.
type sandbox struct {
	controlPlane
	objects namespaceAPI
	images  map[string]string // the binary for each
	// A voter refuses a counter that is on its data's device.
	dir, otherDevice string
	addresses        sync.Map
}

func newSandbox(c controlPlane, images map[string]string) *sandbox {
	s := &sandbox{controlPlane: c, objects: c.api(), images: images, dir: c.t.TempDir()}
	device := func(path string) uint64 {
		var stat syscall.Stat_t
		c.check(syscall.Stat(path, &stat))
		return stat.Dev
	}
	other := "/dev/shm"
	if device(other) == device(s.dir) {
		other = "/var/tmp"
	}
	var err error
	s.otherDevice, err = os.MkdirTemp(other, "counters")
	c.check(err)
	c.t.Cleanup(func() { os.RemoveAll(s.otherDevice) })
	return s
}

// address returns where a pod's port is on this machine. It stays the same when the pod is replaced, as its name does.
func (s *sandbox) address(pod, port string) string {
	reserve := sync.OnceValue(func() string { return clustertest.FreeAddress(s.t) })
	reserved, _ := s.addresses.LoadOrStore(pod+":"+port, reserve)
	return reserved.(func() string)()
}

// mount returns the directory that has a volume's files. A claim's lasts for as long as it has the same volume.
func (s *sandbox) mount(p pod, v podVolume) (string, error) {
	dir := filepath.Join(s.dir, p.Metadata.UID, v.Name)
	if name := v.PersistentVolumeClaim.ClaimName; name != "" {
		claim, err := get[struct{ Spec struct{ VolumeName string } }](s.ctx, s.objects, "persistentvolumeclaims/"+name)
		if err != nil {
			return "", err
		}
		dir = filepath.Join(s.dir, claim.Spec.VolumeName)
		if v.Name == "counter" {
			dir = filepath.Join(s.otherDevice, claim.Spec.VolumeName)
		}
		return dir, os.MkdirAll(filepath.Join(dir, "lost+found"), 0o700) // as a new file system has
	}
	if err := os.MkdirAll(dir, 0o700); err != nil || v.Secret.SecretName == "" {
		return dir, err
	}
	secret, err := get[struct{ Data map[string][]byte }](s.ctx, s.objects, "secrets/"+v.Secret.SecretName)
	if err != nil {
		return "", err
	}
	files := secret.Data
	if len(v.Secret.Items) > 0 {
		files = map[string][]byte{}
		for _, item := range v.Secret.Items {
			files[item.Path] = secret.Data[item.Key]
		}
	}
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), text, 0o400); err != nil {
			return "", err
		}
	}
	return dir, nil
}

// variables returns a container's environment, and a replacer for its $(NAME) references.
func (s *sandbox) variables(p pod, c container) (env []string, _ *strings.Replacer, _ error) {
	fields := map[string]string{"metadata.name": p.Metadata.Name, "metadata.namespace": s.namespace}
	for name, value := range p.Metadata.Labels {
		fields["metadata.labels['"+name+"']"] = value
	}
	var references []string
	for _, variable := range c.Env {
		value := strings.NewReplacer(references...).Replace(variable.Value)
		value = cmp.Or(value, fields[variable.ValueFrom.FieldRef.FieldPath])
		if from := variable.ValueFrom.ConfigMapKeyRef; from.Name != "" {
			settings, err := get[struct{ Data map[string]string }](s.ctx, s.objects, "configmaps/"+from.Name)
			if err != nil {
				return nil, nil, err
			}
			value = settings.Data[from.Key]
		}
		env = append(env, variable.Name+"="+value)
		references = append(references, "$("+variable.Name+")", value)
	}
	return env, strings.NewReplacer(references...), nil
}

// A process is a running container.
type process struct {
	*exec.Cmd
	log    string
	exited <-chan error
}

func (s *sandbox) run(p pod, c container, volumes map[string]string) (process, error) {
	env, references, err := s.variables(p, c)
	if err != nil {
		return process{}, err
	}
	var paths []string
	for _, mount := range c.VolumeMounts {
		paths = append(paths, mount.MountPath, volumes[mount.Name])
	}
	hosts := regexp.MustCompile(`(?:0\.0\.0\.0|([-\w]+)\.swapline-peers\.` + s.namespace + `\.svc):(\d+)`)
	here := func(text string) string {
		text = strings.NewReplacer(paths...).Replace(references.Replace(text))
		return hosts.ReplaceAllStringFunc(text, func(host string) string {
			parts := hosts.FindStringSubmatch(host)
			return s.address(cmp.Or(parts[1], p.Metadata.Name), parts[2])
		})
	}
	own := filepath.Join(s.dir, p.Metadata.UID, c.Name+"-container")
	if err := os.MkdirAll(own, 0o700); err != nil {
		return process{}, err
	}
	cmd := exec.Command(s.images[c.Image])
	for _, argument := range c.Args {
		cmd.Args = append(cmd.Args, here(argument))
	}
	cmd.Env = []string{"RUNTIME_DIRECTORY=" + own} // or it would use this machine's
	for _, variable := range env {
		cmd.Env = append(cmd.Env, here(variable))
	}
	log, err := os.Create(filepath.Join(own, "log"))
	if err != nil {
		return process{}, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	exited, err := cluster.StartChild(cmd, nil)
	return process{cmd, log.Name(), exited}, err
}

func (p process) String() string {
	text, _ := os.ReadFile(p.log)
	return fmt.Sprintf("%s last printed:\n%s", p.Cmd, text[max(0, len(text)-2000):])
}
