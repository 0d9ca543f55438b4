// Package testbed gives a benchmark its servers: a cluster that it starts from
// any server command, or endpoints that are already running. Swapline and etcd
// get the same flags, and are observed through the same calls.
package testbed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/lab/network"
)

const (
	// startTimeout allows for etcd indexing a file of many gigabytes.
	startTimeout = 5 * time.Minute
	// adminTimeout bounds the set-up calls to a cluster that should be up.
	adminTimeout = 20 * time.Second
)

// Settings are what a benchmark needs of a cluster that it starts.
type Settings struct {
	Quota Bytes
	// Retention, if not zero, makes the log keep between that many entries and
	// twice as many.
	Retention  int
	Proxy      bool // for partitions
	Profiles   bool
	WholeFiles bool
	PreferZone bool     // the first zone leads
	Troubles   bool     // for a disk that hangs
	Roles      Roles    // for Options.ClientCerts
	Relay      []string // for Options.Link: a command that calls network.RunRelay
	Backup     string   // if set, the voters start from this file
}

// Testbed is the servers under test.
type Testbed struct {
	Cluster   *cluster.Cluster // nil if the servers were already running
	Dir       string           // of the cluster
	Target    client.Target    // for the load
	Users     client.Users
	Certified client.CertifiedUsers
	Network   *network.Network // nil on loopback
	Admin     *clientv3.Client // for everything else
	Replicas  []*Replica

	options    Options
	settings   Settings
	adminToken string
	rootLogin  string        // NAME:PASSWORD, once it has turned authentication on
	limits     *memoryLimits // nil without Options.Memory
}

