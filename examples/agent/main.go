// Agent shows what each machine of a fleet does, with etcd's own client:
//
//   - It holds a lease, so that its keys go when it does.
//   - It claims /owner/NAME. The revision of that claim is its fencing token.
//   - It follows /config/NAME, and reports what it has applied at /status/NAME.
//
// Start a store with `swapline serve`, then:
//
//	go run ./examples/agent -name web-1
//	etcdctl put /config/web-1 hello
//	etcdctl get /status/web-1
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// leaseSeconds outlasts the time that it takes to give up on a silent replica, and to renew at another.
const leaseSeconds = 30

// retryPause is the mean wait after a failure, which spreads a fleet's retries.
const retryPause = time.Second

// callTimeout ends a call that was sent to a replica that has gone silent.
const callTimeout = 5 * time.Second

// settings are those that docs/operate/clients.md explains.
func settings(endpoints []string) clientv3.Config {
	return clientv3.Config{
		Endpoints:            endpoints,
		DialTimeout:          5 * time.Second,
		DialKeepAliveTime:    10 * time.Second, // the least that gRPC allows
		DialKeepAliveTimeout: 3 * time.Second,
		PermitWithoutStream:  true,
	}
}

var errFenced = errors.New("this agent no longer owns its name")

func main() {
	endpoints := flag.String("endpoints", "localhost:2379", "comma-separated client URLs")
	name := flag.String("name", "web-1", "this machine's name")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()

	client, err := clientv3.New(settings(strings.Split(*endpoints, ",")))
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	if err := run(ctx, client, *name); ctx.Err() == nil {
		log.Fatal(err)
	}
}

// run works until ctx ends or the lease is lost.
func run(ctx context.Context, client *clientv3.Client, name string) error {
	session, err := concurrency.NewSession(client, concurrency.WithTTL(leaseSeconds))
	if err != nil {
		return err
	}
	defer session.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(session.Ctx(), func() { cancel(errFenced) })

	// A second agent of the same name waits here until the first one's lease ends.
	claim := concurrency.NewMutex(session, "/owner/"+name)
	if err := claim.Lock(ctx); err != nil {
		return err
	}
	owned, err := client.Get(ctx, claim.Key())
	if err != nil || len(owned.Kvs) == 0 {
		return errors.Join(errFenced, err)
	}
	a := agent{client: client, name: name, lease: session.Lease(), claim: claim.Key(), token: owned.Kvs[0].CreateRevision}

	// A watch ends if its history is compacted, and a report can fail while
	// replicas do. Either way, start again from the present.
	for ctx.Err() == nil {
		if err := a.follow(ctx); err != nil && ctx.Err() == nil && !mayPass(err) {
			return err
		}
		select {
		case <-time.After(rand.N(2 * retryPause)):
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

type agent struct {
	client *clientv3.Client
	name   string
	lease  clientv3.LeaseID
	claim  string
	token  int64 // greater than that of any earlier owner
}

// follow reads the configuration, then watches from the next revision, so that it misses no change.
func (a agent) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	key := "/config/" + a.name
	call, endCall := context.WithTimeout(ctx, callTimeout)
	defer endCall()
	current, err := a.client.Get(call, key)
	if err != nil {
		return err
	}
	var config []byte
	if len(current.Kvs) > 0 {
		config = current.Kvs[0].Value
	}
	if err := a.apply(ctx, config); err != nil {
		return err
	}
	// Requiring a leader ends the watch if its replica is cut off from the others.
	for change := range a.client.Watch(clientv3.WithRequireLeader(ctx), key, clientv3.WithRev(current.Header.Revision+1)) {
		for _, event := range change.Events {
			if err := a.apply(ctx, event.Kv.Value); err != nil {
				return err
			}
		}
		if err := change.Err(); err != nil && change.CompactRevision == 0 {
			return err
		}
	}
	return nil
}

// apply reports a configuration as applied. The comparison is the fence: an
// agent that was paused past its lease cannot overwrite its successor's report.
func (a agent) apply(ctx context.Context, config []byte) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	report := fmt.Sprintf("token=%d config=%s", a.token, config)
	reply, err := a.client.Txn(ctx).
		If(clientv3.Compare(clientv3.CreateRevision(a.claim), "=", a.token)).
		Then(clientv3.OpPut("/status/"+a.name, report, clientv3.WithLease(a.lease))).
		Commit()
	if err != nil {
		return err
	}
	if !reply.Succeeded {
		return errFenced
	}
	log.Printf("reported at revision %d, with token %d", reply.Header.Revision, a.token)
	return nil
}

// mayPass reports whether an error came from a failure or an overload of the store.
func mayPass(err error) bool {
	known, ok := errors.AsType[rpctypes.EtcdError](err)
	return status.Code(err) == codes.Unavailable || ok && known.Code() == codes.Unavailable ||
		errors.Is(err, rpctypes.ErrTooManyRequests) || errors.Is(err, context.DeadlineExceeded) || status.Code(err) == codes.DeadlineExceeded
}
