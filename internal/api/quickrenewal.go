package api

// A machine that holds its own connection sends one keep-alive at a time. Waking a goroutine to read it, and another
// to answer, costs more than the work. So the poller adds such a keep-alive to its batch, and the batch answers it.
// Anything unusual goes the way of keepalive.go, and keeps its place in the order of answers.

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
)

// leaseIDField is the number of LeaseKeepAliveRequest.ID.
const leaseIDField = 1

// A quickRenewal is all the memory of one such keep-alive.
type quickRenewal struct {
	stream    *keepAliveStream
	one       keepAlive
	presented [1]state.KeepAlive
}

// quickRenew is offered a lone message on the poller, and reports whether it has taken it.
func (k *keepAliveStream) quickRenew(encoded []byte) bool {
	id, ok := decodeLeaseID(encoded)
	known, caller := k.credentialState.Load(), k.caller()
	mayWaitForRoom := caller.Patience > 0
	if !ok || known != vouched && known != anonymous || mayWaitForRoom || !k.asked.Reserve() {
		return false
	}
	q := &quickRenewal{stream: k, one: keepAlive{id: id, came: time.Now(), ttl: state.Unsettled}}
	q.presented[0] = state.KeepAlive{ID: id, Client: k.client}
	if known == vouched {
		q.presented[0].Credential = k.credentialOf(k.call)
	}
	k.replica.Renewer().Renew(caller, q.presented[:], q.done)
	return true
}

// done runs on the batch's goroutine, and must not block.
func (q *quickRenewal) done(ttls []int64, revision int64, err error) {
	k, one := q.stream, &q.one
	memory.PrefetchWhole(k)
	k.call.Prefetch()
	one.err = err
	if err == nil {
		one.ttl, one.revision = ttls[0], revision
	}
	if err != nil || one.ttl <= 0 || len(k.gone) > 0 || k.call.Backlogged() {
		k.asked.Release(one)
		return
	}
	k.endOn(k.send([]*keepAlive{one}))
	k.asked.Release()
}

// decodeLeaseID reads a request that has its ID and nothing else.
func decodeLeaseID(encoded []byte) (id int64, ok bool) {
	number, kind, tagSize := protowire.ConsumeTag(encoded)
	if tagSize < 0 || number != leaseIDField || kind != protowire.VarintType {
		return 0, false
	}
	value, size := protowire.ConsumeVarint(encoded[tagSize:])
	return int64(value), tagSize+size == len(encoded)
}
