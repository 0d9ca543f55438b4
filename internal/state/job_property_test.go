package state

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/swapline/swapline/internal/storage/backend"
)

// TestStepsEqualOneEntry applies random commands as one entry on one replica, and as jobs on two
// that sweep at different paces. Steps have any size, and some are lost or repeated.
func TestStepsEqualOneEntry(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := newJobWorld(t)
		for range 20 {
			switch rapid.IntRange(0, 7).Draw(t, "command") {
			case 0, 1:
				w.request(t, w.txn(t, 2))
			case 2:
				w.request(t, w.delete(t))
			case 3:
				w.request(t, &pb.LeaseRevokeRequest{ID: someLease.Draw(t, "lease")})
			case 4:
				w.expiry(t)
			case 5:
				w.request(t, w.put(t))
			case 6:
				w.roleDeletion(t)
			case 7:
				w.plainly(put("0", ""))
				w.plainly(compact(w.revision()))
				w.prompt.awaitSweep()
			}
			w.refill(t, 0, 3)
		}
	})
}

type jobWorld struct {
	world // its replicas apply steps
	// whole applies each command as one entry, and shown does so only once its job shows.
	whole, shown *node
}

// narrowUser may use only some of the keys, and so only some of the leases.
var narrowUser = Credential{CommonName: "narrow"}

func newJobWorld(t *rapid.T) *jobWorld {
	w := &jobWorld{world{newModel(), newNode(t), newNodeSweeping(t, crawlingSweep)}, newNode(t), newNode(t)}
	for _, name := range []string{"root", "narrow", "other"} {
		w.administer(&pb.AuthUserAddRequest{Name: name, Options: &authpb.UserAddOptions{NoPassword: true}})
	}
	w.addRole("lasting", "a", "c", "narrow")
	w.administer(&pb.AuthUserGrantRoleRequest{User: "root", Role: "root"}, &pb.AuthEnableRequest{})
	w.refill(t, 10, 10)
	return w
}

func (w *jobWorld) applyToAll(cmd Command) {
	for _, n := range append(w.nodes(), w.whole, w.shown) {
		n.applyCommand(cmd, false)
	}
}

func (w *jobWorld) administer(reqs ...proto.Message) {
	for _, req := range reqs {
		w.applyToAll(w.whole.command(Server, req))
	}
}

func (w *jobWorld) plainly(req proto.Message) {
	w.begin()
	_, _ = w.do(req) // the model only keeps the revisions that are drawn in range
	w.administer(req)
}

func (w *jobWorld) addRole(role, key, end string, holders ...string) {
	perm := &authpb.Permission{PermType: authpb.Permission_READWRITE, Key: []byte(key), RangeEnd: []byte(end)}
	w.administer(&pb.AuthRoleAddRequest{Name: role}, &pb.AuthRoleGrantPermissionRequest{Name: role, Perm: perm})
	for _, user := range holders {
		w.administer(&pb.AuthUserGrantRoleRequest{User: user, Role: role})
	}
}

var allLeases = []int64{1, 2, -1}

func (w *jobWorld) refill(t *rapid.T, least, most int) {
	for _, key := range rapid.SliceOfN(someKey, least, most).Draw(t, "keys") {
		req := &pb.PutRequest{Key: key, Value: someValue.Draw(t, "value")}
		if !rarely(t) {
			req.Lease = someLease.Draw(t, "lease")
			w.plainly(&pb.LeaseGrantRequest{ID: req.Lease, TTL: 9})
		}
		w.plainly(req)
	}
}

func (w *jobWorld) request(t *rapid.T, req proto.Message) {
	w.begin()
	_, _ = w.do(req)
	cmd := w.whole.command(Server, req)
	w.runJob(t, cmd, []Command{cmd})
}

func (w *jobWorld) roleDeletion(t *rapid.T) {
	if !rarely(t) {
		w.addRole("passing", "c", "\x00", "narrow", "root")
	}
	cmd := w.whole.command(Server, &pb.AuthRoleDeleteRequest{Role: "passing"})
	w.runJob(t, cmd, []Command{cmd})
}

func (w *jobWorld) expiry(t *rapid.T) {
	var stamps []LeaseStamp
	var parts []Command
	for _, id := range rapid.SliceOfN(someLease, 1, 3).Draw(t, "leases") {
		l := read(w.whole, func(r backend.Reader) (LeaseChange, error) { return findLease(r, id) })
		if w.begin(); rarely(t) {
			l.Renewed--
		} else if l.TTL != 0 {
			w.endLease(id)
		}
		stamps = append(stamps, LeaseStamp{id, l.Renewed})
		parts = append(parts, Expire(stamps[len(stamps)-1:]))
	}
	w.runJob(t, Expire(stamps), parts)
}

