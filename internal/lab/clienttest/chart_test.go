//go:build external

package clienttest

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/seaweed"
)

const (
	chart       = "../../../packaging/chart"
	chartStore  = "3f9c1e07b2d84a65"
	leastValues = " --set image=swapline:new --set storeID=" + chartStore
)

// An installation is the chart in one namespace, and the manual's steps for it.
type installation struct {
	*kubelet
	values string
	scheme string
	tls    []string // for etcdctl and swapline
}

func newInstallation(c controlPlane) *installation {
	images := map[string]string{"swapline:new": clustertest.Binary(c.t), "swapline:next": clustertest.Binary(c.t)}
	return &installation{kubelet: startKubelet(c, images), values: leastValues, scheme: "http"}
}

func (i *installation) helm(verb, more string) *exec.Cmd {
	return i.command("helm", verb+" swapline "+chart+i.values+" "+more)
}

func (i *installation) roll() *exec.Cmd { return i.command(chart+"/roll", "swapline") }

func (i *installation) runTask(values string) {
	i.create(i.expect("Job", i.helm("template", values)))
	i.finishJobs()
}

// validate has the API server refuse any unknown field, and anything that it would warn of.
func (i *installation) validate(values string) {
	cmd := i.kubectl("create --dry-run=server --validate=strict --warnings-as-errors -f -")
	cmd.Stdin = strings.NewReader(i.expect("kind:", i.helm("template", values)))
	i.expect("created", cmd)
}

// checkCounters requires a counter on each voter's own volume for those.
func (i *installation) checkCounters(voters int) {
	i.check(cluster.Poll(i.ctx, func() error {
		kept, err := filepath.Glob(filepath.Join(i.otherDevice, "*", "*", "*.counter"))
		volumes := map[string]bool{}
		for _, path := range kept {
			volumes[filepath.Dir(path)] = true
		}
		if len(volumes) != voters {
			return errors.Join(err, fmt.Errorf("the counters' volumes hold %v", kept))
		}
		return nil
	}))
}

func (i *installation) finishJobs() {
	i.expect("met", i.kubectl("wait --for condition=complete --timeout 5m jobs --all"))
	i.expect("deleted", i.kubectl("delete jobs --all"))
}

func (i *installation) secret(name string, files ...string) {
	i.expect("created", i.kubectl("create secret generic "+name+" --from-file "+strings.Join(files, ",")))
}

// client runs etcdctl or swapline against one pod.
func (i *installation) client(program, pod string, arguments ...string) *exec.Cmd {
	arguments = append(arguments, "--endpoints="+i.scheme+"://"+i.address(pod, "2379"))
	return exec.CommandContext(i.ctx, program, append(arguments, i.tls...)...)
}

// put repeats its write, since the test is of the chart, and an election on a busy machine may fail a call.
func (i *installation) put(pod, value string) {
	i.await("OK", func() *exec.Cmd { return i.client("etcdctl", pod, "put", "k", value) })
}

func (i *installation) awaitValue(want string, pods ...string) {
	i.t.Helper()
	i.awaitServing(pods...)
	for _, pod := range pods {
		i.await(want, func() *exec.Cmd { return i.client("etcdctl", pod, "get", "k") })
	}
}

// members lists the voters' IDs. A voter that has lost its disk gets a new one.
func (i *installation) members() string {
	list := i.await("swapline-0", func() *exec.Cmd { return i.client("etcdctl", "swapline-0", "member", "list") })
	return fmt.Sprint(regexp.MustCompile(`(?m)^[0-9a-f]+,`).FindAllString(list, -1))
}

func voterPods(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint("swapline-", i))
	}
	return names
}

