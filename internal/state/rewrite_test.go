package state

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

func (n *node) asRewrite(c Command) Command {
	return read(n, func(r backend.Reader) (Command, error) { return c.AsRewrite(r), nil })
}

func (n *node) modRevision(key string) int64 {
	if kvs := n.get(keys(key, "")).Kvs; len(kvs) > 0 {
		return kvs[0].ModRevision
	}
	return 0
}

// draft does for a command what a reader does, on the node's present state.
func (n *node) draft(c Command) (drafts Drafts) {
	view := n.Pin()
	defer view.Release()
	var p backend.Preview
	view.Preview(&p, func() { drafts = c.Foresee(&p, nil) })
	drafts.Complete(view, &p)
	return drafts
}

func (n *node) applyDrafted(c Command, d Drafts) Result {
	b := n.Begin()
	n.effects = Effects{}
	result, err := d.ApplyShort(b, b.Mark().Index+1, 1, c, true, &n.effects)
	n.check(err)
	b.Publish()
	return n.handOver(result, &n.effects)
}

// A trio applies one log in three ways.
type trio struct {
	// whole is at version 5, and so knows no differences. The others get rewrites, and drafted has drafts too.
	whole, rewritten, drafted *node
	// waiting commands have been made, and are applied later, on another state.
	waiting []waitingCommand
}

type waitingCommand struct {
	whole, logged Command
	draft         Drafts
}

func (w *trio) nodes() []*node { return []*node{w.whole, w.rewritten, w.drafted} }

var someCaller = rapid.SampledFrom([]Credential{
	Server, {CommonName: "owner"}, {CommonName: "owner"}, {CommonName: "owner"}, {CommonName: "writer"},
})

func (w *trio) take(t *rapid.T, command Command) {
	logged := w.rewritten.asRewrite(command)
	if logged == nil {
		logged = command
	} else if len(logged) >= len(command) || logged.WholeBytes() < len(command)*2/3 {
		t.Fatalf("%d bytes have a rewrite of %d, which counts as %d", len(command), len(logged), logged.WholeBytes())
	}
	w.waiting = append(w.waiting, waitingCommand{command, logged, w.drafted.draft(logged)})
	for len(w.waiting) > 0 && !rarely(t) {
		next := rapid.IntRange(0, len(w.waiting)-1).Draw(t, "next")
		w.apply(t, w.waiting[next])
		w.waiting = slices.Delete(w.waiting, next, next+1)
	}
}

func (w *trio) apply(t *rapid.T, c waitingCommand) {
	want := w.whole.applyDrafted(c.whole, nil)
	for n, d := range map[*node]Drafts{w.rewritten: nil, w.drafted: c.draft} {
		got := n.applyDrafted(c.logged, d)
		same(t, "outcome", fmt.Sprint(got.Err, got.Revision), fmt.Sprint(want.Err, want.Revision))
		sameMessages(t, "reply", []proto.Message{got.Message()}, []proto.Message{want.Message()})
		if !c.whole.Wide() { // a range of deleted keys is less work since version 6
			same(t, "work", n.effects.Work, w.whole.effects.Work)
		}
		sameMessages(t, "events", n.newEvents(), w.whole.newEvents())
	}
}

func (n *node) newEvents() []*mvccpb.Event {
	return read(n, func(r backend.Reader) (events []*mvccpb.Event, _ error) {
		for _, e := range n.effects.Events {
			events = append(events, n.withPrevious(r, e))
		}
		return events, nil
	})
}

func (w *trio) write(t *rapid.T) {
	key := rapid.SampledFrom([]string{"a", "a", "b"}).Draw(t, "key")
	for range rapid.IntRange(1, 5).Draw(t, "writes") {
		put := &pb.PutRequest{Key: []byte(key), Value: someDocument.Draw(t, "value"), PrevKv: rarely(t)}
		if rarely(t) {
			put.Lease = someLease.Draw(t, "lease")
		}
		txn := swap(put, w.whole.modRevision(key))
		var req proto.Message = txn
		switch rapid.IntRange(-4, 13).Draw(t, "shape") {
		case 8, 9:
			req = put
		case 10:
			txn.Failure = nil
		case 11:
			txn.Failure = []*pb.RequestOp{op(&pb.PutRequest{Key: put.Key, Value: someDocument.Draw(t, "other value")})}
		case 12:
			txn.Compare[0].Result = pb.Compare_NOT_EQUAL
		case 13:
			put.Value, put.IgnoreValue = nil, true
		case 5, 6, 7:
			txn.Success = slices.Insert(txn.Success, rapid.IntRange(0, 1).Draw(t, "place"), someOtherOps(t)...)
		}
		w.take(t, w.whole.command(someCaller.Draw(t, "caller"), req))
	}
}

