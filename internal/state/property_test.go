package state

import (
	"flag"
	"maps"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// TestAgainstModel applies one random log to the model and to two replicas. One
// has a client waiting and sweeps promptly; the other builds no replies and is
// always in the middle of a sweep. They flush, restart, defragment and swap
// files at random. rapid prints the seed of a failure.
func TestAgainstModel(t *testing.T) {
	if steps := flag.Lookup("rapid.steps"); steps.Value.String() == steps.DefValue {
		_ = steps.Value.Set("60")
	}
	rapid.Check(t, func(t *rapid.T) {
		w := &world{model: newModel(), prompt: newNode(t), crawling: newNodeSweeping(t, crawlingSweep)}
		t.Repeat(map[string]func(*rapid.T){
			"put":     func(t *rapid.T) { w.write(t, w.put(t)) },
			"delete":  func(t *rapid.T) { w.write(t, w.delete(t)) },
			"txn":     func(t *rapid.T) { w.write(t, w.txn(t, 2)) },
			"burst":   w.burst,
			"rewrite": w.rewrite,
			"compact": func(t *rapid.T) { w.write(t, compact(max(w.someRevision(t), 1))) },
			"lease":   w.lease,
			"read":    w.read,
			"replay":  w.replay,
			"upkeep":  w.upkeep,
			"":        w.agree,
		})
		w.checkSweptFile(t)
	})
}

type world struct {
	*model
	prompt, crawling *node
}

func (w *world) nodes() []*node { return []*node{w.prompt, w.crawling} }

var (
	someKey   = rapid.Map(rapid.SampledFrom([]string{"a", "a\x00", "ab", "b", "c", "d", "\xff"}), toBytes)
	someEnd   = rapid.Map(rapid.SampledFrom([]string{"", "", "", "\x00", "a", "b", "d", "z"}), toBytes)
	someValue = rapid.Map(rapid.SampledFrom([]string{"", "x", "y", "zz"}), toBytes)
	someLease = rapid.SampledFrom([]int64{1, 2, -1})
)

func toBytes(s string) []byte { return []byte(s) }

func rarely(t *rapid.T) bool { return rapid.IntRange(0, 4).Draw(t, "rarely") == 4 }

// someRevision is usually readable, and sometimes just out of range.
func (w *world) someRevision(t *rapid.T) int64 {
	return rapid.Int64Range(max(w.floor-1, 0), w.revision()+1).Draw(t, "revision")
}

func (w *world) put(t *rapid.T) *pb.PutRequest {
	req := &pb.PutRequest{Key: someKey.Draw(t, "key"), PrevKv: rarely(t), IgnoreValue: rarely(t), IgnoreLease: rarely(t)}
	if !req.IgnoreValue {
		req.Value = someValue.Draw(t, "value")
	}
	if !req.IgnoreLease && rapid.Bool().Draw(t, "leased") {
		req.Lease = someLease.Draw(t, "lease")
	}
	return req
}

func (w *world) delete(t *rapid.T) *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: someKey.Draw(t, "key"), RangeEnd: someEnd.Draw(t, "end"), PrevKv: rarely(t)}
}

func (w *world) rangeRequest(t *rapid.T) *pb.RangeRequest {
	req := &pb.RangeRequest{
		Key: someKey.Draw(t, "key"), RangeEnd: someEnd.Draw(t, "end"), KeysOnly: rarely(t), CountOnly: rarely(t),
		Limit:      rapid.Int64Range(-1, 3).Draw(t, "limit"),
		SortOrder:  pb.RangeRequest_SortOrder(rapid.Int32Range(0, 2).Draw(t, "order")),
		SortTarget: pb.RangeRequest_SortTarget(rapid.Int32Range(0, 4).Draw(t, "target")),
	}
	for _, field := range []*int64{&req.Revision, &req.Revision, &req.MinModRevision, &req.MaxModRevision, &req.MinCreateRevision, &req.MaxCreateRevision} {
		if rarely(t) {
			*field = w.someRevision(t)
		}
	}
	return req
}

