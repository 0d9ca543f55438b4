package state

// Holding a transaction of very many puts to the quotas takes far longer than a step may. So from cluster version 5
// a job does it over many steps. Its progress is only in memory: a step that lacks it makes it up, with the same result.

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state/quota"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// admitBranch is the task that refuses a branch which has no room. A position within it counts the parts of a branchCheck.
func (u *update) admitBranch(b branch) error {
	if due, err := u.nextTask(); !due {
		return err
	}
	inSteps, err := u.checksInSteps()
	switch j := u.job; {
	case err != nil:
	case !inSteps && !u.guessing:
		err = u.checkQuotas(nil, b)
	case !inSteps:
	case u.guessing:
		if parts := partsAt(j.at) + int(max(j.most/readWork, 1)); b.puts > 0 && parts < int(2*b.puts+b.deletions) { // each put may have a prefix of its own
			j.at.key, err = binary.BigEndian.AppendUint32(nil, uint32(parts)), errPaused
		}
	default:
		err = u.stepThroughCheck(b)
	}
	if err != nil {
		return err
	}
	return u.endTask(0)
}

func (u *update) checksInSteps() (bool, error) {
	if u.job == nil || !u.rules.SteppedQuotaChecks {
		return false, nil
	}
	return quota.Any(u.r)
}

func partsAt(p position) int {
	var parts [4]byte
	copy(parts[:], p.key)
	return int(binary.BigEndian.Uint32(parts[:]))
}

// stepThroughCheck takes the check as far as the step goes.
func (u *update) stepThroughCheck(b branch) error {
	j, ledger := u.job, u.effects.Quotas
	if _, err := ledger.Active(u.r); err != nil {
		return err
	}
	check := ledger.TakePaused(j.id)
	if check == nil {
		check = newBranchCheck(b)
	}
	if j.until.task != j.at.task {
		return check.Advance(u.batch, ledger, allParts)
	}
	if err := check.Advance(u.batch, ledger, partsAt(j.until)); err != nil {
		return err
	}
	ledger.Pause(j.id, check)
	j.at = j.until
	return errPaused
}

// A branchCheck refuses a branch that, taken as a whole, would grow a prefix past its quota.
// Its parts are the branch's writes, from the last to the first, and then the prefixes that they grow.
type branchCheck struct {
	writes  []*pb.RequestOp
	deleted schema.SpanSet
	done    int // parts

	// What the writes so far overwrite: the keys with a quota that they put, and where their deletions begin and end.
	putLater     map[string]bool
	deletedLater *coverage

	touched []quota.Allowance
	growth  map[string]quota.Usage
}

const allParts = math.MaxInt

func newBranchCheck(b branch) *branchCheck {
	c := &branchCheck{putLater: map[string]bool{}, growth: map[string]quota.Usage{}}
	if b.puts == 0 {
		return c
	}
	var (
		deleted []schema.Span
		edges   [][]byte
	)
	_ = b.each(func(op *pb.RequestOp) error {
		if req := op.GetRequestDeleteRange(); req != nil {
			s := schema.SpanOf(req.Key, req.RangeEnd)
			c.writes, deleted, edges = append(c.writes, op), append(deleted, s), append(edges, s.From, s.To)
		} else if op.GetRequestPut() != nil {
			c.writes = append(c.writes, op)
		}
		return nil
	})
	c.deleted, c.deletedLater = schema.SetOf(deleted), newCoverage(edges)
	return c
}

// Advance implements [quota.Progress].
func (c *branchCheck) Advance(r backend.Counter, ledger *quota.Ledger, parts int) (err error) {
	judge := quotaJudge{r, ledger}
	for ; err == nil && c.done < min(parts, len(c.writes)+len(c.touched)); c.done++ {
		if c.done < len(c.writes) {
			err = c.add(judge, c.writes[len(c.writes)-1-c.done])
		} else {
			err = c.fits(judge, c.touched[c.done-len(c.writes)])
		}
	}
	return err
}

func (c *branchCheck) add(j quotaJudge, op *pb.RequestOp) error {
	if req := op.GetRequestDeleteRange(); req != nil {
		c.deletedLater.addSpan(schema.SpanOf(req.Key, req.RangeEnd), 1)
		return nil
	}
	put := op.GetRequestPut()
	allowances := j.ledger.Allowances(put.Key)
	if len(allowances) == 0 || c.overwritten(put.Key) {
		return nil
	}
	c.putLater[string(put.Key)] = true
	before, err := usageOf(j.r, put.Key)
	if err != nil {
		return err
	}
	by := quota.Of(len(put.Key) + len(put.Value))
	if put.IgnoreValue {
		by = before
	}
	if !c.deleted.Holds(put.Key) { // else it is among what is freed
		by = by.Minus(before)
	}
	for _, a := range allowances {
		sum, known := c.growth[string(a.Prefix)]
		if c.growth[string(a.Prefix)] = sum.Plus(by); !known {
			c.touched = append(c.touched, a)
		}
	}
	return nil
}

// overwritten reports whether a later write puts or deletes a key. The same deletions cover it as the last edge up to it.
func (c *branchCheck) overwritten(key []byte) bool {
	edges := c.deletedLater.keys
	edge, found := slices.BinarySearchFunc(edges, key, bytes.Compare)
	if !found {
		edge--
	}
	return c.putLater[string(key)] || edge >= 0 && c.deletedLater.count(edges[edge]) > 0
}

func (c *branchCheck) fits(j quotaJudge, a quota.Allowance) error {
	growth := c.growth[string(a.Prefix)]
	if err := j.ledger.Check(j.r, a, growth); !isRefusal(err) {
		return err
	}
	freed, err := j.usageWithin(c.deleted, a.Prefix)
	if err != nil {
		return err
	}
	return j.ledger.Check(j.r, a, growth.Minus(freed))
}
