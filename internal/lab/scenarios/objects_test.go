//go:build external

package scenarios

// This file has clients that rewrite objects a little at a time, and a model of all that a store must then say.
// Such values are stored as differences, so the model checks every byte, and knows which passwords must be gone.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"
)

// A file gets stacks of buffers, and two heaps of records, only with several times these.
var (
	objectSeed   = flag.Uint64("objects.seed", 1, "the seed of the writes of objects")
	objectOwners = flag.Int("objects.owners", 8, "how many clients write objects")
	objectKeys   = flag.Int("objects.keys", 150, "the objects of each client")
	objectWrites = flag.Int("objects.writes", 40, "the least writes of each client in a round")
)

const (
	objectsFrom, objectsTo = "/app/", "/app0"
	// A secret is a mark and some random digits. Each value has one, and each key ends in one.
	passwordMark, nameMark = "~pw", "~id"
	secretBytes            = len(passwordMark) + 12
)

// An object stands for a value. Its time changes at every write, and the rest now and then.
type object struct {
	password   string
	time, size int
	encrypted  bool
}

func (o object) bytes(key string) []byte {
	if o.encrypted {
		value := make([]byte, o.size)
		_, _ = rand.NewChaCha8([32]byte{byte(o.time), byte(o.time >> 8), byte(o.size)}).Read(value)
		return append(value, o.password...)
	}
	padding := strings.Repeat(key+" is well. ", o.size/70)
	return fmt.Appendf(nil, "%s time=%d %s%s phase=%d %s", padding, o.time, padding, o.password, o.time/7, key)
}

// A summary is a key-value pair with a hash in place of its value. That of a deletion has no version.
type summary struct {
	key                               string
	modified, created, version, lease int64
	hash                              uint64
}

func summaryOf(kv *mvccpb.KeyValue) summary {
	if kv.GetVersion() == 0 {
		return summary{key: string(kv.GetKey()), modified: kv.GetModRevision()}
	}
	return summary{string(kv.Key), kv.ModRevision, kv.CreateRevision, kv.Version, kv.Lease, xxhash.Sum64(kv.Value)}
}

// A transition is an event. Its earlier side is zero if it creates the key.
type transition struct{ before, after summary }

// An ownedKey is written by one owner only, who therefore knows its whole history.
type ownedKey struct {
	name    string
	object  object
	history []summary
}

func (k *ownedKey) at(revision int64) summary {
	for _, s := range slices.Backward(k.history) {
		if s.modified <= revision && s.version != 0 {
			return s
		} else if s.modified <= revision {
			break
		}
	}
	return summary{}
}

func (k *ownedKey) now() summary { return k.at(1<<63 - 1) }

// An owner makes one write at a time. Its first key is never deleted, and guards the writes of several keys.
type owner struct {
	random  *rand.Rand
	keys    []*ownedKey
	events  []transition
	secrets []string // all that it has made up
}

func (o *owner) newSecret(mark string) string {
	o.secrets = append(o.secrets, fmt.Sprintf("%s%012x", mark, o.random.Uint64()>>16))
	return o.secrets[len(o.secrets)-1]
}

// An edit is one operation of a write. It deletes its keys unless it has a put.
type edit struct {
	keys []*ownedKey
	put  *pb.PutRequest
}

func (o *owner) rewrite(k *ownedKey, lease int64) edit {
	put := &pb.PutRequest{Key: []byte(k.name), PrevKv: o.random.IntN(4) == 0}
	if k != o.keys[0] && o.random.IntN(4) == 0 {
		put.Lease = lease
	}
	live := k.now().version != 0
	if live && o.random.IntN(30) == 0 {
		put.IgnoreValue = true
		return edit{[]*ownedKey{k}, put}
	}
	k.object.time++
	if !live || o.random.IntN(6) == 0 {
		k.object.password = o.newSecret(passwordMark)
	}
	if !live || o.random.IntN(25) == 0 {
		sizes := [...]int{60, 150, 200, 400, 600, 600, 900, 900, 3000}
		k.object.size, k.object.encrypted = sizes[o.random.IntN(len(sizes))], o.random.IntN(5) == 0
		if o.random.IntN(300) == 0 {
			k.object.size = 55_000 + o.random.IntN(15_000) // about the longest that can be a difference
		}
	}
	put.Value = k.object.bytes(k.name)
	return edit{[]*ownedKey{k}, put}
}