func (w *world) compare(t *rapid.T) *pb.Compare {
	c := []*pb.Compare{
		{Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: rapid.Int64Range(0, 2).Draw(t, "version")}},
		{Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: w.someRevision(t)}},
		{Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: w.someRevision(t)}},
		{Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: someValue.Draw(t, "value")}},
		{Target: pb.Compare_LEASE, TargetUnion: &pb.Compare_Lease{Lease: someLease.Draw(t, "lease")}},
	}[rapid.IntRange(0, 4).Draw(t, "target")]
	c.Key, c.RangeEnd = someKey.Draw(t, "key"), someEnd.Draw(t, "end")
	c.Result = pb.Compare_CompareResult(rapid.Int32Range(0, 3).Draw(t, "result"))
	return c
}

// txn may write a key twice: Apply must cope with what Validate lets through.
func (w *world) txn(t *rapid.T, depth int) *pb.TxnRequest {
	ops := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *pb.RequestOp {
		switch choice := rapid.IntRange(0, 3).Draw(t, "op"); {
		case choice == 1:
			return op(w.delete(t))
		case choice == 2:
			return op(w.rangeRequest(t))
		case choice == 3 && depth > 0:
			return op(w.txn(t, depth-1))
		}
		return op(w.put(t))
	}), 0, 3)
	return &pb.TxnRequest{
		Compare: rapid.SliceOfN(rapid.Custom(w.compare), 0, 2).Draw(t, "compare"),
		Success: ops.Draw(t, "success"), Failure: ops.Draw(t, "failure"),
	}
}

// apply gives both replicas the command that change performs on the model.
func (w *world) apply(t *rapid.T, cmd Command, change func()) Result {
	w.begin()
	before := w.revision()
	change()
	result, blind := w.prompt.applyCommand(cmd, true), w.crawling.applyCommand(cmd, false)
	wantError(t, blind.Err, result.Err)
	if result.Revision != w.revision() || result.Index != w.index {
		t.Fatalf("result %+v, want index %d and revision %d", result, w.index, w.revision())
	}
	for _, n := range w.nodes() {
		sameMessages(t, "new events", read(n, func(r backend.Reader) (events []*mvccpb.Event, _ error) {
			for _, e := range n.effects.Events {
				events = append(events, n.withPrevious(r, e))
			}
			return events, nil
		}), w.history(before+1))
	}
	return result
}

// sameMessages is same, quicker in the usual case.
func sameMessages[M proto.Message](t tester, what string, got, want []M) {
	t.Helper()
	if !slices.EqualFunc(got, want, func(a, b M) bool { return proto.Equal(a, b) }) {
		same(t, what, got, want)
	}
}

func (w *world) write(t *rapid.T, req proto.Message) {
	var want proto.Message
	var wantErr error
	result := w.apply(t, w.prompt.command(Credential{}, req), func() { want, wantErr = w.do(req) })
	wantError(t, result.Err, wantErr)
	sameMessages(t, "reply", []proto.Message{result.Reply}, []proto.Message{want})
}

// burst gives one key enough versions for jump links.
func (w *world) burst(t *rapid.T) {
	key := string(someKey.Draw(t, "key"))
	for i := range rapid.IntRange(2, 20).Draw(t, "writes") {
		if i%7 == 6 {
			w.write(t, del(key, ""))
		} else {
			w.write(t, put(key, string(rune('a'+i))))
		}
	}
}

// rewrite gives one key values that resemble each other, and so are stored as differences.
func (w *world) rewrite(t *rapid.T) {
	key := someKey.Draw(t, "key")
	for range rapid.IntRange(1, 6).Draw(t, "writes") {
		req := w.put(t)
		req.Key = key
		if !req.IgnoreValue {
			req.Value = someDocument.Draw(t, "value")
		}
		w.write(t, req)
	}
}

func (w *world) lease(t *rapid.T) {
	ids := rapid.SliceOfN(someLease, 1, 3).Draw(t, "leases")
	switch rapid.IntRange(0, 5).Draw(t, "what") {
	case 3:
		w.write(t, &pb.LeaseRevokeRequest{ID: ids[0]})
	case 4:
		w.renew(t, ids)
	case 5:
		w.expire(t, ids)
	default:
		w.write(t, &pb.LeaseGrantRequest{ID: ids[0], TTL: rapid.Int64Range(-1, 9).Draw(t, "ttl")})
	}
}

