//go:build faults

package scenarios

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func (s *stage) nextResponse(watch clientv3.WatchChan) (response clientv3.WatchResponse) {
	s.t.Helper()
	select {
	case response = <-watch:
	case <-time.After(patience):
		s.t.Fatal("a watch hears nothing")
	}
	return response
}

// expectEvents requires the next events to be these, each as key=value<previous.
func (s *stage) expectEvents(watch clientv3.WatchChan, want ...string) {
	s.t.Helper()
	var got []string
	for len(got) < len(want) {
		response := s.nextResponse(watch)
		s.must(response.Err())
		for _, e := range response.Events {
			got = append(got, fmt.Sprintf("%s=%s<%s", e.Kv.Key, e.Kv.Value, e.PrevKv.GetValue()))
		}
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		s.t.Fatalf("the events are %q, and should be %q", got, want)
	}
}

func TestOneStreamWatchesInsideOutsideAndAcrossAPartialReplicasPrefixes(t *testing.T) {
	s := start(t, 3)
	partial := s.startPartial("k/in")
	leader, _ := s.roles()
	client, direct, ctx := s.goClient(partial), s.goClient(leader), s.within(patience)
	first := s.put(leader, "k/in", "0")
	s.put(leader, "k/out", "0")
	watch := func(prefix string) clientv3.WatchChan {
		return client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(first))
	}
	inside, outside, across := watch("k/in"), watch("k/out"), watch("k/")
	expect := func(now, before string) {
		t.Helper()
		in, out := "k/in="+now+"<"+before, "k/out="+now+"<"+before
		s.expectEvents(inside, in)
		s.expectEvents(outside, out)
		s.expectEvents(across, in, out)
	}
	expect("0", "")

	s.feederOfPartials().Kill()
	s.put(partial, "k/in", "1")
	s.put(partial, "k/out", "1")
	expect("1", "0")

	// A compaction at the newest revision overtakes no watcher that has kept up.
	for i := 2; i < 8; i++ {
		s.put(partial, "k/in", fmt.Sprint(i))
		s.put(partial, "k/out", fmt.Sprint(i))
		s.put(partial, "other", "")
		_, err := direct.Compact(ctx, s.put(partial, "other", ""))
		s.must(err)
		expect(fmt.Sprint(i), fmt.Sprint(i-1))
	}
	if response := s.nextResponse(watch("k/out")); !errors.Is(response.Err(), rpctypes.ErrCompacted) {
		t.Errorf("a watch from a compacted revision got %v", response)
	}

	newest := s.put(partial, "other", "")
	s.eventually("progress reaches a write that nobody watches", func() error {
		s.must(client.RequestProgress(ctx))
		select {
		case response := <-outside:
			if response.Header.Revision == newest {
				return nil
			}
		case <-time.After(requestTimeout):
		}
		return errors.New("it has not")
	})
	s.put(partial, "k/in", "8")
	s.put(partial, "k/out", "8")
	expect("8", "7")
}

func TestWatchesAtAPartialReplicaEndWithTheirRights(t *testing.T) {
	s := start(t, 1)
	partial := s.startPartial("k/in")
	admin, ctx := s.goClient(s.Node(0)), s.within(patience)
	for _, name := range []string{"root", "guest"} {
		_, addUser := admin.UserAdd(ctx, name, "secret")
		_, addRole := admin.RoleAdd(ctx, name)
		_, grant := admin.UserGrantRole(ctx, name, name)
		s.must(errors.Join(addUser, addRole, grant))
	}
	_, grant := admin.RoleGrantPermission(ctx, "guest", "k/", "k0", clientv3.PermissionType(clientv3.PermRead))
	_, enable := admin.AuthEnable(ctx)
	s.must(errors.Join(grant, enable))
	logIn := func(n *node, name string) *clientv3.Client {
		return clustertest.Client(t, clientv3.Config{Endpoints: []string{n.ClientURL}, Username: name, Password: "secret", Logger: zap.NewNop()})
	}
	root := logIn(s.Node(0), "root")
	watches := map[string]clientv3.WatchChan{}
	for _, key := range []string{"k/in", "k/out"} {
		put, err := root.Put(ctx, key, "allowed")
		s.must(err)
		watches[key] = readAhead(logIn(partial, "guest").Watch(ctx, key, clientv3.WithRev(put.Header.Revision)))
		s.expectEvents(watches[key], key+"=allowed<")
	}
	_, err := root.RoleRevokePermission(ctx, "guest", "k/", "k0")
	s.must(err)
	guest := logIn(partial, "guest")
	for key, watch := range watches {
		_, err := root.Put(ctx, key, "secret")
		s.must(err)
		response := s.nextResponse(watch)
		for response.IsProgressNotify() {
			response = s.nextResponse(watch)
		}
		if len(response.Events) > 0 || response.Err() == nil {
			t.Errorf("a watch of %s that has lost its permission got %v", key, response)
		}
		if _, err := guest.Get(ctx, key); !errors.Is(err, rpctypes.ErrPermissionDenied) {
			t.Errorf("a read of %s gave %v", key, err)
		}
	}
}

func TestHugeRevisionOutsideAPartialReplicasPrefixesEndsNoStream(t *testing.T) {
	s := start(t, 1)
	voter, partial := s.Node(0), s.startPartial("in/")
	s.fill(voter, "big/", 40, 1<<20)
	ctx, from := s.within(patience), clientv3.WithRev(s.put(voter, "other", "")+1)
	big := readAhead(s.goClient(partial).Watch(ctx, "big/", clientv3.WithPrefix(), clientv3.WithPrevKV(), from))
	small := s.goClient(partial).Watch(ctx, "small", from)
	_, err := s.goClient(voter).Delete(ctx, "big/", clientv3.WithPrefix())
	s.must(err)
	s.put(voter, "small", "x")
	s.expectEvents(small, "small=x<")
	response := s.nextResponse(big)
	for response.IsProgressNotify() {
		response = s.nextResponse(big)
	}
	if err := response.Err(); err != nil || len(response.Events) != 40 {
		t.Errorf("the watch got %d events, and %v", len(response.Events), err)
	}
}