func TestTheChartOnKubernetes(t *testing.T) {
	t.Parallel()
	c := startControlPlane(t)
	t.Run("from the first start to a restore", func(t *testing.T) {
		t.Parallel()
		i := newInstallation(c.in(t, "new"))
		i.giveCertificates()
		i.giveBucket()
		i.values += " --set readReplicas.count=1"
		i.validate("--set task=init")
		i.validate("--set spares.count=1")
		i.runTask("--set task=init")
		i.expect("deployed", i.helm("install", ""))
		everyPod := append(voterPods(5), "swapline-reader-0", "swapline-archiver-0")
		i.awaitServing(everyPod...)
		i.put("swapline-reader-0", "before the rollout")
		i.checkZones()
		i.checkCounters(5)
		i.refused("one member at a time", i.helm("upgrade", "--set voters.count=3"))
		i.refused("would delete every replica", i.helm("upgrade", "--set task=init"))

		i.rollBesideAStuckVoter(5)
		i.awaitValue("before the rollout", everyPod...)
		i.loseEverythingAndRestore()
	})
	t.Run("puts no majority in one zone", func(t *testing.T) {
		t.Parallel()
		c := c.in(t, "crowded")
		oneZone := ` --set nodeSelector.topology\.kubernetes\.io/zone=a`
		c.expect("deployed", c.command("helm", "install swapline "+chart+leastValues+oneZone))
		c.check(cluster.Poll(c.ctx, func() error {
			reasons := c.expect("", c.kubectl("get pods -o jsonpath={..status.conditions[*].message}"))
			if strings.Count(reasons, "didn't match pod topology spread") != 3 {
				return fmt.Errorf("three of five voters should wait for other zones, but the scheduler says: %s", reasons)
			}
			return nil
		}))
	})
	t.Run("rolls voters that all crash", func(t *testing.T) {
		t.Parallel()
		c.in(t, "crashing").rollCrashingVoters()
	})
	t.Run("takes over from release 5", func(t *testing.T) {
		t.Parallel()
		newInstallation(c.in(t, "old")).takeOver()
	})
}

// rollCrashingVoters has no kubelet, and pods that fit no node. It only says of them what a kubelet would.
func (c controlPlane) rollCrashingVoters() {
	const install = "upgrade --install swapline " + chart + leastValues + " --set nodeSelector.no=node"
	const crashing = `{"status":{"phase":"Running","containerStatuses":[{"name":"swapline","restartCount":3,` +
		`"state":{"waiting":{"reason":"CrashLoopBackOff"}}}]}}`
	c.expect("deployed", c.command("helm", install))
	for _, pod := range voterPods(5) {
		c.awaitField("pod/"+pod, ".status.conditions[0].reason", "Unschedulable")
		c.expect("patched", c.kubectl("patch pod "+pod+" --subresource status --type merge -p "+crashing))
	}
	c.expect("deployed", c.command("helm", install+" --set image=swapline:next"))
	c.start(c.command(chart+"/roll", "swapline"))
	for _, pod := range voterPods(5) {
		c.await("swapline:next", func() *exec.Cmd { return c.kubectl("get pod " + pod + " -o jsonpath={..image}") })
	}
}

func (i *installation) giveCertificates() {
	for _, side := range []string{"client", "peer"} {
		ca := certstest.Authority(i.t, side+"-ca")
		own := ca.Issue(i.t, side)
		i.secret("swapline-"+side+"-tls", "tls.crt="+own.CertFile, "tls.key="+own.KeyFile, "ca.crt="+ca.CertFile)
		if side == "client" {
			root := ca.Issue(i.t, "root")
			i.scheme, i.tls = "https", []string{"--cacert=" + ca.CertFile, "--cert=" + root.CertFile, "--key=" + root.KeyFile}
		}
	}
}

