//go:build external

package scenarios

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/compat"
)

func TestTokensLastThroughARollingUpgrade(t *testing.T) {
	m := startReleased(t, 3, "--corrupt-check-time=1s")
	reader := m.addReader()
	m.enableRootLogin(m.Node(0))
	var tokens []context.Context
	loginEverywhere := func() {
		for _, n := range m.Nodes() {
			tokens = append(tokens, m.rootToken(n))
			m.eventually(n.Name+" knows the user", func() error { // the first release judges by its own file
				_, err := pb.NewKVClient(n.Conn()).Range(tokens[0], &pb.RangeRequest{Key: []byte("guarded"), Serializable: true})
				return err
			})
		}
		for _, token := range tokens {
			m.expectToken(token, nil, m.Nodes()...)
		}
	}
	for _, n := range append([]*node{reader}, m.Voters()...) {
		loginEverywhere()
		m.roll(m.current, n)
	}
	for _, n := range m.Nodes() {
		m.awaitMetric(n, clusterVersion, float64(compat.Newest))
	}
	loginEverywhere()
	m.awaitMetric(m.Node(0), "swapline_audits_total", m.metric(m.Node(0), "swapline_audits_total")+2)
	for _, n := range m.Nodes() {
		if strings.Contains(n.Log(), "cannot be trusted") {
			t.Errorf("%s set its disk aside", n.Name)
		}
	}
}

// A token that is made from a backup is the same as one that the first release has issued.
func TestFirstReleasesTokenOpensNoNewConnectionAfterTheUpgrade(t *testing.T) {
	m := startReleased(t, 1)
	n := m.Node(0)
	m.enableRootLogin(n)
	token := m.rootToken(n)
	m.roll(m.current, n)
	m.expectToken(token, nil, n)
	m.awaitMetric(n, clusterVersion, float64(compat.Newest))
	m.eventually("a new connection is refused", func() error {
		time.Sleep(time.Second)
		_, err := pb.NewKVClient(m.ownConn(n)).Put(token, &pb.PutRequest{Key: []byte("guarded")})
		if !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			return errors.Join(errors.New("it is not"), err)
		}
		return nil
	})
	m.expectToken(token, nil, n)
}