// Open starts the voters or finds the servers, and waits until they answer.
func Open(ctx context.Context, options Options, settings Settings) (*Testbed, error) {
	t := &Testbed{options: options, settings: settings}
	open := t.start
	if options.Running() {
		open = t.find
	}
	if err := open(ctx); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

func (t *Testbed) start(ctx context.Context) error {
	command, err := ServerCommand(t.options.Server)
	if err != nil {
		return err
	}
	if t.settings.Troubles {
		if err := checkTroubles(command[0]); err != nil {
			return err
		}
	}
	if t.Dir, err = os.MkdirTemp(t.options.Dir, "swapline-bench-"); err != nil {
		return err
	}
	layout := cluster.Options{
		Command: command, Dir: t.Dir, Size: t.options.Replicas, NodeFlags: t.flags, WholeFiles: t.settings.WholeFiles,
		Proxy: t.settings.Proxy || t.delaysInProxies(), CPUs: t.options.ServerCPUs.List,
		TLS: t.options.TLS, MutualTLS: t.options.ClientCerts,
	}
	if t.options.Link > 0 {
		if err := t.openNetwork(); err != nil {
			return err
		}
		layout.Hosts = t.Network.Hosts
	}
	if t.options.Memory > 0 {
		if t.limits, err = limitMemory(t.options.Cgroup, filepath.Base(t.Dir), t.options.Replicas+t.options.ReadReplicas, t.options.Memory); err != nil {
			return err
		}
		t.limits.confine(&layout)
	}
	t.addEnv(&layout)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if t.Cluster, err = cluster.New(layout); err != nil {
		return err
	}
	if err := t.restore(ctx, command[0]); err != nil {
		return err
	}
	if err := t.Cluster.StartAll(); err != nil {
		return err
	}
	if err := t.Cluster.WaitHealthy(ctx); err != nil {
		return err
	}
	t.Target = client.Target{
		Endpoints: t.Cluster.Endpoints(), CAFile: t.Cluster.CAFile(), CertFile: t.Cluster.RootCertFile(),
	}
	return t.connect(t.Target.Endpoints)
}

// restore fills each voter's directory from the backup, if there is one. Swapline's backup is an image
// of its file, so the copies are laid out as the original was.
func (t *Testbed) restore(ctx context.Context, program string) error {
	if t.settings.Backup == "" {
		return nil
	}
	var restoring errgroup.Group
	for _, n := range t.Cluster.Nodes() {
		restoring.Go(func() error {
			cmd := exec.CommandContext(ctx, program,
				"snapshot", "restore", t.settings.Backup, "--keep-revision", "--data-dir", n.DataDir)
			if output, err := cmd.CombinedOutput(); err != nil {
				return fmt.Errorf("restore %s: %w: %s", n.Name, err, output)
			}
			return nil
		})
	}
	return restoring.Wait()
}

// ServerCommand splits a command at its spaces. An empty one means this
// binary's own server.
func ServerCommand(command string) ([]string, error) {
	if words := strings.Fields(command); len(words) > 0 {
		return words, nil
	}
	self, err := os.Executable()
	return []string{self, "serve"}, err
}

func (t *Testbed) flags(int) []string {
	flags := []string{fmt.Sprintf("--quota-backend-bytes=%d", cmp.Or(t.options.Quota, t.settings.Quota))}
	if n := t.settings.Retention; n > 0 {
		flags = append(flags, fmt.Sprintf("--snapshot-count=%d", n), fmt.Sprintf("--snapshot-catchup-entries=%d", n))
	}
	if t.settings.Profiles {
		flags = append(flags, "--enable-pprof")
	}
	return flags
}

func (t *Testbed) addEnv(layout *cluster.Options) {
	earlier := layout.NodeEnv
	layout.NodeEnv = func(index int) (env []string) {
		if earlier != nil {
			env = earlier(index)
		}
		env = append(env, t.zoneEnv(index)...)
		if t.settings.Troubles {
			env = append(env, "TROUBLES="+t.troubleDir(index))
		}
		return env
	}
}

func (t *Testbed) find(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	t.Target = client.Target{Endpoints: t.options.Endpoints, CAFile: t.options.CACert}
	if t.options.Certs != "" {
		if err := t.useCertificates(cluster.CertificateDir(t.options.Certs)); err != nil {
			return err
		}
	}
	if t.options.User != "" {
		name, password, _ := strings.Cut(t.options.User, ":")
		token, err := t.logIn(ctx, name, password)
		if err != nil {
			return err
		}
		t.Target.Token, t.adminToken = token, token
	}
	if err := t.connect(t.options.Monitored()); err != nil {
		return err
	}
	for _, r := range t.Replicas {
		err := cluster.Poll(ctx, func() error { // it may have only just been started
			_, err := r.Status(ctx)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// connect makes the administrator's clients anew.
func (t *Testbed) connect(monitored []string) (err error) {
	t.disconnect()
	admin := t.Target
	admin.Token = t.adminToken
	if t.Admin, err = admin.Client(quickReconnect); err != nil {
		return err
	}
	for i, endpoint := range monitored {
		r, err := newReplica(admin.Only(endpoint))
		if err != nil {
			return err
		}
		if t.Cluster != nil {
			r.Node = t.Cluster.Node(i)
			r.Name = r.Node.Name
		}
		t.Replicas = append(t.Replicas, r)
	}
	return nil
}

func (t *Testbed) disconnect() {
	if t.Admin != nil {
		_ = t.Admin.Close()
	}
	for _, r := range t.Replicas {
		r.close()
	}
	t.Admin, t.Replicas = nil, nil
}

// Restart stops every replica cleanly and starts it with another retention.
// It returns the time from the start until all of them were healthy.
func (t *Testbed) Restart(ctx context.Context, retention int) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	leader, err := t.Cluster.Leader(ctx)
	if err != nil {
		return 0, err
	}
	for _, n := range append(t.Cluster.Others(leader), leader) {
		if err := n.Terminate(ctx); err != nil {
			return 0, fmt.Errorf("stop %s: %w", n.Name, err)
		}
	}
	t.settings.Retention = retention
	began := time.Now()
	if err := t.Cluster.StartAll(); err != nil {
		return 0, err
	}
	err = t.Cluster.WaitHealthy(ctx)
	return time.Since(began), err
}

// Complete adds the read replicas, the authentication and the distance that the options ask
// for. It comes after loading, which they would only slow down.
func (t *Testbed) Complete(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if t.Cluster == nil {
		return t.admitCertifiedUsers(ctx)
	}
	for range t.options.ReadReplicas {
		if _, err := t.Cluster.AddReadReplica(); err != nil {
			return err
		}
	}
	if err := t.Cluster.WaitHealthy(ctx); err != nil {
		return err
	}
	t.Target.Endpoints = t.Cluster.Endpoints()
	if t.delaysInProxies() {
		t.Reconnect(0, t.Cluster.Nodes()...)
	}
	if t.options.Auth {
		if err := t.enableAuth(ctx); err != nil {
			return fmt.Errorf("turn authentication on: %w", err)
		}
	}
	return t.connect(t.Target.Endpoints)
}

// AwaitLevel waits until every endpoint has, in its own file, all that has
// been written so far. Until then a serializable read may rightly miss it.
func (t *Testbed) AwaitLevel(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	written, err := t.Admin.Get(ctx, dataset.Prefix)
	for i := 0; i < len(t.Target.Endpoints) && err == nil; i++ {
		err = awaitRevision(ctx, t.Target.Only(t.Target.Endpoints[i]), written.Header.Revision)
	}
	return err
}

func awaitRevision(ctx context.Context, target client.Target, revision int64) error {
	c, err := target.Client()
	if err != nil {
		return err
	}
	defer c.Close()
	return cluster.Poll(ctx, func() error {
		local, err := c.Get(ctx, dataset.Prefix, clientv3.WithSerializable())
		if err == nil && local.Header.Revision < revision {
			return fmt.Errorf("%s is at revision %d of %d", target.Endpoints[0], local.Header.Revision, revision)
		}
		return err
	})
}

// Leader waits for the monitored replica that says it leads.
func (t *Testbed) Leader(ctx context.Context) (*Replica, error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	var leader *Replica
	err := cluster.Poll(ctx, func() error {
		for _, leader = range t.Replicas {
			if status, err := leader.Status(ctx); err == nil && status.Leader == status.Header.GetMemberId() {
				return nil
			}
		}
		return errors.New("none of the monitored replicas leads")
	})
	return leader, err
}

// Crashed reports the replicas of its own cluster that died by themselves.
func (t *Testbed) Crashed() error {
	var crashes []error
	for _, r := range t.Replicas {
		if r.Node != nil {
			crashes = append(crashes, r.Node.Crashed())
		}
	}
	return errors.Join(crashes...)
}

// Close ends a cluster that Open started and, unless told to keep it, deletes
// its directory.
func (t *Testbed) Close() {
	t.disconnect()
	if t.Cluster != nil {
		t.Cluster.Close()
	}
	if t.Network != nil {
		t.Network.Close()
	}
	if t.Dir != "" && !t.options.Keep {
		_ = os.RemoveAll(t.Dir)
	}
	if t.limits != nil {
		t.limits.remove()
	}
}
