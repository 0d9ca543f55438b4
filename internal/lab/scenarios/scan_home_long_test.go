//go:build faults

package scenarios

import (
	"errors"
	"io"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestScanThatBeganAtAPeerGoesOnFromTheReplicasOwnFile(t *testing.T) {
	const keys = fileBytes >> 16 // more than a client's window holds
	s := start(t, 3, wholeFiles...)
	leader, followers := s.roles()
	behind := followers[0]
	s.fill(leader, "k/", keys, 1<<16)
	s.lag(behind)
	s.SetLinks(s.Others(behind), []*node{behind}, slowLink)
	s.SetLinks([]*node{behind}, s.Others(behind), cluster.Link{})
	var scan pb.KV_RangeStreamClient
	s.eventually("the scan begins", func() (err error) {
		if scan, err = pb.NewKVClient(behind.Conn()).RangeStream(s.within(3*patience), &pb.RangeRequest{Key: []byte("k/"), RangeEnd: []byte("k0")}); err == nil {
			_, err = scan.Recv()
		}
		return err
	})
	s.Heal()
	s.converged(s.Nodes()...)
	s.Partition(cluster.Reset, behind)
	var err error
	for err == nil {
		_, err = scan.Recv()
	}
	if !errors.Is(err, io.EOF) {
		t.Errorf("the scan was cut short, though %s has its revision: %v", behind.Name, err)
	}
}
