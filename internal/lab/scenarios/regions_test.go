//go:build faults

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/wait"
)

const asRoot = "--user=root:SECRET"

// regions is a store with TLS and users, whose voters are in east, 80 ms from the read replicas in west.
type regions struct {
	*stage
	east, west []*node
	// command is the build that the operator runs.
	command string
	// givenUp counts the times that a client has stopped renewing a lease.
	givenUp atomic.Int64
}

// startRegions follows the manual, but for the registration.
func startRegions(t *testing.T, size int) *regions {
	t.Helper()
	return startRegionsWith(t, cluster.Options{Size: size})
}

func startRegionsWith(t *testing.T, options cluster.Options) *regions {
	t.Helper()
	var (
		s, size = new(regions), options.Size
		id      string
	)
	options.TLS, options.Flags = true, shortLog
	options.NodeFlags = func(index int) []string {
		if index >= 2*size {
			return nil
		} else if index >= size {
			return []string{"--store-id=" + id, "--region=west", "--zone=west"}
		}
		flags := []string{"--store-id=" + id, "--region=east", "--zone=east"}
		if len(s.west) > 0 {
			flags = append(flags, "--follow="+strings.Join(urlsOf(s.west, func(n *node) string { return n.PeerURL }), ","))
		}
		return flags
	}
	s.stage, s.command = layOut(t, options), clustertest.Binary(t)
	id, s.east = s.initStore(s.Node(0)), s.Nodes()
	s.must(s.StartAll())
	s.whole(s.east...)
	s.rootAndApp(s.east[0])
	for range size {
		s.succeeds(s.AddReadReplica())
	}
	s.west = s.Others(s.east...)
	s.connect()
	s.must(s.WaitHealthy(s.within(patience)))
	return s
}

func urlsOf(nodes []*node, url func(*node) string) (urls []string) {
	for _, n := range nodes {
		urls = append(urls, url(n))
	}
	return urls
}

func clientURL(n *node) string { return n.ClientURL }

func (s *regions) connect() {
	s.SetLinks(s.east, s.west, cluster.Link{Delay: 40 * time.Millisecond})
	s.SetLinks(s.west, s.east, cluster.Link{Delay: 40 * time.Millisecond})
}