// someOtherOps may write the same key again: Apply must cope with that.
func someOtherOps(t *rapid.T) []*pb.RequestOp {
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *pb.RequestOp {
		key := rapid.SampledFrom([]string{"c", "d", "a"}).Draw(t, "key")
		rewrite := put(key, string(someDocument.Draw(t, "value")))
		kept := &pb.PutRequest{Key: []byte(key), IgnoreValue: true, PrevKv: true}
		return op(rapid.SampledFrom([]proto.Message{
			rewrite, rewrite, rewrite, kept, keys(key, ""), del(key, ""), del(key, "z"), txn(rewrite),
		}).Draw(t, "operation"))
	}), 1, 3).Draw(t, "operations")
}

// disturb makes any other change that bears on a write.
func (w *trio) disturb(t *rapid.T) {
	alarm := raise(rapid.SampledFrom([]pb.AlarmType{pb.AlarmType_NOSPACE, pb.AlarmType_CORRUPT}).Draw(t, "alarm"))
	if !rarely(t) {
		alarm.Action = pb.AlarmRequest_DEACTIVATE
	}
	lease := someLease.Draw(t, "lease")
	commands := []Command{setQuota("a", rapid.SampledFrom([]int64{500, 1 << 20, 1 << 20}).Draw(t, "quota"), 9)}
	for _, req := range []proto.Message{
		del("a", ""), del("a", "z"), alarm, alarm, put("a", "short"),
		compact(w.whole.mark().Revision), compact(w.whole.mark().Revision - 3),
		&pb.LeaseGrantRequest{ID: lease, TTL: 60}, &pb.LeaseRevokeRequest{ID: lease},
		&pb.AuthRoleGrantPermissionRequest{Name: "owner", Perm: readWrite("a", "z")},
		&pb.AuthRoleGrantPermissionRequest{Name: "writer", Perm: readWrite("a", "z")},
		&pb.AuthRoleGrantPermissionRequest{Name: "writer", Perm: permit(authpb.Permission_WRITE, "a", "z")},
	} {
		commands = append(commands, w.whole.command(Server, req))
	}
	w.take(t, rapid.SampledFrom(commands).Draw(t, "command"))
}

func (w *trio) agree(t *rapid.T) {
	hashes := make([]uint32, 0, 3)
	for _, n := range w.nodes() {
		reply, err := n.query(Server, &pb.HashKVRequest{})
		n.check(err)
		hashes = append(hashes, reply.(*pb.HashKVResponse).Hash)
		same(t, "quotas", n.quotaReport(), w.whole.quotaReport())
	}
	same(t, "hashes", hashes[1:], hashes[:2])
	others := w.drafted.records()
	for at, record := range w.rewritten.records() {
		if other, unswept := others[at]; unswept && other != record {
			t.Fatalf("the record %v is %q, but with drafts %q", at, record, other)
		}
	}
}

func TestRewritesAndDraftsDoWhatWholeCommandsDid(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &trio{whole: newNodeAt(t, compat.Fifth), rewritten: newNode(t), drafted: newNodeSweeping(t, crawlingSweep)}
		for _, n := range w.nodes() {
			n.addUser("owner", readWrite("a", "z"))
			n.addUser("writer", permit(authpb.Permission_WRITE, "a", "z"))
			n.enableAuth()
			n.do(&pb.LeaseGrantRequest{ID: 1, TTL: 60})
		}
		t.Repeat(map[string]func(*rapid.T){
			"write":   w.write,
			"disturb": w.disturb,
			"flush":   func(t *rapid.T) { rapid.SampledFrom(w.nodes()[1:]).Draw(t, "node").flush() },
			"":        w.agree,
		})
		w.rewritten.awaitSweep()
		w.rewritten.flush()
		w.whole.awaitSweep()
		w.whole.flush()
		same(t, "records", len(w.rewritten.records()), len(w.whole.records())+len(w.rewritten.usedBases()))
	})
}