// runJob applies a command both ways. Between steps, reads must see the effects of some first parts of it, each whole.
func (w *jobWorld) runJob(t *rapid.T, cmd Command, parts []Command) {
	want := w.whole.applyCommand(cmd, true)
	var begun []Result
	for _, n := range w.nodes() {
		begun = append(begun, n.applyCommand(cmd.AsJob(), true))
		defer begun[len(begun)-1].Discard()
	}
	reads := w.someReads(t)
	for read(w.prompt, JobIn) != 0 {
		for _, step := range w.someSteps(t) {
			before := w.prompt.mark().Revision
			for _, n := range w.nodes() {
				n.check(n.applyCommand(step, false).Err)
				same(t, "whether watchers are told", n.effects.EventsOmitted, n.mark().Revision > before)
				same(t, "events of a step", len(n.effects.Events), 0)
			}
			for ; len(parts) > 0 && !slices.Equal(w.shown.answers(landmarks), w.prompt.answers(landmarks)); parts = parts[1:] {
				w.shown.applyCommand(parts[0], false)
			}
			if rapid.IntRange(0, 19).Draw(t, "upkeep") == 7 && read(w.prompt, JobIn) != 0 {
				w.upkeep(t)
			}
			w.mustReadLike(t, w.shown, reads)
		}
	}
	for _, part := range parts {
		w.shown.applyCommand(part, false)
	}
	w.mustReadLike(t, w.whole, reads)
	same(t, "hash", w.prompt.hash(), w.whole.hash())
	for _, n := range []*node{w.whole, w.shown} { // leases are stamped with the index
		b := n.Begin()
		b.SetMark(w.prompt.mark())
		b.Publish()
	}
	for _, result := range begun {
		got := result.Finish(context.Background())
		wantError(t, got.Err, want.Err)
		same(t, "revision", got.Revision, want.Revision)
		sameMessages(t, "reply", []proto.Message{got.Reply}, []proto.Message{want.Reply})
	}
}

// someSteps plans a few steps ahead, on either replica.
func (w *jobWorld) someSteps(t *rapid.T) (steps []Command) {
	var plan Plan
	leader := w.nodes()[rapid.IntRange(0, 1).Draw(t, "leader")]
	for range rapid.IntRange(1, 6).Draw(t, "ahead") {
		work := rapid.SampledFrom([]int64{1, 1, 2, 20, 50, StepWork}).Draw(t, "work")
		if step := leader.nextStep(&plan, work); step != nil {
			steps = append(steps, slices.Repeat([]Command{step}, rapid.SampledFrom([]int{1, 1, 1, 1, 0, 2}).Draw(t, "copies"))...)
		}
	}
	return steps
}

func (n *node) nextStep(plan *Plan, work int64) Command {
	return read(n, func(r backend.Reader) (Command, error) { return plan.Next(r, work) })
}

// landmarks are reads that change whenever a command shows.
var landmarks = []proto.Message{&pb.LeaseLeasesRequest{}, &pb.AuthStatusRequest{}}

func (w *jobWorld) someReads(t *rapid.T) []proto.Message {
	counted := w.rangeRequest(t)
	reads := append(slices.Clone(landmarks),
		keys("\x00", "\x00"), w.rangeRequest(t), w.rangeRequest(t), &pb.RangeRequest{Key: someKey.Draw(t, "key")},
		&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Limit: 1},
		&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, CountOnly: true},
		&pb.RangeRequest{Key: counted.Key, RangeEnd: counted.RangeEnd, CountOnly: true},
		&pb.TxnRequest{Compare: []*pb.Compare{w.compare(t)}},
		&pb.TxnRequest{Compare: []*pb.Compare{{Key: someKey.Draw(t, "key"), Result: pb.Compare_GREATER}}},
		&pb.HashKVRequest{}, &pb.AuthUserGetRequest{Name: "narrow"}, &pb.AuthRoleGetRequest{Role: "passing"}, &pb.AuthRoleListRequest{})
	for _, id := range append([]int64{0}, allLeases...) {
		reads = append(reads, &pb.LeaseTimeToLiveRequest{ID: id, Keys: true}, &pb.LeaseKeepAliveRequest{ID: id})
	}
	return reads
}

func (w *jobWorld) mustReadLike(t *rapid.T, reference *node, reads []proto.Message) {
	same(t, "hash between steps", w.crawling.hash(), w.prompt.hash())
	n := w.nodes()[rapid.IntRange(0, 1).Draw(t, "reader")]
	if got, want := n.answers(reads), reference.answers(reads); !slices.Equal(got, want) {
		same(t, "answers", got, want)
	}
	from := max(n.mark().Floor, n.mark().Revision-2)
	sameMessages(t, "history", n.history(from), reference.history(from))
}

// answers makes each read in every way that there is, as two callers.
func (n *node) answers(reads []proto.Message) (all []string) {
	view, ctx := n.Pin(), context.Background()
	defer view.Release()
	for _, req := range reads {
		for _, caller := range []Credential{Server, narrowUser} {
			reply, err := Query(ctx, view, caller, req)
			encoded, _ := proto.Marshal(reply)
			all = append(all, fmt.Sprintf("%T %q %v", req, encoded, err))
		}
		if req, ok := req.(*pb.RangeRequest); ok {
			piece, err := new(Querier).Scan(ctx, view, Server, req, Cursor{Measure: true}, Room{Keys: make([]byte, 0, 40)})
			all = append(all, fmt.Sprint("scan ", piece, err))
			if kvs := n.get(&pb.RangeRequest{Key: req.Key}).Kvs; len(kvs) > 0 {
				all = append(all, fmt.Sprint(NewestBytes(view, req.Key)))
			}
		}
	}
	n.check(RestOfRevision(view, view.Mark().Revision, 2, func(e Event) bool {
		all = append(all, fmt.Sprintf("event %d %q", e.Place, e.Kv.Key))
		return true
	}))
	return all
}
