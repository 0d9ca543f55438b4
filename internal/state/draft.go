package state

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/difference"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A Draft is the work on a put's value: expanding it if it came as a difference, and making its record.
// That can be done before the put's turn, beside the applier, on a guess at the version that it will replace.
// The applier checks the guess, and otherwise runs the same code itself. So a command has the same outcome,
// to the byte, with its own drafts, with another's and with none.
type Draft struct {
	// key points into the command, and so tells the put from any other.
	key   []byte
	value []byte
	// sent is set if the value came as a difference.
	sent sentDifference
	// basePlace is where a new base would go in the put's revision. It is zero if there is no such place.
	basePlace uint32

	// The rest is set once it is complete.
	layout
	// promising is set if the layout goes by the version after which it was made, and by how it may share.
	promising bool
	may       sharing
	after     locator
	// misfit is set in place of the layout if the difference is from another value.
	misfit bool
}

// Drafts are those of one command or more, in the order of their puts.
type Drafts []Draft

// MostDraftBytes is the longest command that is drafted ahead. It bounds the memory that reading ahead takes.
const MostDraftBytes = 256 << 10

// eachEvidentPut visits the puts of a request that succeeds, if it is evident how many changes that makes at most.
// Each gets a place for a base after those.
func eachEvidentPut(req proto.Message, visit func(put *pb.PutRequest, basePlace uint32)) {
	if put, ok := req.(*pb.PutRequest); ok {
		visit(put, 1)
		return
	}
	t, _ := req.(*pb.TxnRequest)
	ops := t.GetSuccess()
	manyChanges := func(op *pb.RequestOp) bool {
		return op.GetRequestTxn() != nil || len(op.GetRequestDeleteRange().GetRangeEnd()) > 0
	}
	if len(ops) > MaxTxnOps || slices.ContainsFunc(ops, manyChanges) {
		return
	}
	for i, op := range ops {
		if put := op.GetRequestPut(); put != nil {
			visit(put, uint32(len(ops)+i))
		}
	}
}

// begin adds drafts for a request's puts.
func (ds Drafts) begin(req proto.Message, sent sentDifference) Drafts {
	eachEvidentPut(req, func(put *pb.PutRequest, basePlace uint32) {
		if len(put.Key) > 0 && !put.IgnoreValue {
			ds = append(ds, Draft{key: put.Key, value: put.Value, sent: sent, basePlace: basePlace})
		}
	})
	return ds
}

// Complete does the work of drafts that [Command.Foresee] has begun, while the view made a preview.
// One that fails is left to the applier, which reports the error.
func (ds Drafts) Complete(view *backend.View, p *backend.Preview) {
	rules, err := schema.RulesOf(view)
	if err != nil {
		return
	}
	for some := range slices.Chunk(ds, backend.MostExpected) {
		some.completeTogether(view, p, rules)
	}
}

// completeTogether looks for the old records of some drafts side by side, and then for their bases.
func (ds Drafts) completeTogether(view *backend.View, preview *backend.Preview, rules schema.Rules) {
	k := keyspaceOf(view)
	var olds [backend.MostExpected]*predecessor
	records := make([]backend.RecordID, 0, backend.MostExpected)
	for i := range ds {
		old, ok := ds[i].guess(view, preview, rules)
		if !ok {
			continue
		}
		olds[i] = borrowPredecessor(&old)
		if ds[i].needs(&old) {
			records = append(records, old.at.id())
		}
	}
	view.Expect(records)
	records = records[:0]
	for i, p := range olds[:len(ds)] {
		if p != nil && p.form == recordDifference && ds[i].needs(&p.version) && p.fetchRecord(k) == nil {
			base, _ := p.base()
			records = append(records, base.id())
		}
	}
	view.Expect(records)
	for i, p := range olds[:len(ds)] {
		if p != nil {
			_ = ds[i].completeAfter(k, p)
			p.release()
		}
	}
}

// guess takes the put to replace the key's version in a view, and its caller to have the right to read that.
// It reports whether anything is left to do on that guess.
func (d *Draft) guess(view *backend.View, p *backend.Preview, rules schema.Rules) (old version, more bool) {
	if !d.completeUnlessPromising() {
		return old, false
	}
	entry, err := view.Previewed(p, schema.IndexBucket, d.key)
	if entry != nil {
		err = old.decodeIndexEntry(d.key, entry)
	}
	d.may = shareLater
	if old.recentAt(view.Mark().Revision) {
		d.may = sharingUnder(rules)
	}
	return old, err == nil && (!d.sent.present() || d.sent.isFrom(&old))
}

