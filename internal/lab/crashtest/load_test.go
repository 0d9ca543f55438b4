//go:build crashpoints

package crashtest

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

const (
	// Each write creates a key of its own and bumps the counter's version, in one
	// revision. So a write that is applied twice, in part or never leaves a trace.
	counterKey  = "counter"
	writePrefix = "write/"

	valueBytes   = 8 << 10 // many sectors, and a new log segment every few dozen writes
	writeRest    = 10 * time.Millisecond
	writeTimeout = time.Second
	compactEvery = 50
)

// everyKey lists the counter and then the writes.
var everyKey = &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, KeysOnly: true, Serializable: true}

// ledger makes writes and remembers the ones that were acknowledged.
type ledger struct {
	mu    sync.Mutex
	saved map[string]int64 // the revision of each key
}

// write sends one write, once.
func (l *ledger) write(ctx context.Context, n *cluster.Node, size int) (revision int64, err error) {
	key := writePrefix + rand.Text()
	value := make([]byte, size)
	rand.Read(value)
	reply, err := pb.NewKVClient(n.Conn()).Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{put(key, value), put(counterKey, nil)}})
	if err != nil {
		return 0, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.saved[key] = reply.Header.Revision
	return reply.Header.Revision, nil
}

func put(key string, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}

// keepWriting writes through one node, and compacts, until ctx ends.
func (l *ledger) keepWriting(ctx context.Context, n *cluster.Node) {
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, writeTimeout)
		if revision, err := l.write(attempt, n, valueBytes); err == nil && revision%compactEvery == 0 {
			_, _ = pb.NewKVClient(n.Conn()).Compact(attempt, &pb.CompactionRequest{Revision: revision - compactEvery/2})
		}
		cancel()
		time.Sleep(writeRest)
	}
}

func (l *ledger) acknowledged() map[string]int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.saved)
}

// checkState checks an answer to everyKey. It must be the result of exactly the
// writes up to its revision, each applied once, among them all that were
// acknowledged with such a revision.
func checkState(state *pb.RangeResponse, acknowledged map[string]int64) error {
	revision := max(state.Header.Revision, 1)
	byKey := map[string]*mvccpb.KeyValue{}
	for _, kv := range state.Kvs {
		byKey[string(kv.Key)] = kv
	}
	counted := byKey[counterKey].GetVersion()
	delete(byKey, counterKey)
	if counted != revision-1 || int64(len(byKey)) != counted {
		return fmt.Errorf("at revision %d the counter is %d and %d writes are there", revision, counted, len(byKey))
	}
	for key, kv := range byKey {
		if kv.Version != 1 {
			return fmt.Errorf("%s was applied %d times", key, kv.Version)
		}
	}
	for key, at := range acknowledged {
		if found := byKey[key].GetModRevision(); at <= revision && found != at {
			return fmt.Errorf("%s was acknowledged at revision %d, but the state at %d has it at %d", key, at, revision, found)
		}
	}
	return nil
}
