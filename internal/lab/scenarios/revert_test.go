//go:build faults || external

package scenarios

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func (s *stage) revert(n *node, args ...string) string {
	s.t.Helper()
	output, err := s.command(n, append([]string{"revert", "--prefix=/app/"}, args...)...)
	if err != nil {
		s.t.Fatalf("revert %v: %v: %s", args, err, output)
	}
	return output
}

func TestRevertShowsAndThenPutsBackWhatHasNotChangedSince(t *testing.T) {
	s := start(t, 1, "--max-txn-ops=3")
	n, ctx := s.Node(0), s.within(patience)
	client := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()})
	for _, id := range []string{"live", "ended"} {
		lease, err := client.Grant(ctx, 600)
		s.must(err)
		s.succeeds(client.Put(ctx, "/app/"+id, "old", clientv3.WithLease(lease.ID)))
	}
	var good int64
	for _, key := range []string{"/app/changed", "/app/deleted", "/app/contested", "/app/same", "/app0"} {
		good = s.put(n, key, "old")
	}
	before, err := client.Get(ctx, "/app/", clientv3.WithPrefix())
	s.must(err)
	for _, key := range []string{"/app/changed", "/app/contested", "/app/created", "/app/live", "/app0"} {
		s.put(n, key, "bad")
	}
	s.succeeds(client.Delete(ctx, "/app/deleted"))
	s.succeeds(client.Revoke(ctx, clientv3.LeaseID(before.Kvs[3].Lease)))
	seen := s.put(n, "/app/same", "old")

	to := fmt.Sprint("--to=", good)
	s.matches(s.revert(n, to), `\Arestore +/app/changed\nrestore +/app/contested\ndelete +/app/created\nrecreate +/app/deleted\n`+
		`skip +/app/ended .*lease has ended.*\nrestore +/app/live\n`+fmt.Sprintf(`Would put back: 5. Would skip: 1.* --to %d --seen %d --yes`, good, seen))
	if s.put(n, "/app/contested", "newer") != seen+1 {
		t.Fatal("showing the changes wrote something")
	}
	for range 2 {
		s.matches(s.revert(n, to, fmt.Sprint("--seen=", seen), "--yes"), `^skip +/app/contested .*changed meanwhile`, `: 4. Skipped: 2.`)
	}
	for key, want := range map[string]string{
		"/app/changed": "old", "/app/deleted": "old", "/app/live": "old", "/app/created": "", "/app/ended": "", "/app/contested": "newer", "/app0": "bad",
	} {
		s.expect(key, want, n)
	}
	if live, err := client.Get(ctx, "/app/live"); err != nil || live.Kvs[0].Lease != before.Kvs[4].Lease {
		t.Errorf("the key is not back on its lease: %v, %v", live, err)
	}

	s.succeeds(client.Compact(ctx, seen))
	s.eventually("the replica notes the time of a revision", func() error {
		_, err := admin.RevisionAt.Call(ctx, n.Conn(), admin.Moment{Ago: time.Millisecond})
		return err
	})
	for when, refusal := range map[string]string{
		fmt.Sprint(good): "history is gone", "24h": "known times only since", "999999": "still to come", "2999-01-01 00:00": "still to come", "soon": "not a duration",
	} {
		if output, err := s.command(n, "revert", "--prefix=/app/", "--yes", "--to", when); err == nil || !strings.Contains(output, refusal) {
			t.Errorf("--to %s: %v: %s", when, err, output)
		}
	}
}

// Promises: restore-9.
func TestRevertKeepsALaterDeletion(t *testing.T) {
	s := start(t, 1)
	n, ctx := s.Node(0), s.within(patience)
	client := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()})
	s.put(n, "/app/retired", "old")
	good := s.put(n, "/app/wanted", "old")
	s.succeeds(client.Delete(ctx, "/app/", clientv3.WithPrefix()))
	s.put(n, "/app/retired", "newer")
	s.succeeds(client.Delete(ctx, "/app/retired"))
	s.matches(s.revert(n, fmt.Sprint("--to=", good), fmt.Sprint("--seen=", good+1), "--yes"), `^skip +/app/retired .*changed meanwhile`)
	s.expect("/app/retired", "", n)
	s.expect("/app/wanted", "old", n)
}

