//go:build faults

package scenarios

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// The token's last use starts the write, and the token clock's ticks wait behind that.
//
// Promises: access-12.
func TestIdleTokenEndsDuringALongWrite(t *testing.T) {
	const ttl = 4 * time.Second
	w := startRenewedWrite(t, ttl)
	time.Sleep(2 * ttl)
	var fault error
	for _, n := range w.Nodes() {
		if _, err := pb.NewKVClient(n.Conn()).Range(w.token, &pb.RangeRequest{Key: []byte("k")}); err == nil {
			fault = errors.New(n.Name + " accepted a token that had been idle for twice its TTL")
			break
		}
	}
	w.must(fault)
}