// nextWrite returns edits of which the first is a put.
func (o *owner) nextWrite(lease int64) []edit {
	const hotKeys = 20
	among := len(o.keys) - 1
	if o.random.IntN(2) == 0 {
		among = min(among, hotKeys)
	}
	place := 1 + o.random.IntN(among)
	choice := o.random.IntN(100)
	if choice < 70 && o.keys[place].now().version != 0 {
		return []edit{o.rewrite(o.keys[place], lease)}
	}
	edits := []edit{o.rewrite(o.keys[0], 0)}
	if choice == 99 {
		return append(edits, edit{keys: o.keys[place:min(place+1+o.random.IntN(among/2), len(o.keys))]})
	}
	for ; place <= among && len(edits) < 100; place += 1 + o.random.IntN(1+among/200) {
		if o.random.IntN(20) == 0 {
			edits = append(edits, edit{keys: o.keys[place : place+1]})
		} else {
			edits = append(edits, o.rewrite(o.keys[place], lease))
		}
	}
	return edits
}

// guarded returns a compare-and-swap, which takes effect once however often it is sent.
func guarded(edits []edit) *pb.TxnRequest {
	guard := edits[0].put.Key
	modified := &pb.Compare_ModRevision{ModRevision: edits[0].keys[0].now().modified}
	txn := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: guard, Target: pb.Compare_MOD, TargetUnion: modified}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: guard}}}},
	}
	for _, e := range edits {
		op := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: e.put}}
		if e.put == nil {
			deletion := &pb.DeleteRangeRequest{Key: []byte(e.keys[0].name)}
			if len(e.keys) > 1 {
				deletion.RangeEnd = []byte(e.keys[len(e.keys)-1].name + "\x00")
			}
			op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}
		}
		txn.Success = append(txn.Success, op)
	}
	return txn
}

// write sends edits to any of the nodes until one answers, and checks the answer.
func (o *owner) write(ctx context.Context, nodes []*node, edits []edit) error {
	txn := guarded(edits)
	var err error
	for deadline := time.Now().Add(patience); time.Now().Before(deadline) && ctx.Err() == nil; {
		repeated := err != nil
		try, cancel := context.WithTimeout(ctx, 2*requestTimeout)
		var reply *pb.TxnResponse
		reply, err = pb.NewKVClient(nodes[o.random.IntN(len(nodes))].Conn()).Txn(try, txn)
		cancel()
		if err == nil {
			return o.settle(edits, reply, repeated)
		}
		time.Sleep(10 * time.Millisecond)
	}
	return fmt.Errorf("no node takes a write: %w", cmp.Or(err, ctx.Err()))
}

func (o *owner) settle(edits []edit, reply *pb.TxnResponse, repeated bool) error {
	guard := edits[0].keys[0]
	if !reply.Succeeded {
		found := reply.Responses[0].GetResponseRange().Kvs
		if !repeated || len(found) == 0 || found[0].ModRevision <= guard.now().modified {
			return fmt.Errorf("a swap of %+v failed, and found %v", guard.now(), found)
		}
		o.note(edits, found[0].ModRevision)
		return differ("the outcome of a repeated swap", []summary{summaryOf(found[0])}, []summary{guard.now()})
	}
	for i, e := range edits {
		got, want := summaryOf(reply.Responses[i].GetResponsePut().GetPrevKv()), e.keys[0].now()
		if e.put.GetPrevKv() && got != want {
			return fmt.Errorf("a put replaced %+v, want %+v", got, want)
		}
	}
	o.note(edits, reply.Header.Revision)
	return nil
}

