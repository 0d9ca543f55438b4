// Package quota limits the live data under prefixes, the leases and watches of users, and the rates of both.
//
// Invariants:
//
//  1. Only the limits are stored. Use is a function of the keys and leases, in
//     logical bytes, so every replica finds the same whatever it has flushed.
//  2. A [Ledger] only remembers that function's values. An empty one gives the same answers.
package quota

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// Unlimited stands in place of a limit. Zero is a limit like any other.
	Unlimited = -1
	// EachUser names the cap of every user who has no cap of their own and lacks the root role.
	EachUser = "*"

	// These bound a Ledger's memory. Apply enforces them, so other values would need another kind of command.
	maxPatternBytes = 512
	maxQuotas       = 100_000

	wildcard = "*"
)

// Each entry in schema.MetaBucket is one of these and a pattern or a user's name. It holds two limits.
const (
	quotaKeys = "quota/"
	capKeys   = "quota-user/"

	rateKeys       = "rate-"
	prefixRateKeys = rateKeys + "prefix/"
	userRateKeys   = rateKeys + "user/"
)

// A Quota limits the live keys under each prefix that fits its pattern.
type Quota struct {
	// Pattern is a prefix, in which a segment that is just * fits any one segment.
	Pattern []byte
	// Bytes counts keys and values.
	Bytes, Keys int64
}

// A Cap limits the leases that a user holds in the cluster, and their watches on each replica.
type Cap struct {
	User            string
	Leases, Watches int64
}

// A Change sets one quota, cap or rate. If both its limits are Unlimited, it removes it.
type Change struct {
	Quota *Quota `json:",omitempty"`
	Cap   *Cap   `json:",omitempty"`
	Rate  *Rate  `json:",omitempty"`
}

// LimitedUser returns the one user on whom a valid change puts a limit, or "".
func (c Change) LimitedUser() string {
	switch {
	case c.Cap != nil && c.Cap.User != EachUser && max(c.Cap.Leases, c.Cap.Watches) != Unlimited:
		return c.Cap.User
	case c.Rate != nil && c.Rate.User != EachUser && max(c.Rate.Writes, c.Rate.Reads) != Unlimited:
		return c.Rate.User
	}
	return ""
}

func invalid(format string, args ...any) error {
	return status.Errorf(codes.InvalidArgument, "swapline: "+format, args...)
}

// Validate makes the checks that need no state.
func (c Change) Validate() error {
	switch {
	case c.Quota != nil && c == Change{Quota: c.Quota}:
		return cmp.Or(validateLimits(c.Quota.Bytes, c.Quota.Keys), validatePattern(c.Quota.Pattern))
	case c.Cap != nil && c == Change{Cap: c.Cap}:
		return cmp.Or(validateLimits(c.Cap.Leases, c.Cap.Watches), validateUser(c.Cap.User))
	case c.Rate == nil || c != Change{Rate: c.Rate} || c.Rate.User != "" && len(c.Rate.Pattern) > 0:
		return invalid("give either a prefix or a user")
	case c.Rate.User != "":
		return cmp.Or(validateLimits(c.Rate.Writes, c.Rate.Reads), validateUser(c.Rate.User))
	}
	return cmp.Or(validateLimits(c.Rate.Writes, c.Rate.Reads), validatePattern(c.Rate.Pattern))
}

func validateLimits(first, second int64) error {
	if min(first, second) < Unlimited {
		return invalid("a limit cannot be negative")
	}
	return nil
}

func validateUser(name string) error {
	if name == "" || len(name) > schema.MaxKeyBytes {
		return invalid("a user's name must have 1 to %d bytes", schema.MaxKeyBytes)
	}
	return nil
}

func validatePattern(pattern []byte) error {
	if len(pattern) == 0 || len(pattern) > maxPatternBytes {
		return invalid("a prefix must have 1 to %d bytes", maxPatternBytes)
	}
	for segment := range bytes.SplitAfterSeq(pattern, []byte("/")) {
		if bytes.Contains(segment, []byte(wildcard)) && string(segment) != wildcard+"/" {
			return invalid("in the prefix %q, a * must be a whole segment and be followed by a slash, as in /status/*/", pattern)
		}
	}
	return nil
}

// A Usage is the live data under a prefix, or a change in it.
type Usage struct{ Bytes, Keys int64 }

// Of returns the usage of one key with that many bytes of key and value. Zero is no key.
func Of(size int) Usage { return Usage{int64(size), int64(min(size, 1))} }

// Plus returns the sum.
func (u Usage) Plus(v Usage) Usage { return Usage{u.Bytes + v.Bytes, u.Keys + v.Keys} }

// Minus returns the difference.
func (u Usage) Minus(v Usage) Usage { return Usage{u.Bytes - v.Bytes, u.Keys - v.Keys} }