// needs reports whether completing the draft will read old's value.
func (d *Draft) needs(old *version) bool {
	return d.sent.present() || d.may.now() && old.comparable()
}

// completeUnlessPromising makes the layout if that does not depend on the old version, and otherwise reports true.
func (d *Draft) completeUnlessPromising() (promising bool) {
	d.promising = d.sent.present() || difference.Promising(d.value)
	if !d.promising {
		d.room = roomFor(d.key, d.value)
	}
	return d.promising
}

// completeAfter makes the layout for a promising put that replaces p.
func (d *Draft) completeAfter(k keyspace, p *predecessor) (err error) {
	d.layout, d.after = layout{}, p.at
	if d.sent.present() {
		if err := p.fetch(k); err != nil {
			return err
		}
		d.value = d.sent.expand(p.value)
		d.misfit = d.value == nil
		if d.misfit {
			return nil
		}
	}
	d.layout, err = p.layOut(k, d)
	if d.form == recordDifference && !d.sent.present() { // its event must not hold on to the command
		d.value = bytes.Clone(d.value)
	}
	return err
}

// findDraft returns a put's, or nil.
func (u *update) findDraft(put *pb.PutRequest) *Draft {
	for i := range u.drafts {
		if &u.drafts[i].key[0] == &put.Key[0] {
			u.drafts = u.drafts[i:]
			return &u.drafts[0]
		}
	}
	return nil
}

// beginDraft makes one for a put that has none.
func (u *update) beginDraft(put *pb.PutRequest, value []byte) *Draft {
	u.ownDraft[0] = Draft{key: put.Key, value: value, sent: u.sent}
	d := &u.ownDraft[0]
	eachEvidentPut(u.req, func(evident *pb.PutRequest, basePlace uint32) {
		if evident == put {
			d.basePlace = basePlace
		}
	})
	return d
}

// settleDraft completes a draft, unless that has been done on the right guess.
func (u *update) settleDraft(d *Draft, old *version) error {
	done := d.room != nil || d.misfit
	if done && !d.promising || !done && !d.completeUnlessPromising() {
		return nil
	}
	may := u.sharingOf(d, old)
	if done && d.after == old.at && d.may == may {
		return nil
	}
	d.may = may
	p := borrowPredecessor(old)
	defer p.release()
	return d.completeAfter(u.keyspace, p)
}

func (u *update) sharingOf(d *Draft, old *version) sharing {
	switch {
	case !u.rules.Differences:
		return shareLater
	case u.job != nil, u.caller.MayRead(d.key, nil) != nil: // a job's steps have no caller
		return shareNever
	case d.basePlace == 0, !old.recentAt(u.base):
		return shareLater
	}
	return sharingUnder(u.rules)
}

// layOut returns how to store the version that a put makes.
func (u *update) layOut(put *pb.PutRequest, old, next *version) (layout, error) {
	d := u.findDraft(put)
	if d == nil {
		if !difference.Promising(next.value) {
			return layout{}, nil
		}
		d = u.beginDraft(put, next.value)
	}
	if err := u.settleDraft(d, old); err != nil {
		return layout{}, err
	}
	// It is used only once: a batch that is dropped may have left pointers into its room.
	l := d.layout
	d.layout, next.value = layout{}, d.value
	if l.newBase != nil {
		u.bases = append(u.bases, newBase{d.basePlace, l.newBase})
	}
	return l, nil
}

// A newBase waits for the end of its revision's changes, since records are written in order.
type newBase struct {
	place  uint32
	record []byte
}

func (u *update) storeBases() { storeBases(u.batch, u.revision, u.bases) }

// ApplyShort is the function [ApplyShort], with less left to do if these are the command's drafts.
func (ds Drafts) ApplyShort(
	b *backend.Batch, index, term uint64, cmd Command, wantReply bool, fx *Effects,
) (Result, error) {
	return applyWithin(LongWork, ds, b, index, term, cmd, wantReply, fx)
}

// Prefetch asks for the memory that applying a command with its drafts will read first.
func (ds Drafts) Prefetch(c Command) {
	if len(ds) == 0 || ds[0].room == nil {
		c.prefetch()
		return
	}
	c.PrefetchKeys()
	memory.PrefetchBytes(ds[0].room[:headroom+len(ds[0].key)])
}
