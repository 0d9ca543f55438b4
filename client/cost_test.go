package client_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// BenchmarkACall times one caller at one replica.
func BenchmarkACall(b *testing.B) {
	c, err := client.New(client.Config{Endpoints: clustertest.Start(b, cluster.Options{Size: 1}).Endpoints()})
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	for name, op := range map[string]clientv3.Op{"get": clientv3.OpGet("k"), "put": clientv3.OpPut("k", "v")} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := c.Do(b.Context(), op); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
