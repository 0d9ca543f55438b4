//go:build external

package scenarios

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/state/auth"
)

// A loginWatcher is a holder that notes the tokens which its logins get.
type loginWatcher struct {
	*holder
	token atomic.Pointer[string]
}

func (s *stage) watchLogins(n *node) *loginWatcher {
	w := new(loginWatcher)
	note := func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		err := call(ctx, method, req, reply, conn, opts...)
		if login, ok := reply.(*pb.AuthenticateResponse); ok && err == nil {
			w.token.Store(&login.Token)
		}
		return err
	}
	config := clientv3.Config{
		Endpoints: []string{n.ClientURL}, Username: "holder", Password: "holder",
		DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(note)},
	}
	w.holder = &holder{Client: clustertest.Client(s.t, config), stage: s, lost: make(chan clientv3.LeaseID, 1)}
	return w
}

func (w *loginWatcher) hasProof() bool { return auth.ProofIn(*w.token.Load()) != "" }

// With a proof, its login at the next restart needs no bcrypt.
func TestHoldersGetTokensWithProofsSoonAfterAnUpgrade(t *testing.T) {
	m := startSecondRelease(t, 3)
	first := m.Node(0)
	m.roll(m.current, first, m.Node(1))
	m.lead(first)
	m.admitHolders(first)
	holders := []*loginWatcher{m.watchLogins(first), m.watchLogins(first)}
	for _, h := range holders {
		if h.hold(1, 10); h.hasProof() {
			t.Fatal("a token has a proof before the upgrade")
		}
	}
	m.roll(m.current, m.Node(2))
	m.awaitMetric(first, clusterVersion, float64(compat.Newest))
	for _, h := range holders {
		m.eventually("a holder logs in again", func() error {
			if !h.hasProof() {
				return errors.New("its token has no proof")
			}
			return nil
		})
	}
	time.Sleep(time.Second)
	for _, h := range holders {
		h.keeps(0)
	}
}

// The cluster is still at version 1, but its leader can answer ahead of its applier.
func TestKeepAlivesPassALongWriteBesideAFollowerOfTheFirstRelease(t *testing.T) {
	m := startReleased(t, 3)
	upgraded := m.Nodes()[1:]
	leader := upgraded[0]
	m.roll(m.current, upgraded...)
	m.lead(leader)
	m.fill(leader, "crowd/", 20_000, 1)
	holders := []*holder{m.holderAt(leader, ""), m.holderAt(upgraded[1], "")}
	granted, err := holders[0].Grant(m.within(patience), 600)
	m.must(err)
	wide := &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{Key: []byte("crowd/"), RangeEnd: []byte("crowd0"), Result: pb.Compare_GREATER}}, 12)}
	txn := touchAll("crowd/", 1)
	txn.Success = append(txn.Success, slices.Repeat([]*pb.RequestOp{nestedTxn(wide)}, 99)...)

	began, ended := time.Now(), make(chan error, 1)
	go func() { _, err := pb.NewKVClient(leader.Conn()).Txn(m.within(3*patience), txn); ended <- err }()
	var longest time.Duration
	for i := 0; len(ended) == 0; i++ {
		asked := time.Now()
		_, err := holders[i%len(holders)].KeepAliveOnce(m.within(3*patience), granted.ID)
		m.must(err)
		longest = max(longest, time.Since(asked))
		time.Sleep(50 * time.Millisecond)
	}
	took := time.Since(began)
	m.must(<-ended)
	if t.Logf("a keep-alive waited up to %v in a write of %v", longest, took); longest > 3*took/4 {
		t.Error("it waited for the write")
	}
}
