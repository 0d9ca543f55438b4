package state

// A command that is guarded is held to the quotas before it changes anything.
// One that is not, as from the first release, is never refused, and still counts.

import (
	"bytes"
	"encoding/json"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/quota"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// GuardsSince is the cluster version that brought quotas and the lease hold.
const GuardsSince compat.Version = 2

// Guard subjects a command to the quotas, or an expiry to the lease hold, if a cluster
// at that version has them. It changes c, which must have passed [Command.Check], in place.
func (c Command) Guard(cluster compat.Version) {
	if cluster >= GuardsSince && (c.Grows() || kind(c[1]) == kindExpire) {
		c[0], c[2] = max(c[0], byte(GuardsSince)), c[2]|flagGuarded
	}
}

// ChangeQuota encodes a change of a quota or of a cap.
func ChangeQuota(c Credential, change quota.Change) Command {
	body := encodeJSON(change)
	return append(envelope{kind: kindChangeQuota, credential: c}.seal(len(body)), body...)
}

func (u *update) changeQuota(body []byte) error {
	if err := u.caller.MayAdminister(); err != nil {
		return err
	}
	var change quota.Change
	if json.Unmarshal(body, &change) != nil {
		return schema.ErrMalformed
	}
	if err := change.Validate(); err != nil {
		return err
	}
	if c := change.Cap; c != nil && c.User != quota.EachUser && max(c.Leases, c.Watches) != quota.Unlimited {
		if err := auth.RequireUser(u.r, c.User); err != nil {
			return err
		}
	}
	return u.effects.Quotas.Apply(u.batch, change)
}

// replaced is newest, and also gives a live version its stored size.
func (u *update) replaced(key []byte) (v version, err error) {
	entry, weight, err := u.batch.Weighed(schema.IndexBucket, key, nil)
	if entry != nil {
		err = v.decodeIndexEntry(key, entry)
		v.stored = weight
	}
	return v, err
}

// usageOf returns what a key counts for now.
func (u *update) usageOf(key []byte) (quota.Usage, error) {
	_, weight, err := u.batch.Weighed(schema.IndexBucket, key, nil)
	return quota.Of(int(weight)), err
}

// account tells the ledger of a change that is about to be stored.
func (u *update) account(old, next *version) error {
	if !u.effects.Quotas.Tracks() {
		return nil
	}
	return u.effects.Quotas.Note(next.key, func() (_ quota.Usage, err error) {
		before := quota.Of(int(old.stored))
		if old.live() && old.stored == 0 {
			before, err = u.usageOf(next.key)
		}
		return quota.Of(int(next.weight())).Minus(before), err
	})
}

func (u *update) limitedByQuotas() (bool, error) {
	if !u.guarded {
		return false, nil
	}
	return u.effects.Quotas.Active(u.r)
}

// admitPut refuses a put that would grow a prefix past its quota.
func (u *update) admitPut(req *pb.PutRequest) error {
	if limited, err := u.limitedByQuotas(); !limited || req.IgnoreValue {
		return err
	}
	ledger, size := u.effects.Quotas, quota.Of(len(req.Key)+len(req.Value))
	for _, a := range ledger.Allowances(req.Key) {
		err := ledger.Check(u.batch, a, size)
		if isRefusal(err) { // most puts fit without knowing what they replace
			var before quota.Usage
			if before, err = u.usageOf(req.Key); err == nil {
				err = ledger.Check(u.batch, a, size.Minus(before))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// An outcome is what a transaction's branch leaves behind.
type outcome struct {
	puts    []*pb.PutRequest // the last of each key, unless that is then deleted
	seen    map[string]bool
	deleted schema.SpanSet
}

// add goes through a branch backwards.
func (o *outcome) add(b branch) {
	nested := len(b.nested)
	for _, op := range slices.Backward(b.ops) {
		switch op := op.Request.(type) {
		case *pb.RequestOp_RequestPut:
			if key := op.RequestPut.Key; !o.seen[string(key)] && !o.deleted.Holds(key) {
				o.puts, o.seen[string(key)] = append(o.puts, op.RequestPut), true
			}
		case *pb.RequestOp_RequestDeleteRange:
			o.deleted.Add(schema.SpanOf(op.RequestDeleteRange.Key, op.RequestDeleteRange.RangeEnd))
		case *pb.RequestOp_RequestTxn:
			nested--
			o.add(b.nested[nested])
		}
	}
}

// admitBranch refuses a branch that, taken as a whole, would grow a prefix past its quota.
func (u *update) admitBranch(b branch) error {
	if limited, err := u.limitedByQuotas(); !limited {
		return err
	}
	o, ledger := outcome{seen: map[string]bool{}}, u.effects.Quotas
	o.add(b)
	var touched []quota.Allowance
	growth := map[string]quota.Usage{}
	for _, put := range o.puts {
		allowances := ledger.Allowances(put.Key)
		if len(allowances) == 0 {
			continue
		}
		before, err := u.usageOf(put.Key)
		if err != nil {
			return err
		}
		by := quota.Of(len(put.Key) + len(put.Value))
		if put.IgnoreValue {
			by = before
		}
		if !o.deleted.Holds(put.Key) { // else it is among what is freed
			by = by.Minus(before)
		}
		for _, a := range allowances {
			sum, known := growth[string(a.Prefix)]
			if growth[string(a.Prefix)] = sum.Plus(by); !known {
				touched = append(touched, a)
			}
		}
	}
	for _, a := range touched {
		err := ledger.Check(u.batch, a, growth[string(a.Prefix)])
		if isRefusal(err) {
			var freed quota.Usage
			if freed, err = u.usageWithin(o.deleted, a.Prefix); err == nil {
				err = ledger.Check(u.batch, a, growth[string(a.Prefix)].Minus(freed))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// usageWithin measures the keys of a set that have a prefix.
func (u *update) usageWithin(set schema.SpanSet, prefix []byte) (sum quota.Usage, _ error) {
	within := quota.SpanOf(prefix)
	first := sort.Search(len(set), func(i int) bool { return set[i].To == nil || bytes.Compare(set[i].To, prefix) > 0 })
	for _, s := range set[first:] {
		if !s.Meets(within) {
			break
		}
		if bytes.Compare(s.From, within.From) < 0 {
			s.From = within.From
		}
		if s.To == nil || within.To != nil && bytes.Compare(within.To, s.To) < 0 {
			s.To = within.To
		}
		used, err := quota.Measure(u.batch, s)
		if err != nil {
			return sum, err
		}
		sum = sum.Plus(used)
	}
	return sum, nil
}

// ownerOf returns what a lease keeps of its user's name: a number, so that a renewal copies no string.
func ownerOf(user string) uint64 { return max(xxhash.Sum64String(user), 1) }

func leasesByOwner(r backend.Reader) (map[uint64]int64, error) {
	held := map[uint64]int64{}
	return held, Leases(r, func(l LeaseChange) { held[l.Owner]++ })
}

// admitLease refuses a grant past its user's cap, and otherwise counts it. It returns the lease's owner, if it has one.
func (u *update) admitLease() (owner uint64, _ error) {
	user, ledger := u.caller.Name(), u.effects.Quotas
	if !u.guarded || user == "" {
		return 0, nil
	}
	limit, err := quota.CapOf(u.r, user, u.caller.IsRoot())
	if err == nil && limit.Leases != quota.Unlimited && ledger.Leases == nil {
		ledger.Leases, err = leasesByOwner(u.r)
	}
	if owner = ownerOf(user); err != nil || ledger.Leases == nil {
		return owner, err
	}
	if err := limit.CheckLeases(user, ledger.Leases[owner]); err != nil {
		return 0, err
	}
	ledger.Leases[owner]++
	return owner, nil
}

// releaseLease takes a lease that is ending off its owner's count.
func (u *update) releaseLease(l LeaseChange) {
	if held := u.effects.Quotas.Leases; held != nil && l.Owner != 0 {
		if held[l.Owner]--; held[l.Owner] == 0 {
			delete(held, l.Owner)
		}
	}
}

// quotaListRequest asks for a [quota.Report], and quotaListResponse holds one as JSON.
// Requests are told apart by their types, and no other has these.
type (
	quotaListRequest  = wrapperspb.BoolValue
	quotaListResponse = wrapperspb.StringValue
)

// ListQuotas returns the request for a [quota.Report], which [Query] answers from cluster version [GuardsSince].
func ListQuotas() proto.Message { return new(quotaListRequest) }

// QuotaReport returns the JSON in the reply to [ListQuotas].
func QuotaReport(reply proto.Message) []byte { return []byte(reply.(*quotaListResponse).Value) }

func (q *query) listQuotas() (_ *quotaListResponse, err error) {
	counter, ok := q.r.(backend.Counter)
	if !ok {
		return nil, schema.ErrUnknownRequest
	}
	var report quota.Report
	if report.Quotas, err = quota.Survey(counter, q.spend); err != nil {
		return nil, err
	}
	if report.Caps, err = q.surveyCaps(); err != nil {
		return nil, err
	}
	return &quotaListResponse{Value: string(encodeJSON(report))}, nil
}

// surveyCaps gives a row to each cap, and one to each user with leases whom the cap for all applies to.
func (q *query) surveyCaps() (uses []quota.CapUse, _ error) {
	caps, err := quota.Caps(q.r)
	if len(caps) == 0 || err != nil {
		return nil, err
	}
	held, err := leasesByOwner(q.r)
	if err != nil {
		return nil, err
	}
	for _, c := range caps {
		uses = append(uses, quota.CapUse{Cap: c, Holder: c.User, Held: held[ownerOf(c.User)]})
		if err := q.spend(len(c.User)); err != nil {
			return nil, err
		}
	}
	err = auth.EachUser(q.r, func(user string, root bool) error {
		n := held[ownerOf(user)]
		if n == 0 {
			return q.step()
		}
		c, err := quota.CapOf(q.r, user, root)
		if err != nil || c.User == user || max(c.Leases, c.Watches) == quota.Unlimited {
			return err
		}
		uses = append(uses, quota.CapUse{Cap: c, Holder: user, Held: n})
		return q.spend(len(user))
	})
	return uses, err
}