func (i *installation) giveBucket() {
	storage := seaweed.New(i.t, "https")
	i.start(exec.Command(storage.Command[0], storage.Command[1:]...))
	private, public := filepath.Join(i.dir, "backup.key"), filepath.Join(i.dir, "backup.pub")
	printed := i.expect("age", exec.CommandContext(i.ctx, clustertest.Binary(i.t), "archive", "keygen", private))
	i.check(os.WriteFile(public, []byte(printed), 0o600))
	i.secret("swapline-shipping", storage.CredentialsFile, public, "ca.crt="+storage.CAFile)
	i.secret("swapline-restore", private)
	i.values += " --set archive.enabled=true,archive.bucket=s3://backups/prod,archive.endpoint=" + storage.Endpoint
	i.check(storage.MakeBucket(i.ctx))
}

func (i *installation) checkZones() {
	const zoneLabel = `topology\.kubernetes\.io/zone`
	zones := i.expect("a", i.kubectl(
		"get pods -l app.kubernetes.io/component=voter -o jsonpath={.items[*].metadata.labels."+zoneLabel+"}"))
	for _, zone := range []string{"a", "b", "c"} {
		if count := strings.Count(zones, zone); count < 1 || count > 2 {
			i.t.Fatalf("the voters are in the zones %s", zones)
		}
	}
	i.await(`"zone": "b"`, func() *exec.Cmd { // as the chart's notes advise, with no certificate
		return exec.CommandContext(i.ctx, clustertest.Binary(i.t), "status", "--json",
			"--endpoints", i.address("swapline-0", "2381"))
	})
}

// The kubelet fails the test if this takes a second voter down.
func (i *installation) rollBesideAStuckVoter(voters int) {
	members := i.members()
	i.set(func() { i.voters, i.stuck = voters, "swapline-1" })
	i.awaitField("pod/swapline-1", `.status.conditions[?(@.type=="Ready")].status`, "False")
	i.awaitField("pdb/swapline", ".status.currentHealthy", fmt.Sprint(voters-1))

	i.values += " --set image=swapline:next"
	i.expect("roll swapline", i.helm("upgrade", ""))
	roll := i.start(i.roll())
	roll.await("Waiting for swapline-1") // so it has tried to evict another
	i.set(func() { i.stuck = "" })
	roll.await("every pod of swapline is up to date and ready")

	images := i.expect(":next", i.kubectl("get pods -o jsonpath={..spec.containers[*].image}"))
	if strings.Contains(images, ":new") || i.members() != members {
		i.t.Fatalf("the pods run %s, and the members %s are now %s", images, members, i.members())
	}
}

func (i *installation) loseEverythingAndRestore() {
	i.put("swapline-0", "before the loss")
	fields := i.await("ModRevision", func() *exec.Cmd { return i.client("etcdctl", "swapline-0", "get", "k", "-wfields") })
	revision := regexp.MustCompile(`"ModRevision" : (\d+)`).FindStringSubmatch(fields)[1]
	acknowledged := time.Now()
	i.check(cluster.Poll(i.ctx, func() error {
		_ = i.client("etcdctl", "swapline-0", "put", "busy", "").Run() // an idle archive closes its files late
		metrics, err := cluster.Scrape(i.ctx, http.DefaultClient, "http://"+i.address("swapline-archiver-0", "2382"))
		if lag, found := metrics["swapline_shipping_lag_seconds"]; !found || lag+1 > time.Since(acknowledged).Seconds() {
			return errors.Join(err, fmt.Errorf("the shipper's lag is %v", lag))
		}
		return nil
	}))

	i.set(func() { i.voters = 0 })
	i.expect("deleted", i.kubectl("delete statefulset swapline --cascade=foreground"))
	for _, volume := range []string{" data-", " counter-"} {
		i.expect("deleted", i.kubectl("delete pvc"+volume+strings.Join(voterPods(5), volume)))
	}
	i.runTask("--set task=restore,restore.until=" + revision)
	i.expect("deployed", i.helm("upgrade", "--install"))
	i.awaitValue("before the loss", voterPods(5)...)
	i.put("swapline-0", "after the restore")
	i.awaitValue("after the restore", "swapline-reader-0", "swapline-archiver-0")
}

