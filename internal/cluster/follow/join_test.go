package follow_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// BenchmarkJoin times empty read replicas that start together. The links are
// slow, so that they and not this machine's cores limit a transfer, as between
// separate machines.
func BenchmarkJoin(b *testing.B) {
	for _, rate := range []int{4, 2} {
		for _, count := range []int{1, 100} {
			b.Run(fmt.Sprintf("MiBps=%d/replicas=%d", rate, count), func(b *testing.B) { timeJoin(b, count, rate<<20) })
		}
	}
}

func timeJoin(b *testing.B, count, linkRate int) {
	const fileMiB = 16
	tr, replicas := grow(b, cluster.Options{Size: 5, Proxy: true}, count)
	tr.fill(fileMiB)
	tr.SetLinks(tr.Nodes(), tr.Nodes(), cluster.Link{BytesPerSecond: linkRate})
	for b.Loop() {
		b.StopTimer()
		tr.empty(replicas)
		b.StartTimer()
		tr.join(replicas)
	}
}

func (tr *tree) empty(replicas []*cluster.Node) {
	for _, n := range replicas {
		n.Kill()
		tr.must(n.Wipe())
	}
}

// join starts the replicas together, and waits until each has its file.
func (tr *tree) join(replicas []*cluster.Node) {
	for _, n := range replicas {
		tr.must(n.Start())
	}
	for _, n := range replicas {
		tr.awaitOwnFile(n)
	}
}

// fill writes values that do not compress.
func (tr *tree) fill(mib int) {
	value := make([]byte, 1<<20)
	for i := range mib {
		_, _ = rand.Read(value) // never fails
		_, err := pb.NewKVClient(tr.Node(0).Conn()).Put(tr.ctx, &pb.PutRequest{Key: fmt.Append(nil, i), Value: value})
		tr.must(err)
	}
}

func (tr *tree) awaitOwnFile(n *cluster.Node) {
	tr.must(cluster.Poll(tr.ctx, func() error {
		_, err := n.Get(tr.ctx, "/readyz")
		return err
	}))
}
