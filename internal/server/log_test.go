package server

import (
	"os"
	"os/exec"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Promises: trouble-2.
func TestAReplicaServesWhileNothingReadsItsLog(t *testing.T) {
	unread, full, err := os.Pipe()
	check(t, err)
	defer unread.Close()
	defer full.Close()
	check(t, full.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	if _, err := full.Write(make([]byte, 16<<20)); err == nil {
		t.Fatal("the pipe is not full")
	}
	n, ctx := clustertest.New(t, cluster.Options{Size: 1}).Node(0), testContext(t)
	serve := exec.Command(clustertest.Binary(t), append([]string{"serve"}, n.Flags()...)...)
	serve.Stderr = full
	exited, err := cluster.StartChild(serve, nil)
	check(t, err)
	defer func() { _ = serve.Process.Kill(); t.Log(<-exited) }()
	_, err = clustertest.Client(t, clientv3.Config{Endpoints: []string{n.ClientURL}}).Put(ctx, "k", "v")
	check(t, err)
}