// takeOver follows the changelog's steps.
func (i *installation) takeOver() {
	released := clustertest.FifthRelease(i.t)
	i.set(func() { i.images["registry.invalid/swapline:VERSION"] = released })
	i.expect("created", i.kubectl("create configmap swapline --from-literal store-id="+chartStore))
	i.expect("created", i.kubectl("create -f testdata/release-5-init.yaml"))
	i.finishJobs()
	i.expect("created", i.kubectl("apply -f testdata/release-5.yaml"))
	i.awaitServing(voterPods(3)...)
	i.put("swapline-0", "from release 5")
	members := i.members()

	i.set(func() { i.voters = 3 })
	i.refused("one member at a time", i.helm("install", "--take-ownership"))
	i.values += " --set voters.count=3,voters.zones=false,tls.enabled=false"
	i.expect("labeled", i.kubectl("label pods -l app.kubernetes.io/name=swapline "+
		"app.kubernetes.io/instance=swapline app.kubernetes.io/component=voter"))
	i.expect("deleted", i.kubectl("delete statefulset swapline --cascade=orphan"))
	i.expect("deployed", i.helm("install", "--take-ownership --force-conflicts"))
	i.expect("every pod", i.roll())

	i.awaitValue("from release 5", voterPods(3)...)
	i.check(cluster.Poll(i.ctx, func() error {
		metrics, err := cluster.Scrape(i.ctx, http.DefaultClient, "http://"+i.address("swapline-0", "2381"))
		if version := metrics["swapline_cluster_version"]; version <= 5 {
			return errors.Join(err, fmt.Errorf("the cluster's version is %v", version))
		}
		return nil
	}))
	if now := i.members(); now != members {
		i.t.Fatalf("the members %s are now %s", members, now)
	}
}

// A volume may be tied to the zone in which it is first used.
func TestTheChartsTasksUseEveryVolumeOfTheirVoters(t *testing.T) {
	t.Parallel()
	c := controlPlane{swap: &swap{t: t, ctx: t.Context()}, home: t.TempDir(), namespace: "default"} // none runs
	const bucket = " --set archive.enabled=true,archive.bucket=s3://backups/prod,archive.endpoint=https://s3.invalid"
	for _, task := range []string{"init", "restore,restore.until=100"} {
		for _, want := range []string{"claimName: data-swapline-0", "claimName: counter-swapline-0"} {
			c.expect(want, c.command("helm", "template swapline "+chart+leastValues+bucket+" --set task="+task))
		}
	}
}

func TestTheChartRefusesBadValues(t *testing.T) {
	t.Parallel()
	c := controlPlane{swap: &swap{t: t, ctx: t.Context()}, home: t.TempDir(), namespace: "default"} // none runs
	render := func(more string) *exec.Cmd { return c.command("helm", "template swapline "+chart+leastValues+" "+more) }
	c.expect("kind: PrometheusRule", render(
		"--set spares.count=1,monitoring.enabled=true --set-file monitoring.alerts=../../../packaging/alerts.yaml"))
	for values, want := range map[string]string{
		"image=":                             "image is not set",
		"storeID=":                           "storeID is not set",
		"storeID=3f9c":                       "/storeID",
		"voters.count=2":                     "/voters/count",
		"clientsFrom=null":                   "clientsFrom",
		"tls.enabled=null":                   "enabled",
		"voters.cuont=3":                     "cuont",
		"dataSize=32":                        "/dataSize",
		"spares.after=soon":                  "/spares/after",
		"settings.data-dir=/tmp":             "settings.data-dir cannot be set",
		"tls.peerSecret=swapline-client-tls": "any client could act as a replica",
		"archive.bucket=backups":             "/archive/bucket",
		"archive.bucket=s3://backups":        "go together",
		"task=restore":                       "a restore needs",
		"monitoring.alerts=x":                "nothing would be scraped",
	} {
		c.refused(want, render("--set "+values))
	}
}
