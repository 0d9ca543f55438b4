package state

// A write is held to the quotas before it changes anything.

import (
	"bytes"
	"encoding/json"
	"sort"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/quota"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// ChangeQuota encodes a change of a quota, a cap or a rate.
func ChangeQuota(c Credential, change quota.Change) Command {
	return envelope{kind: kindChangeQuota, credential: c}.around(encodeJSON(change))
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
	if change.Quota != nil || change.Cap != nil && change.Cap.Leases != quota.Unlimited {
		if err := refuseMirror(u.r, errEtcdDecides); err != nil {
			return err
		}
	}
	if user := change.LimitedUser(); user != "" {
		if err := auth.RequireUser(u.r, user); err != nil {
			return err
		}
	}
	u.effects.RatesChanged = u.effects.RatesChanged || change.Rate != nil
	return u.effects.Quotas.Apply(u.batch, change)
}

// account tells the ledger of a version that is about to be stored.
func (u *update) account(next *version) error {
	if !u.effects.Quotas.Tracks() {
		return nil
	}
	return u.effects.Quotas.Note(next.key, func() (quota.Usage, error) {
		before, err := usageOf(u.batch, next.key)
		return quota.Of(int(next.weight())).Minus(before), err
	})
}

// usageOf returns what a key counts for now.
func usageOf(r backend.Counter, key []byte) (quota.Usage, error) {
	weight, err := r.Weight(schema.IndexBucket, key)
	return quota.Of(int(weight)), err
}

// checkQuotas refuses a put, or else the branch of a transaction, that has no room.
func (u *update) checkQuotas(put *pb.PutRequest, b branch) error {
	if active, err := u.effects.Quotas.Active(u.r); !active {
		return err
	}
	judge := quotaJudge{u.batch, u.effects.Quotas}
	if len(b.ops) == 1 {
		put = b.ops[0].GetRequestPut()
	}
	if put != nil {
		return judge.checkPut(put)
	}
	return newBranchCheck(b).Advance(judge.r, judge.ledger, allParts)
}

// A quotaJudge holds writes to the quotas of one state.
type quotaJudge struct {
	r      backend.Counter
	ledger *quota.Ledger
}

// checkPut is a branchCheck for the usual write, and allocates nothing.
func (j quotaJudge) checkPut(put *pb.PutRequest) error {
	allowances := j.ledger.Allowances(put.Key)
	if len(allowances) == 0 || put.IgnoreValue {
		return nil
	}
	before, err := usageOf(j.r, put.Key)
	for i := 0; i < len(allowances) && err == nil; i++ {
		err = j.ledger.Check(j.r, allowances[i], quota.Of(len(put.Key)+len(put.Value)).Minus(before))
	}
	return err
}

// usageWithin measures the keys of a set that have a prefix.
func (j quotaJudge) usageWithin(set schema.SpanSet, prefix []byte) (sum quota.Usage, _ error) {
	within := quota.SpanOf(prefix)
	first := sort.Search(len(set), func(i int) bool { return set[i].To == nil || bytes.Compare(set[i].To, prefix) > 0 })
	for _, s := range set[first:] {
		if bytes.Compare(s.From, within.From) < 0 {
			s.From = within.From
		}
		if s.To == nil || within.To != nil && bytes.Compare(within.To, s.To) < 0 {
			s.To = within.To
		}
		if s.Empty() {
			break
		}
		used, err := quota.Measure(j.r, s)
		if err != nil {
			return sum, err
		}
		sum = sum.Plus(used)
	}
	return sum, nil
}

// quotaListRequest asks for a [quota.Report], and quotaListResponse holds one as JSON.
// Requests are told apart by their types, and no other has these.
type (
	quotaListRequest  = wrapperspb.BoolValue
	quotaListResponse = wrapperspb.StringValue
)

// ListQuotas returns the request for a [quota.Report], which [Query] answers.
// During a job it ends in [ErrBehindJob].
func ListQuotas() proto.Message { return new(quotaListRequest) }

// QuotaReport returns the JSON in the reply to [ListQuotas].
func QuotaReport(reply proto.Message) []byte { return []byte(reply.(*quotaListResponse).Value) }

// settledIndex returns the index for a read that adds up its weights. During a job, those belong to no revision.
func (q *query) settledIndex() (backend.Counter, error) {
	counter, ok := q.r.(backend.Counter)
	if !ok {
		return nil, schema.ErrUnknownRequest
	}
	return counter, requireNoJob(q.r)
}

func (q *query) listQuotas() (_ *quotaListResponse, err error) {
	counter, err := q.settledIndex()
	if err != nil {
		return nil, err
	}
	rates, err := quota.LoadRates(q.r)
	if err != nil {
		return nil, err
	}
	report := quota.Report{Rates: rates.All}
	if report.Quotas, err = quota.Survey(counter, q.spend); err != nil {
		return nil, err
	}
	if report.Caps, err = q.surveyCaps(); err != nil {
		return nil, err
	}
	return &quotaListResponse{Value: string(encodeJSON(report))}, nil
}