func (s *regions) tryRegion(at []*node, args ...string) (string, error) {
	args = slices.Concat([]string{"region"}, args, []string{"--cacert", s.CAFile(), "--endpoints", strings.Join(urlsOf(at, clientURL), ",")})
	output, err := exec.CommandContext(s.within(patience), s.command, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	return string(output), err
}

// region repeats a command as root until it is no longer refused.
func (s *regions) region(at []*node, args ...string) (output string) {
	s.t.Helper()
	s.eventually(fmt.Sprint("swapline region ", args), func() (err error) {
		output, err = s.tryRegion(at, append(args, asRoot)...)
		return err
	})
	return output
}

// refuses requires that a command never succeeds. On a busy machine it may first be refused for another reason.
func (s *regions) refuses(why string, at []*node, args ...string) {
	s.t.Helper()
	s.eventually(fmt.Sprintf("swapline region %v is refused with %q", args, why), func() error {
		output, err := s.tryRegion(at, args...)
		if err == nil {
			s.t.Fatalf("swapline region %v is not refused with %q: %s", args, why, output)
		} else if strings.Contains(output, why) {
			return nil
		}
		return err
	})
}

func (s *regions) app(at []*node) (client *clientv3.Client) {
	s.t.Helper()
	s.eventually("a login", func() (err error) {
		client, err = clientv3.New(clientv3.Config{Endpoints: urlsOf(at, clientURL), TLS: s.ClientTLS(), Username: "app", Password: "SECRET", Logger: zap.NewNop()})
		return err
	})
	s.t.Cleanup(func() { _ = client.Close() })
	return client
}

// expectKeys judges the first answer. A read across the regions has little of its 300 ms to spare, so a busy machine may refuse it.
func (s *regions) expectKeys(client *clientv3.Client, want ...string) {
	s.t.Helper()
	var all *clientv3.GetResponse
	s.eventually("a read", func() (err error) {
		all, err = client.Get(s.within(requestTimeout), "/app/", clientv3.WithPrefix())
		return err
	})
	if !slices.EqualFunc(all.Kvs, want, func(kv *mvccpb.KeyValue, key string) bool { return string(kv.Key) == key }) {
		s.t.Errorf("the keys at %v are %v, want %q", client.Endpoints(), all.Kvs, want)
	}
}

// hold keeps a key on a lease of 10 s until the test ends. etcd's client gives a lease up after that long
// with no answer, though the cluster has kept it, so it is then asked again.
func (s *regions) hold(client *clientv3.Client, key string) {
	s.t.Helper()
	ctx := s.t.Context()
	s.eventually("a leased key", func() error {
		lease, err := client.Grant(ctx, 10)
		if err != nil {
			return err
		}
		var holder sync.WaitGroup
		s.t.Cleanup(holder.Wait)
		holder.Go(func() {
			var longest time.Duration
			for last := time.Now(); wait.Sleep(ctx, 10*time.Millisecond); {
				answers, _ := client.KeepAlive(ctx, lease.ID) // closed after an error
				for range answers {
					longest, last = max(longest, time.Since(last)), time.Now()
				}
				s.givenUp.Add(1)
			}
			s.t.Logf("keep-alives were answered at most %v apart", longest)
		})
		_, err = client.Put(ctx, key, "", clientv3.WithLease(lease.ID))
		return err
	})
}

func (s *regions) save(client *clientv3.Client, key string) (revision int64) {
	s.t.Helper()
	s.eventually("a write", func() error {
		reply, err := client.Put(s.within(requestTimeout), key, "yes")
		if err == nil {
			revision = reply.Header.Revision
		}
		return err
	})
	return revision
}

// longestPause returns the longest time without a write that one of the clients has during a story.
func (s *regions) longestPause(clients []*clientv3.Client, story func()) time.Duration {
	ctx, stop := context.WithCancel(s.t.Context())
	defer stop()
	var writers sync.WaitGroup
	pauses := make([]time.Duration, len(clients))
	for i, client := range clients {
		writers.Go(func() {
			for last := time.Now(); wait.Sleep(ctx, 10*time.Millisecond); {
				_, err := client.Put(ctx, "/app/counted", "")
				if pauses[i] = max(pauses[i], time.Since(last)); err == nil {
					last = time.Now()
				} else if ctx.Err() == nil {
					s.t.Logf("a write failed: %v", err)
				}
			}
		})
	}
	story()
	stop()
	writers.Wait()
	return slices.Max(pauses)
}

// Promises: region-1.
func TestPlannedSwitchAndBackKeepWritesLeasesWatchesAndTokens(t *testing.T) {
	s, ctx := startRegions(t, 3), t.Context()
	s.region(s.east, "register", "west", "replica-4", "replica-5", "replica-6")
	clients := []*clientv3.Client{s.app(s.east), s.app(s.west)}
	login, err := pb.NewAuthClient(s.east[0].Conn()).Authenticate(ctx, &pb.AuthenticateRequest{Name: "app", Password: "SECRET"})
	s.must(err)
	first := s.save(clients[0], "/app/counted")
	var watches []clientv3.WatchChan
	for i, client := range clients {
		s.hold(client, fmt.Sprint("/app/leased/", i))
		watches = append(watches, client.Watch(ctx, "/app/counted", clientv3.WithRev(first)))
	}

	s.underLoad(torture.Load{Seed: 1, Rate: 60, User: "root", Password: "SECRET", OthersCompact: true}, func() {
		began := time.Now()
		pause := s.longestPause(clients, func() {
			s.matches(s.region(s.east, "promote", "west"), `The primary is west`)
		})
		t.Logf("the switch took %v, and writes paused for at most %v", time.Since(began), pause)
		s.matches(s.region(s.west, "promote", "west"), `The primary is west`)
		s.matches(s.region(s.west, "status", "--check"), `west +replica-6 +voter +yes`, `east +replica-1 +read replica`)
		if s.givenUp.Load() > 0 {
			t.Error("a client gave its lease up in a switch without faults")
		}

		// On the way back the command is gone at once, a replica needs a file, and the voters are killed in turn.
		s.longestPause(clients, func() {
			s.refuses("the order stands", s.west, "promote", "east", "--wait=1ms", asRoot)
			s.must(s.east[2].Wipe())
			s.run(s.east[2])
			for _, n := range s.west {
				s.must(n.Restart())
				s.must(n.WaitHealthy(s.within(patience)))
			}
			s.matches(s.region(s.east, "status", "--check"), `The primary is east`, `west +replica-4 +read replica`)
		})
		if s.givenUp.Load() > 0 {
			t.Error("a client gave its lease up in a switch with crashes")
		}
	})

	last := s.save(clients[0], "/app/counted")
	for _, watch := range watches {
		for version, heard := int64(0), int64(0); heard < last; {
			reply, open := <-watch
			if s.must(reply.Err()); !open {
				t.Fatal("a watch has ended")
			}
			for _, e := range reply.Events {
				if version, heard = version+1, e.Kv.ModRevision; e.Kv.Version != version {
					t.Fatalf("a watcher got version %d in place of %d", e.Kv.Version, version)
				}
			}
		}
	}
	for _, n := range s.Nodes() {
		s.eventually(n.Name+" takes the first token, and has both leases", func() error {
			leased, err := pb.NewKVClient(n.Conn()).Range(torture.WithToken(ctx, login.Token), &pb.RangeRequest{Key: []byte("/app/leased/"), RangeEnd: []byte("/app/leased0")})
			if err == nil && leased.Count != 2 {
				t.Fatalf("%d of the leases are left", leased.Count)
			}
			return err
		})
		if strings.Contains(n.Log(), "quarantining it") {
			t.Errorf("%s gave up its disk", n.Name)
		}
	}
}

// Promises: region-2.
func TestForcedPromotionSaysWhatIsLostAndTheOldRegionYields(t *testing.T) {
	s, ctx := startRegions(t, 3), t.Context()
	s.region(s.west, "register", "west", "replica-4", "replica-5", "replica-6")
	east, west := s.app(s.east), s.app(s.west)
	kept := s.save(east, "/app/kept")
	s.expectKeys(s.app(s.west[:1]), "/app/kept")
	whole, err := s.AddReadReplica()
	s.must(err)
	partial, err := s.AddPartialReplica("/app/")
	s.must(errors.Join(err, s.WaitHealthy(s.within(patience))))
	s.refuses("a partial replica cannot be promoted", s.east, "register", "west", "replica-4", partial.Name, asRoot)
	s.refuses("promote without --force", s.west, "promote", "west", "--force", asRoot)

	s.Partition(cluster.BlackHole, s.west...)
	s.west[2].Kill()
	lost := s.save(east, "/app/lost")
	s.refuses("see --force", s.west, "promote", "west", "--timeout=1s", asRoot)
	s.refuses("name it in --give-up", s.west, "promote", "west", "--force", asRoot)
	s.matches(s.region(s.west, "promote", "west", "--force", "--give-up=replica-6", "--dry-run"), fmt.Sprintf(`up to revision %d\.`, kept), `last heard from a leader`, `no part.*replica-6`, `Nothing has changed`)
	s.refuses("permission denied", s.west, "promote", "west", "--force", "--user=app:SECRET")
	s.refuses("authentication failed", s.west, "promote", "west", "--force", "--user=root:WRONG")
	s.refuses("user name is empty", s.west, "promote", "west", "--force")
	s.matches(s.region(s.west, "status"), `The primary is east`, `replica-1 +unreachable`, `replica-4 +read replica +no`)

	began := time.Now()
	for range 2 { // as if the first had been interrupted
		s.matches(s.region(s.west, "promote", "west", "--force", "--give-up=replica-6"), fmt.Sprintf(`It kept every write up to revision %d,`, kept), `The primary is west`)
		t.Logf("promoted after %v", time.Since(began))
	}
	if raised := s.save(west, "/app/new"); raised < began.UnixMicro() {
		t.Errorf("the revision is %d, which is not raised as by a restore", raised)
	}
	if reply := <-west.Watch(ctx, "/app/kept", clientv3.WithRev(lost)); reply.CompactRevision <= lost {
		t.Errorf("a watcher from the old region gets %+v", reply)
	}

	s.connect()
	began = time.Now()
	for _, n := range s.east {
		s.awaitLog(n, "was promoted by force")
	}
	t.Logf("the old region yielded within %v", time.Since(began))
	s.run(s.west[2])
	s.eventually("all have their roles", func() error {
		if output := s.region(s.east, "status", "--check"); strings.Count(output, " voter ") != 3 || strings.Count(output, " read replica ") != 3 {
			return errors.New(output)
		}
		return nil
	})
	for _, n := range s.east {
		s.eventually(n.Name+" keeps its disk", func() error {
			_, err := os.Stat(filepath.Join(n.DataDir, "kept"))
			return err
		})
	}
	s.region(s.east, "promote", "east")
	s.must(s.WaitHealthy(s.within(patience)))
	for _, client := range []*clientv3.Client{east, s.app([]*node{whole}), s.app([]*node{partial})} {
		s.expectKeys(client, "/app/kept", "/app/new")
	}
}

// Promises: region-3.
func TestOnlyARegisteredStandbyIsPromotedOrYieldedTo(t *testing.T) {
	s := startRegions(t, 1)
	s.refuses("no standby is registered", s.west, "promote", "west", asRoot)
	s.refuses("no standby is registered", s.west, "promote", "west", "--force", asRoot)
	s.refuses("no standby is ready", s.east, "status", "--check", asRoot)
	s.refuses("must be another region", s.east, "register", "east", "replica-2", asRoot)
	s.refuses("name of a voter", s.east, "register", "west", "replica-1", asRoot)
	s.refuses("no read replica named", s.east, "register", "west", "nobody", asRoot)
	s.region(s.east, "register", "west", "replica-2")
	s.refuses("there is no region", s.east, "promote", "north", asRoot)
	s.refuses("only one", s.east, "register", "north", "replica-2", asRoot)
	s.refuses("the standby is", s.east, "unregister", "east", asRoot)
	s.refuses("only that region's replicas", s.east, "promote", "west", "--force", asRoot)
	for _, args := range [][]string{{"status"}, {"register", "west", "replica-2"}, {"unregister", "west"}, {"promote", "west"}} {
		s.refuses("permission denied", s.east, append(args, "--user=app:SECRET")...)
	}
	s.region(s.east, "promote", "west", "--dry-run")
	s.matches(s.region(s.east, "status", "--json"), `"serial":1,`)
	s.region(s.east, "promote", "west")
	s.region(s.east, "promote", "east")

	s.Partition(cluster.Reset, s.east...)
	s.region(s.east, "unregister", "west")
	s.region(s.west, "promote", "west", "--force")
	s.connect()
	s.must(s.east[0].Restart())
	s.must(s.east[0].WaitHealthy(s.within(patience)))
	if revision := s.save(s.app(s.east), "/app/key"); revision > 100 {
		t.Errorf("the primary has yielded, and is at revision %d", revision)
	}
}