// pendingRewrite returns a node with a key, and a rewrite of that.
func pendingRewrite(t tester) (*node, Command) {
	n := newNode(t)
	seen := n.do(put("k", heartbeat(1))).Revision
	rewrite := n.asRewrite(n.command(Credential{}, swap(put("k", heartbeat(2)), seen)))
	same(t, "kind", rewrite.kind(), kindRewrite)
	return n, rewrite
}

func TestARewriteFromAnotherHistoryIsRefused(t *testing.T) {
	_, rewrite := pendingRewrite(t)
	for _, value := range []string{"short", "x" + heartbeat(1)[1:]} {
		n := newNode(t)
		n.do(put("k", value))
		wantError(t, n.applyCommand(rewrite, true).Err, ErrOtherValue)
		wantError(t, n.applyDrafted(rewrite, n.draft(rewrite)).Err, ErrOtherValue)
		same(t, "value", string(n.get(keys("k", "")).Kvs[0].Value), value)
	}
}

func TestARewriteAndItsWholeCommandAreCopiesOfOneWriteWithAnID(t *testing.T) {
	n, _ := pendingRewrite(t)
	id := clientwire.ID{Anchor: read(n, AnchorOf), Number: 1}
	req := put("k", heartbeat(2))
	req.PrevKv = true
	whole := n.command(Credential{}, swap(req, 2)).WithID(id.Append(nil))
	rewrite := n.asRewrite(whole)
	same(t, "whether it has an ID", rewrite.HasID(), true)

	misfit := bytes.Clone(rewrite)
	misfit[len(misfit)-1]--
	wantError(t, n.applyCommand(misfit, true).Err, ErrOtherValue) // which is not the write's outcome
	first := n.applyCommand(rewrite, true)
	same(t, "whether it succeeded", first.Message().(*pb.TxnResponse).Succeeded, true)
	for _, copied := range []Command{whole, rewrite} {
		again := n.applyCommand(copied, true)
		same(t, "reply", again.Message(), first.Message())
	}
	same(t, "value", string(n.get(keys("k", "")).Kvs[0].Value), heartbeat(2))
}

func TestARewriteIsJudgedLikeItsTransaction(t *testing.T) {
	n, _ := pendingRewrite(t)
	whole := n.command(Credential{}, swap(put("k", heartbeat(2)), 2))
	rewrite := n.asRewrite(whole)
	same(t, "work", rewrite.Work(nil, LongWork), whole.Work(nil, LongWork))
	same(t, "traits", []bool{rewrite.Grows(), rewrite.BelongsToEtcd(), rewrite.WaitsForJob()}, []bool{true, true, true})
	wantError(t, rewrite.Check(compat.Fifth), ErrNotUpgraded)
	_, _, err := rewrite.Decode() // which would give a put of nothing
	wantError(t, err, schema.ErrMalformed)

	n.check(n.applyCommand(n.command(Server, del("other", "")).AsJob(), false).Err)
	wantError(t, n.applyCommand(rewrite, true).Err, ErrBehindJob)
}

// Whatever its bytes, a rewrite is refused or writes the value that its sender summed.
func FuzzRewrite(f *testing.F) {
	n, rewrite := pendingRewrite(f)
	for i := range rewrite {
		f.Add(i, byte(0xff), len(rewrite))
		f.Add(i, byte(1), len(rewrite))
		f.Add(0, byte(0), i)
	}
	f.Fuzz(func(t *testing.T, at int, bits byte, length int) {
		if at < commandPrefix-1 && bits != 0 || at < 0 || at >= len(rewrite) || length < 0 || length > len(rewrite) {
			return // another kind stops the replica, and never enters the log
		}
		changed := bytes.Clone(rewrite)
		changed[at] ^= bits
		b := n.Begin() // which is never published
		var fx Effects
		if _, err := n.draft(changed[:length]).ApplyShort(b, 99, 1, changed[:length], false, &fx); err != nil {
			t.Fatal(err)
		}
		if len(fx.Events) > 0 && string(fx.Events[0].Kv.Value) != heartbeat(2) {
			t.Fatalf("it wrote %q", fx.Events[0].Kv.Value)
		}
		if _, err := Hash(context.Background(), b); err != nil {
			t.Fatal(err)
		}
	})
}