func TestRevertNeedsOnlyTheRightsToItsPrefix(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	to := fmt.Sprint("--to=", s.put(n, "/app/key", "good"))
	s.put(n, "/app/key", "bad")
	s.rootAndApp(n)
	if output, err := s.command(n, "revert", "--everything", to, "--yes", "--user=app:SECRET"); err == nil || !strings.Contains(output, "permission denied") {
		t.Errorf("beyond its rights: %v: %s", err, output)
	}
	if output, err := s.command(n, "revert", "--everything", "--to=1ms"); err == nil || !strings.Contains(output, "--to: etcdserver: user name is empty") {
		t.Errorf("with no login: %v: %s", err, output)
	}
	s.matches(s.revert(n, to, "--yes", "--user=app:SECRET"), `\Arestore +/app/key\nPut back`)
}

func TestRevertToATimeAfterEveryMemberHasRestartedInTurn(t *testing.T) {
	s := start(t, 3)
	const noted = 2500 * time.Millisecond // members look once a second
	s.put(s.Node(0), "/app/key", "good")
	time.Sleep(noted)
	good := time.Now()
	s.put(s.Node(0), "/app/key", "bad")
	for _, n := range s.Nodes() {
		s.must(n.Terminate(s.within(patience)))
		s.run(n)
		s.whole(n)
		time.Sleep(noted)
	}
	s.matches(s.revert(s.Node(0), "--to", (time.Since(good)+time.Second).String()), `^restore +/app/key$`)
	s.revert(s.Node(1), "--to", good.Format(time.RFC3339Nano), "--yes")
	s.expect("/app/key", "good", s.Nodes()...)
}

// Promises: restore-9.
func TestRevertOverwritesNoConcurrentWriteAndOutlastsTheLeader(t *testing.T) {
	s := start(t, 3)
	const keys = 20_000
	leader, followers := s.roles()
	client, ctx := clustertest.Client(t, clientv3.Config{Endpoints: []string{followers[0].ClientURL}}), s.within(patience)
	name := func(i int) string { return fmt.Sprintf("/app/%06d", i) }
	for first := 0; first < keys; first += 100 {
		var puts []clientv3.Op
		for i := range 100 {
			puts = append(puts, clientv3.OpPut(name(first+i), "old"))
		}
		s.succeeds(client.Txn(ctx).Then(puts...).Commit())
	}
	deleted, err := client.Delete(ctx, "/app/", clientv3.WithPrefix())
	s.must(err)

	writing, stop := context.WithCancel(ctx)
	defer stop()
	var others sync.WaitGroup
	var written []string
	others.Go(func() {
		for i := 0; writing.Err() == nil && i < keys/2; i++ {
			if _, err := client.Put(writing, name(i*7919%keys), "newer"); err == nil {
				written = append(written, name(i*7919%keys))
			}
		}
	})
	others.Go(func() {
		<-client.Watch(writing, name(keys/10))
		leader.Kill()
	})
	s.revert(followers[1], fmt.Sprint("--to=", deleted.Header.Revision-1), fmt.Sprint("--seen=", deleted.Header.Revision), "--yes")
	stop()
	others.Wait()

	all, err := client.Get(ctx, "/app/", clientv3.WithPrefix())
	if s.must(err); all.Count != keys || len(written) == 0 {
		t.Fatalf("%d keys are back, beside %d writes", all.Count, len(written))
	}
	values := map[string]string{}
	for _, kv := range all.Kvs {
		values[string(kv.Key)] = string(kv.Value)
	}
	for _, key := range written {
		if values[key] != "newer" {
			t.Fatalf("%s was overwritten with %q", key, values[key])
		}
	}
}