func (o *owner) note(edits []edit, revision int64) {
	for _, e := range edits {
		for _, k := range e.keys {
			before, after := k.now(), summary{key: k.name, modified: revision}
			if e.put != nil {
				after.created, after.version = cmp.Or(before.created, revision), before.version+1
				after.lease, after.hash = e.put.Lease, xxhash.Sum64(k.object.bytes(k.name))
			} else if before.version == 0 {
				continue
			}
			k.history, o.events = append(k.history, after), append(o.events, transition{before, after})
		}
	}
}

// objects is the model of the keys under objectsFrom.
type objects struct {
	*stage
	owners []*owner
	// A round's puts use lease. revision is that of the last change.
	lease, floor, revision int64
}

func (s *stage) newObjects() *objects {
	m := &objects{stage: s, floor: 1}
	for i := range *objectOwners {
		o := &owner{random: rand.New(rand.NewPCG(*objectSeed, uint64(i)))}
		for j := range *objectKeys {
			name := fmt.Sprintf("%s%02d/%06d%s", objectsFrom, i, j, o.newSecret(nameMark))
			o.keys = append(o.keys, &ownedKey{name: name})
		}
		m.owners = append(m.owners, o)
	}
	return m
}

// load has each owner write through the nodes for as long as a story lasts, and for some writes at least.
func (m *objects) load(nodes []*node, story func()) {
	m.t.Helper()
	m.lease++
	m.grant(nodes[0], m.lease, 3600)
	telling, told := context.WithCancel(m.t.Context())
	defer told()
	var owners errgroup.Group
	for _, o := range m.owners {
		owners.Go(func() (err error) {
			for i := 0; err == nil && (i < *objectWrites || telling.Err() == nil); i++ {
				err = o.write(m.t.Context(), nodes, o.nextWrite(m.lease))
			}
			return err
		})
	}
	story()
	told()
	m.must(owners.Wait())
	for _, o := range m.owners {
		m.revision = max(m.revision, o.events[len(o.events)-1].after.modified)
	}
}

// round is load with a watcher at each node, which must get the right events until a fault ends its stream.
func (m *objects) round(nodes []*node, story func()) {
	m.t.Helper()
	from := max(m.revision+1, m.floor)
	heard := make([][]transition, len(nodes))
	watching, stopWatching := context.WithCancel(m.t.Context())
	defer stopWatching()
	var watchers sync.WaitGroup
	for i, n := range nodes {
		watchers.Go(func() {
			heard[i], _ = hear(watching, n, from, 0) // its error is the fault, or the end of the round
		})
	}
	m.load(nodes, story)
	stopWatching()
	watchers.Wait()
	want := m.eventsFrom(from)
	for i, got := range heard {
		m.must(differ(nodes[i].Name+"'s live events", got, want[:min(len(got), len(want))]))
	}
}

// endLease revokes the last round's lease, which deletes many keys in one revision.
func (m *objects) endLease(n *node) {
	m.t.Helper()
	m.revoke(n, m.lease)
	m.revision = m.list(n, &pb.RangeRequest{Key: []byte(objectsFrom)}).Header.Revision
	for _, o := range m.owners {
		others := func(k *ownedKey) bool { return k.now().lease != m.lease }
		o.note([]edit{{keys: slices.DeleteFunc(slices.Clone(o.keys), others)}}, m.revision)
	}
}

// compactTo does not wait for the sweep.
func (m *objects) compactTo(n *node, revision int64) {
	m.t.Helper()
	_, err := pb.NewKVClient(n.Conn()).Compact(m.within(patience), &pb.CompactionRequest{Revision: revision})
	m.must(err)
	m.floor = revision
}

func (m *objects) eventsFrom(revision int64) (events []transition) {
	for _, o := range m.owners {
		for _, e := range o.events {
			if e.after.modified <= m.floor {
				e.before = summary{}
			}
			if e.after.modified >= revision {
				events = append(events, e)
			}
		}
	}
	slices.SortStableFunc(events, func(a, b transition) int { return cmp.Compare(a.after.modified, b.after.modified) })
	return events
}

func (m *objects) keysAt(revision int64) (keys []summary) {
	for _, o := range m.owners {
		for _, k := range o.keys {
			if s := k.at(revision); s.version != 0 {
				keys = append(keys, s)
			}
		}
	}
	return keys
}