func (w *world) renew(t *rapid.T, ids []int64) {
	var ttls []int64
	result := w.apply(t, oldRenewal(ids), func() {
		for _, id := range ids {
			l, ok := w.leases[id]
			if l.Renewed = w.index; ok {
				w.leases[id] = l
			}
			ttls = append(ttls, l.TTL)
		}
	})
	same(t, "TTLs", result.TTLs, ttls)
}

func (w *world) expire(t *rapid.T, ids []int64) {
	var stamps []LeaseStamp
	for _, id := range ids {
		stamps = append(stamps, LeaseStamp{id, w.leases[id].Renewed - rapid.Uint64Range(0, 1).Draw(t, "stale")})
	}
	w.apply(t, Expire(stamps), func() {
		for _, s := range stamps {
			if w.leases[s.ID].LeaseStamp == s {
				w.endLease(s.ID)
			}
		}
	})
}

func (w *world) read(t *rapid.T) {
	w.checkRead(t, w.rangeRequest(t))
	w.checkRead(t, txn(w.rangeRequest(t), w.rangeRequest(t)))
	for revision := max(w.floor, 1); revision <= w.revision(); revision += 1 + (w.revision()-w.floor)/16 {
		w.checkRead(t, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: revision})
	}
	id := someLease.Draw(t, "lease")
	for _, n := range w.nodes() {
		reply, err := n.query(Credential{}, &pb.LeaseTimeToLiveRequest{ID: id, Keys: true})
		n.check(err)
		same(t, "keys of a lease", reply.(*pb.LeaseTimeToLiveResponse).Keys, w.attached(id))
	}
}

func (w *world) checkRead(t *rapid.T, req proto.Message) {
	want, wantErr := w.do(req)
	for _, n := range w.nodes() {
		got, err := n.query(Credential{}, req)
		wantError(t, err, wantErr)
		sameMessages(t, "reply", []proto.Message{got}, []proto.Message{want})
	}
}

func (w *world) replay(t *rapid.T) {
	from := max(w.someRevision(t), w.floor)
	for _, n := range w.nodes() {
		sameMessages(t, "history", n.history(from), w.history(from))
	}
	req := &pb.HashKVRequest{Revision: min(from, w.revision())}
	one, err := w.prompt.query(Credential{}, req)
	w.prompt.check(err)
	other, err := w.crawling.query(Credential{}, req)
	w.prompt.check(err)
	same(t, "HashKV", one, other)
}

func (w *world) upkeep(t *rapid.T) {
	n, other := w.crawling, w.prompt
	if rapid.Bool().Draw(t, "on the prompt one") {
		n, other = other, n
	}
	switch rapid.SampledFrom([]string{"flush", "flush", "flush", "restart", "defragment", "swap"}).Draw(t, "upkeep") {
	case "flush":
		n.flush()
	case "restart":
		n.restart()
	case "defragment":
		n.defragment()
	case "swap":
		n.installFrom(other)
	}
}

func (w *world) agree(t *rapid.T) {
	same(t, "hash", w.prompt.hash(), w.crawling.hash())
	for _, n := range w.nodes() {
		same(t, "mark", n.mark(), backend.Mark{Index: w.index, Term: 1, Revision: w.revision(), Floor: w.floor})
		leases := read(n, func(r backend.Reader) (map[int64]LeaseChange, error) {
			found := map[int64]LeaseChange{}
			return found, Leases(r, func(l LeaseChange) { found[l.ID] = l })
		})
		if !maps.Equal(leases, w.leases) {
			t.Fatalf("leases are %v, want %v", leases, w.leases)
		}
	}
}

// checkSweptFile requires that a finished sweep leaves no garbage.
func (w *world) checkSweptFile(t *rapid.T) {
	indexed, records := map[string]bool{}, 0
	for _, e := range w.history(w.floor) {
		indexed[string(e.Kv.Key)] = true
		records++
	}
	for key, kv := range w.states[w.floor] {
		if indexed[key] = true; kv.ModRevision < w.floor {
			records++
		}
	}
	w.prompt.awaitSweep()
	w.prompt.flush()
	same(t, "records", w.prompt.entries(schema.RecordBucket), records+len(w.prompt.usedBases()))
	same(t, "index entries", w.prompt.entries(schema.IndexBucket), len(indexed))
}
