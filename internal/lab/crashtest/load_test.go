//go:build crashpoints

package crashtest

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"strings"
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
	// heartbeatKey is rewritten by itself, with values that are sent and stored as differences.
	heartbeatKey = "heartbeat"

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

// heartbeat returns the value of a version of heartbeatKey. Every eighth needs a new base.
func heartbeat(version int64) []byte {
	return fmt.Appendf(nil, "%s%d%s", strings.Repeat(fmt.Sprint("era ", version/8, ";"), 50), version, heartbeatKey)
}

// beat tries once to write the next version of heartbeatKey. It panics if the last has a wrong value.
func beat(ctx context.Context, n *cluster.Node) {
	kv := pb.NewKVClient(n.Conn())
	reply, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte(heartbeatKey), Serializable: true})
	if err != nil {
		return
	}
	last := new(mvccpb.KeyValue)
	if len(reply.Kvs) > 0 {
		last = reply.Kvs[0]
	}
	if last.Version > 0 && !bytes.Equal(last.Value, heartbeat(last.Version)) {
		panic(fmt.Sprintf("%s has %q as version %d", n.Name, last.Value, last.Version))
	}
	unchanged := &pb.Compare_ModRevision{ModRevision: last.ModRevision}
	_, _ = kv.Txn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte(heartbeatKey), Target: pb.Compare_MOD, TargetUnion: unchanged}},
		Success: []*pb.RequestOp{put(heartbeatKey, heartbeat(last.Version+1))},
	})
}

// keepWriting writes through one node, and compacts, until ctx ends.
func (l *ledger) keepWriting(ctx context.Context, n *cluster.Node) {
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, writeTimeout)
		revision, err := l.write(attempt, n, valueBytes)
		if rounds := revision / 2; err == nil && rounds%compactEvery == 0 { // each has a heartbeat too
			_, _ = pb.NewKVClient(n.Conn()).Compact(attempt, &pb.CompactionRequest{Revision: revision - compactEvery})
		}
		beat(attempt, n)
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
	beats := byKey[heartbeatKey].GetVersion()
	delete(byKey, counterKey)
	delete(byKey, heartbeatKey)
	if counted+beats != revision-1 || int64(len(byKey)) != counted {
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