// Measure returns the usage of a span of keys. Most have few, which are quicker to visit than to have the index add up.
func Measure(r backend.Counter, s schema.Span) (used Usage, err error) {
	visited := 0
	err = r.ScanWeights(schema.IndexBucket, s.From, s.To, func(_, _ []byte, weight uint32) bool {
		used = used.Plus(Of(int(weight)))
		visited++
		return visited < scannedKeys
	})
	if visited < scannedKeys || err != nil {
		return used, err
	}
	return addUp(r, s)
}

func addUp(r backend.Counter, s schema.Span) (Usage, error) {
	totals, err := r.Totals(schema.IndexBucket, s.From, s.To, math.MaxInt)
	return Usage{totals.Weight, totals.Count}, err
}

// An Allowance is one prefix that fits a quota's pattern.
type Allowance = Fit[Quota]

const prefixIsFull = "swapline: quota exceeded: the prefix "

// refusal returns the error for growth that does not fit. What does not grow always does, even over a limit.
func refusal(a Allowance, used, growth Usage) error {
	exceeds := func(limit, used, growth int64) bool { return limit != Unlimited && growth > 0 && growth > limit-used }
	const format = prefixIsFull + "%.256q may hold %d %s"
	switch {
	case exceeds(a.Limit.Keys, used.Keys, growth.Keys):
		return status.Errorf(codes.ResourceExhausted, format, a.Prefix, a.Limit.Keys, "keys")
	case exceeds(a.Limit.Bytes, used.Bytes, growth.Bytes):
		return status.Errorf(codes.ResourceExhausted, format, a.Prefix, a.Limit.Bytes, "bytes")
	}
	return nil
}

// FullPrefix returns the start of the prefix that had no room for a write, if that is what err says.
// It goes by the message, which is all that passes between replicas.
func FullPrefix(err error) (prefix string, ok bool) {
	if status.Code(err) != codes.ResourceExhausted {
		return "", false
	}
	_, err = fmt.Sscanf(status.Convert(err).Message(), prefixIsFull+"%q", &prefix)
	return prefix, err == nil
}

// CheckLeases refuses one more lease to a user who holds that many.
func (c Cap) CheckLeases(user string, held int64) error {
	return checkCap(user, held, c.Leases, "leases")
}

// CheckWatches refuses one more watch to a user who has that many on this replica.
func (c Cap) CheckWatches(user string, held int64) error {
	return checkCap(user, held, c.Watches, "watches on each replica")
}

func checkCap(user string, held, limit int64, what string) error {
	if limit == Unlimited || held < limit {
		return nil
	}
	return status.Errorf(codes.ResourceExhausted, "swapline: quota exceeded: the user %.256q may hold %d %s", user, limit, what)
}

// CapOf returns the cap that applies to a user, who has no name while authentication is off.
func CapOf(r backend.Reader, user string, root bool) (c Cap, err error) {
	c = Cap{User: user, Leases: Unlimited, Watches: Unlimited}
	if user == "" {
		return c, nil
	}
	stored, err := r.Get(schema.MetaBucket, []byte(capKeys+user))
	if err == nil && stored == nil && !root {
		c.User = EachUser
		stored, err = r.Get(schema.MetaBucket, []byte(capKeys+EachUser))
	}
	if stored != nil {
		c.Leases, c.Watches, err = decodeLimits(stored)
	}
	return c, err
}

func decodeLimits(stored []byte) (first, second int64, err error) {
	d := schema.Decoder{Rest: stored}
	if first, second = d.Int(), d.Int(); d.Bad {
		err = schema.Damaged("malformed quota")
	}
	return first, second, err
}

// storeLimits sets or removes one entry.
func storeLimits(w *backend.Batch, family, name string, first, second int64) error {
	key := []byte(family + name)
	if first != Unlimited || second != Unlimited {
		w.Put(schema.MetaBucket, key, schema.AppendInt(schema.AppendInt(nil, first), second))
		return nil
	}
	switch stored, err := w.Get(schema.MetaBucket, key); {
	case err != nil:
		return err
	case stored == nil:
		return status.Errorf(codes.NotFound, "swapline: no limit is set for %.256q", name)
	}
	w.Delete(schema.MetaBucket, key)
	return nil
}

// anyStored reports whether an entry starts with a prefix.
func anyStored(r backend.Reader, prefix []byte) (found bool, err error) {
	err = schema.Scan(r, schema.MetaBucket, SpanOf(prefix), func(_, _ []byte) (bool, error) {
		found = true
		return false, nil
	})
	return found, err
}

// eachStored visits the entries of a family. The name is borrowed.
func eachStored(r backend.Reader, family string, visit func(name []byte, first, second int64) error) error {
	return schema.Scan(r, schema.MetaBucket, SpanOf([]byte(family)), func(key, stored []byte) (bool, error) {
		first, second, err := decodeLimits(stored)
		if err != nil {
			return false, err
		}
		return true, visit(key[len(family):], first, second)
	})
}

// SpanOf returns the keys that start with a prefix.
func SpanOf(prefix []byte) schema.Span {
	return schema.Span{From: prefix, To: schema.PrefixEnd(prefix)}
}
