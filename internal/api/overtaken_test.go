package api_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// A slowLink holds back what a client sends, from the first write that has a mark.
type slowLink struct {
	net.Conn
	mark []byte
	mu   sync.Mutex
	held []byte
}

func (l *slowLink) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held == nil && !bytes.Contains(b, l.mark) {
		return l.Conn.Write(b)
	}
	l.held = append(l.held, b...)
	return len(b), nil
}

// await returns what is held, once that is more than so many bytes.
func (l *slowLink) await(h harness, known int) (held []byte) {
	h.expect("send", cluster.Poll(h.ctx, func() error {
		l.mu.Lock()
		defer l.mu.Unlock()
		if held = l.held; len(held) <= known {
			return errors.New("nothing has been sent")
		}
		return nil
	}), nil)
	return held[known:]
}

// Promises: lock-2.
func TestARetryKeepsItsPlaceWhenItsFirstCallArrivesAfterIt(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	h.expect("the retry", h.retryBeforeTheFirstCallArrives(), nil)
}

// Through the gateway or a proxy, a replica cannot ask whether a call's client has already given it up.
func TestARetryKeepsItsPlaceWhenItsFirstCallArrivesLaterThroughTheGateway(t *testing.T) {
	q := startQueue(t)
	n := q.Node(0)
	first, leave := context.WithCancel(q.ctx)
	body := bytes.NewReader(must(protojson.Marshal(q.request)))
	request := must(http.NewRequestWithContext(first, http.MethodPost, n.ClientURL+"/v3/lock/lock", body))
	go func() {
		if reply, err := http.DefaultClient.Do(request); err == nil {
			reply.Body.Close()
		}
	}()
	q.expect("wait too", n.WaitMetric(q.ctx, "swapline_watchers", 2), nil)
	q.withdraw(n, leave)
	must(q.client.Delete(q.ctx, q.held))
	knownbug.Fails(t, <-q.granted)
}

func (h harness) retryBeforeTheFirstCallArrives() error {
	const name = "overtaken"
	n, client := h.Node(0), h.client(h.Node(0))
	holder := concurrency.NewMutex(must(concurrency.NewSession(client)), name)
	h.expect("lock", holder.Lock(h.ctx), nil)
	request := &v3lockpb.LockRequest{Name: []byte(name), Lease: int64(must(client.Grant(h.ctx, 600)).ID)}
	address := strings.TrimPrefix(n.ClientURL, "http://")
	link := &slowLink{Conn: must(new(net.Dialer).DialContext(h.ctx, "tcp", address)), mark: request.Name}
	conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return link, nil })))
	defer conn.Close()
	first, leave := context.WithCancel(h.ctx)
	go func() { _, _ = v3lockpb.NewLockClient(conn).Lock(first, request) }()
	call := link.await(h, 0)
	leave()

	won := make(chan error, 1)
	go func() { won <- second(v3lockpb.NewLockClient(n.Conn()).Lock(h.ctx, request)) }()
	h.expect("wait", n.WaitMetric(h.ctx, "swapline_watchers", 1), nil)
	rewritten := h.watch(client, name+"/", clientv3.WithPrefix())
	must(link.Conn.Write(call))
	<-rewritten
	must(link.Conn.Write(link.await(h, len(call))))
	time.Sleep(2 * time.Second) // for a wrong deletion to happen
	h.expect("unlock", holder.Unlock(h.ctx), nil)
	return <-won
}

func TestCampaignsThatAskAgainAndGiveUpLeaveNoKey(t *testing.T) {
	const contenders, calls = 20, 3
	h := start(t, cluster.Options{Size: 1})
	n, client := h.Node(0), h.client(h.Node(0))
	elections := v3electionpb.NewElectionClient(n.Conn())
	must(elections.Campaign(h.ctx, &v3electionpb.CampaignRequest{Name: []byte("l")}))
	waiting, leave := context.WithCancel(h.ctx)
	for range contenders {
		request := &v3electionpb.CampaignRequest{Name: []byte("l"), Lease: int64(must(client.Grant(h.ctx, 600)).ID)}
		for range calls {
			go func() { _, _ = elections.Campaign(waiting, request) }()
		}
	}
	h.expect("wait", n.WaitMetric(h.ctx, "swapline_watchers", contenders*calls), nil)
	leave()
	h.expectOnlyTheHolder(client)
}
