package quota

import (
	"maps"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// tallyBudget bounds the memory of a Ledger's tallies, counting each as its prefix and tallyOverhead.
	tallyBudget   = 32 << 20
	tallyOverhead = 96
	// A prefix with wideKeys may be slow to measure, so its tally is the last to go.
	wideKeys = 4096
)

var errTooMany = status.Errorf(codes.FailedPrecondition, "swapline: there are %d quotas already; let one with a * segment stand for many", maxQuotas)

// A Ledger is the applier's memory of the quotas, and of the usage that it has
// measured and then kept up to date. The zero value is ready for use.
type Ledger struct {
	// index is that of the last command, and open is set until it has been applied whole.
	index uint64
	open  bool

	rules  *rules[Quota] // nil until they are loaded
	quotas int
	// capped says whether there is any cap, if capsKnown is set.
	capped, capsKnown bool

	tallies    map[string]*Usage // by prefix
	tallyBytes int
	found      []Allowance

	paused    Progress
	pausedJob uint64

	// Leases counts each owner's leases. It is nil until a cap needs it.
	Leases map[uint64]int64
}

// Begin precedes each command. All is forgotten unless the one before it was the last to End,
// since the applier may drop a batch and start it again.
func (l *Ledger) Begin(index uint64) {
	if l.open || index != l.index+1 {
		l.Forget()
	}
	l.index, l.open = index, true
}

// End follows a command that was applied or refused.
func (l *Ledger) End() { l.open = false }

// Forget is for a command that changes keys or leases without telling the Ledger.
func (l *Ledger) Forget() { *l = Ledger{} }

// Progress is a long check of one write.
type Progress interface {
	// Advance goes on until so many parts are done in all, and returns any refusal.
	Advance(r backend.Counter, l *Ledger, parts int) error
}

// Pause keeps a job's check for its next step.
func (l *Ledger) Pause(job uint64, p Progress) { l.pausedJob, l.paused = job, p }

// TakePaused returns that check once, or nil if it has been forgotten.
func (l *Ledger) TakePaused(job uint64) (p Progress) {
	if l.pausedJob == job {
		p = l.paused
	}
	l.paused = nil
	return p
}

// Any reports whether r has a quota.
func Any(r backend.Reader) (bool, error) { return anyStored(r, []byte(quotaKeys)) }

// LoadFor takes the place of Active in a Ledger that judges one write. It loads only the quotas that hold a key.
func (l *Ledger) LoadFor(r backend.Reader, key []byte) error {
	if l.rules == nil {
		l.rules = new(rules[Quota])
	}
	return loadRulesFor(r, l.rules, nil, key)
}

// Active reports whether there is any quota. It must precede [Ledger.Allowances].
func (l *Ledger) Active(r backend.Reader) (bool, error) {
	if l.rules == nil {
		tree, all, err := loadRules(r)
		if err != nil {
			return false, err
		}
		l.rules, l.quotas = tree, len(all)
	}
	return l.quotas > 0, nil
}

// CapOf is the function of that name, which it spares where there is no cap.
func (l *Ledger) CapOf(r backend.Reader, user string, root bool) (_ Cap, err error) {
	if !l.capsKnown {
		l.capped, err = anyStored(r, []byte(capKeys))
	}
	if l.capsKnown = err == nil; !l.capped {
		return Cap{Leases: Unlimited, Watches: Unlimited}, err
	}
	return CapOf(r, user, root)
}

// Allowances returns those that hold a key. They are valid until the Ledger's next call of it or of Note.
func (l *Ledger) Allowances(key []byte) []Allowance {
	l.found = l.rules.match(l.found[:0], key, 0)
	return l.found
}

// Check refuses growth that an allowance has no room for.
func (l *Ledger) Check(r backend.Counter, a Allowance, growth Usage) error {
	if growth.Bytes <= 0 && growth.Keys <= 0 {
		return nil
	}
	tally := l.tallies[string(a.Prefix)]
	if tally == nil {
		used, err := Measure(r, SpanOf(a.Prefix))
		if err != nil {
			return err
		}
		tally = &used
		l.remember(string(a.Prefix), tally)
	}
	return refusal(a, *tally, growth)
}

func (l *Ledger) remember(prefix string, tally *Usage) {
	if l.tallyBytes > tallyBudget {
		maps.DeleteFunc(l.tallies, func(prefix string, u *Usage) bool {
			if u.Keys < wideKeys {
				l.tallyBytes -= len(prefix) + tallyOverhead
			}
			return u.Keys < wideKeys
		})
		if l.tallyBytes > tallyBudget/2 {
			l.tallies = nil
		}
	}
	if l.tallies == nil {
		l.tallies, l.tallyBytes = map[string]*Usage{}, 0
	}
	l.tallies[prefix] = tally
	l.tallyBytes += len(prefix) + tallyOverhead
}

// Tracks reports whether changes of keys must be passed to [Ledger.Note].
func (l *Ledger) Tracks() bool { return len(l.tallies) > 0 }

// Note takes a change of one key. It calls growth only if that matters, and once at most.
func (l *Ledger) Note(key []byte, growth func() (Usage, error)) (err error) {
	var by Usage
	known := false
	for _, a := range l.Allowances(key) {
		tally := l.tallies[string(a.Prefix)]
		if tally == nil {
			continue
		}
		if !known {
			if by, err = growth(); err != nil {
				return err
			}
		}
		*tally, known = tally.Plus(by), true
	}
	return nil
}

// Apply stores a change that has passed Validate.
func (l *Ledger) Apply(w *backend.Batch, c Change) error {
	if c.Rate != nil {
		return c.Rate.store(w)
	}
	if c.Cap != nil {
		l.capsKnown = false
		return storeLimits(w, capKeys, c.Cap.User, c.Cap.Leases, c.Cap.Watches)
	}
	if _, err := l.Active(w); err != nil {
		return err
	}
	q := c.Quota
	removes := q.Bytes == Unlimited && q.Keys == Unlimited
	stored, err := w.Get(schema.MetaBucket, []byte(quotaKeys+string(q.Pattern)))
	if err != nil {
		return err
	}
	if stored == nil && !removes && l.quotas >= maxQuotas {
		return errTooMany
	}
	if err := storeLimits(w, quotaKeys, string(q.Pattern), q.Bytes, q.Keys); err != nil {
		return err
	}
	if removes {
		l.rules.set(q.Pattern, nil)
		l.quotas, l.tallies = l.quotas-1, nil // Note would no longer find some of them
		return nil
	}
	if l.rules.set(q.Pattern, q); stored == nil {
		l.quotas++
	}
	return nil
}