// hear returns a watch's events through a revision. If that is zero, it goes on until the stream fails.
func hear(ctx context.Context, n *node, from, through int64) (events []transition, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(n.Conn()).Watch(ctx)
	if err != nil {
		return nil, err
	}
	create := &pb.WatchCreateRequest{
		Key: []byte(objectsFrom), RangeEnd: []byte(objectsTo), StartRevision: from, PrevKv: true,
	}
	err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	for err == nil && (through == 0 || len(events) == 0 || events[len(events)-1].after.modified < through) {
		var response *pb.WatchResponse
		response, err = stream.Recv()
		if response.GetCanceled() {
			err = fmt.Errorf("the watch ended: %v", response)
		}
		for _, e := range response.GetEvents() {
			events = append(events, transition{summaryOf(e.PrevKv), summaryOf(e.Kv)})
		}
	}
	return events, err
}

func differ[T comparable](what string, got, want []T) error {
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			return fmt.Errorf("%s: number %d is %+v, want %+v", what, i, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		return fmt.Errorf("%s: there are %d, want %d", what, len(got), len(want))
	}
	return nil
}

// check compares the nodes' lists, counts and events with the model, from the floor on.
func (m *objects) check(nodes ...*node) {
	m.t.Helper()
	want := m.eventsFrom(m.floor)
	for _, n := range nodes {
		m.checkLists(n, 0)
		m.checkLists(n, m.floor)
		m.checkLists(n, (m.floor+max(m.floor, m.revision))/2)
		if len(want) > 0 {
			got, err := hear(m.within(patience), n, m.floor, m.revision)
			m.must(errors.Join(err, differ(n.Name+"'s past events", got, want)))
		}
	}
}

func (m *objects) checkLists(n *node, revision int64) {
	m.t.Helper()
	want := m.keysAt(cmp.Or(revision, m.revision))
	compare := func(request *pb.RangeRequest, want []summary, count int) {
		m.t.Helper()
		request.RangeEnd, request.Revision = []byte(objectsTo), revision
		reply := m.list(n, request)
		var got []summary
		for _, kv := range reply.Kvs {
			got = append(got, summaryOf(kv))
		}
		m.must(differ(fmt.Sprintf("%s's answer to %v", n.Name, request), got, want))
		if reply.Count != int64(count) {
			m.t.Fatalf("%s counts %d for %v, want %d", n.Name, reply.Count, request, count)
		}
	}
	compare(&pb.RangeRequest{Key: []byte(objectsFrom)}, want, len(want))
	const pages, limit = 8, 5
	for page := range min(pages, len(want)) {
		place := page * len(want) / pages
		from, rest := []byte(want[place].key+"\x00"), want[place+1:]
		compare(&pb.RangeRequest{Key: from, Limit: limit}, rest[:min(limit, len(rest))], len(rest))
		compare(&pb.RangeRequest{Key: from, CountOnly: true}, nil, len(rest))
	}
	count := len(want)
	slices.Reverse(want)
	backwards := &pb.RangeRequest{Key: []byte(objectsFrom), Limit: limit, SortOrder: pb.RangeRequest_DESCEND}
	compare(backwards, want[:min(limit, count)], count)
}

// expectErased requires a file to have some current secrets of a kind, and none that has been replaced or deleted.
func (m *objects) expectErased(mark, what string, file []byte) {
	m.t.Helper()
	current := map[string]bool{}
	for _, o := range m.owners {
		for _, secret := range o.secrets {
			current[secret] = false
		}
		for _, k := range o.keys {
			if k.now().version != 0 {
				current[k.object.password], current[k.name[len(k.name)-secretBytes:]] = true, true
			}
		}
	}
	found := map[bool]int{}
	for rest := range bytes.SplitSeq(file, []byte(mark)) {
		isCurrent, used := current[mark+string(rest[:min(len(rest), secretBytes-len(mark))])]
		if used {
			found[isCurrent]++
		}
	}
	if found[false] > 0 || found[true] == 0 {
		m.t.Errorf("%s has %d old secrets with %s, and %d current ones", what, found[false], mark, found[true])
	}
}
