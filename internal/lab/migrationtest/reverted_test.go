//go:build external

package migrationtest

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// A disguise leads to etcd, and gives all its processes one time of start. So a restart looks like a revert with the machine's memory.
type disguise struct {
	etcd  string
	looks atomic.Int32
}

func (d *disguise) carry(near net.Conn) {
	defer near.Close()
	far, err := net.Dial("tcp", d.etcd)
	if err != nil {
		return
	}
	defer far.Close()
	go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
	requests := bufio.NewReader(near)
	if verb, _ := requests.Peek(3); !bytes.Equal(verb, []byte(http.MethodGet)) {
		_, _ = io.Copy(far, requests)
		return
	}
	const metrics = "grpc_server_started_total 1\n# TYPE etcd_server_has_leader gauge\netcd_server_has_leader 1\n" +
		"# TYPE process_start_time_seconds gauge\nprocess_start_time_seconds 1\n"
	for _, err := http.ReadRequest(requests); err == nil; _, err = http.ReadRequest(requests) {
		_, _ = fmt.Fprintf(near, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(metrics), metrics)
		d.looks.Add(1)
	}
}

// Promises: move-2.
func TestAMirrorNoticesAnEtcdThatIsRevertedWithItsMemory(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	write := func(value string) {
		old := m.client(m.etcd)
		m.ok(old.Put(m.ctx, "key", value))
		for range 40 {
			m.ok(old.Put(m.ctx, "same", ""))
		}
	}
	write("undone")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	m.check(err)
	defer listener.Close()
	d := &disguise{etcd: strings.TrimPrefix(m.etcd.Node(0).ClientURL, "http://")}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go d.carry(near)
		}
	}()
	m.follow(1, from("http://"+listener.Addr().String()))
	m.eventually(func() error {
		if looks := d.looks.Load(); looks < 2 { // by when the first has been confirmed
			return fmt.Errorf("etcd's process has had %d looks", looks)
		}
		return nil
	})
	n := m.ours.Node(0)
	n.Pause()
	m.check(m.etcd.Node(0).Wipe())
	m.check(m.etcd.StartAll())
	write("current")
	n.Resume()
	m.soon(func(ctx context.Context) error {
		if read, err := pb.NewKVClient(n.Conn()).Range(ctx, &pb.RangeRequest{Key: []byte("key")}); err == nil {
			t.Fatalf("a linearizable read gave %v", read.Kvs)
		}
		return m.run(true, "etcd has gone back", "status")
	})
}
