package guard

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/quota"
)

// leastSweep is how many buckets there may be before the full ones, which are as good as new, are dropped.
const leastSweep = 1024

// An access is one of the two things that a rate limits.
type access int

const (
	writes access = iota
	reads
)

func (a access) String() string { return [...]string{"writes", "reads"}[a] }

// of returns a rate's limit. The rate may be nil.
func (a access) of(r *quota.Rate) int64 {
	if r == nil {
		return quota.Unlimited
	}
	return [...]int64{r.Writes, r.Reads}[a]
}

// meters enforce one state's rate limits. Nil meters limit nothing.
type meters struct {
	rates *quota.Rates
	// These say whether any user's, and any prefix's, reads have a limit.
	userReads, prefixReads bool

	mu              sync.Mutex
	users, prefixes [2]buckets // by access
}

func newMeters(rates *quota.Rates) *meters {
	if len(rates.All) == 0 {
		return nil
	}
	m := &meters{rates: rates}
	for _, r := range rates.All {
		if r.Reads != quota.Unlimited {
			m.userReads, m.prefixReads = m.userReads || r.User != "", m.prefixReads || r.User == ""
		}
	}
	return m
}

func (m *meters) mayLimitRead(req proto.Message) bool {
	var room [4]quota.Fit[quota.Rate]
	return m != nil && (m.userReads || m.prefixReads && len(m.limiting(room[:0], req, reads)) > 0)
}

// limiting appends, once each, the prefixes with a limit that a request reads under, or writes under.
func (m *meters) limiting(found []quota.Fit[quota.Rate], req proto.Message, kind access) []quota.Fit[quota.Rate] {
	state.EachKey(req, func(key []byte, written bool) bool {
		if written == (kind == writes) {
			var room [4]quota.Fit[quota.Rate]
			found = append(found, m.rates.Covering(room[:0], key)...)
		}
		return true
	})
	found = slices.DeleteFunc(found, func(f quota.Fit[quota.Rate]) bool { return kind.of(f.Limit) == quota.Unlimited })
	slices.SortFunc(found, func(a, b quota.Fit[quota.Rate]) int { return bytes.Compare(a.Prefix, b.Prefix) })
	return slices.CompactFunc(found, func(a, b quota.Fit[quota.Rate]) bool { return bytes.Equal(a.Prefix, b.Prefix) })
}

// charge counts a request against all of its limits, or refuses it and counts it against none.
func (m *meters) charge(by finding, req proto.Message, kind access) error {
	if m == nil {
		return nil
	}
	var room [4]quota.Fit[quota.Rate]
	own, prefixes := kind.of(m.rates.OfUser(by.user, by.root)), m.limiting(room[:0], req, kind)
	if own == quota.Unlimited && len(prefixes) == 0 {
		return nil
	}
	const format = "swapline: rate limit exceeded: the %s %.256q may have %d %v a second on each replica"
	due := make([]*rate.Limiter, 0, 4)
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if own != quota.Unlimited {
		if due = append(due, m.users[kind].get([]byte(by.user), own, now)); due[0].TokensAt(now) < 1 {
			return status.Errorf(codes.ResourceExhausted, format, "user", by.user, own, kind)
		}
	}
	for _, p := range prefixes {
		if due = append(due, m.prefixes[kind].get(p.Prefix, kind.of(p.Limit), now)); due[len(due)-1].TokensAt(now) < 1 {
			return status.Errorf(codes.ResourceExhausted, format, "prefix", string(p.Prefix), kind.of(p.Limit), kind)
		}
	}
	for _, bucket := range due {
		bucket.AllowN(now, 1)
	}
	return nil
}

// buckets has a token bucket for each name that has been used lately. One holds a second's requests.
type buckets struct {
	byName  map[string]*rate.Limiter
	sweepAt int
}

func (b *buckets) get(name []byte, limit int64, now time.Time) *rate.Limiter {
	if bucket := b.byName[string(name)]; bucket != nil {
		return bucket
	}
	if b.byName == nil {
		b.byName = map[string]*rate.Limiter{}
	}
	if len(b.byName) >= b.sweepAt {
		maps.DeleteFunc(b.byName, func(_ string, l *rate.Limiter) bool { return l.TokensAt(now) >= float64(l.Burst()) })
		b.sweepAt = max(2*len(b.byName), leastSweep)
	}
	bucket := rate.NewLimiter(rate.Limit(limit), int(limit))
	b.byName[string(name)] = bucket
	return bucket
}
