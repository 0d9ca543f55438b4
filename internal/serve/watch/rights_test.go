package watch

import (
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A role that is widened has no stream checked again, so each stream opens under another version of it.
//
// Promises: read-8.
func TestStreamsKeepNoCopyOfTheRangesThatTheirCallersMayRead(t *testing.T) {
	const streams, roleBytes = 50, 1 << 20
	f := newFixture(t, 0)
	machine := withReader(f)
	widen := func(key string) {
		f.Do(&pb.AuthRoleGrantPermissionRequest{Name: "reader", Perm: &authpb.Permission{Key: []byte(key)}})
	}
	for i := range 128 {
		widen(fmt.Sprint(i, strings.Repeat("k", roleBytes/128)))
	}
	var clients []*client
	for i := range streams {
		widen(fmt.Sprint("later", i))
		clients = append(clients, f.connect(machine))
		clients[i].watch(key("a"))
	}
	if err := f.Flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	open := liveHeap()
	for _, c := range clients {
		c.Close()
	}
	f.settle()
	if held := open - liveHeap(); held > streams*roleBytes/4 {
		t.Errorf("%d streams held %.0f MiB", streams, held/(1<<20))
	}
}
