package quota

import (
	"bytes"
	"slices"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// scannedKeys of one prefix, or between two, cost about as much to visit as the rest does to skip.
const scannedKeys = 256

// A Report shows every limit with its use, at one revision.
type Report struct {
	Quotas []QuotaUse
	Caps   []CapUse
	Rates  []*Rate
}

// QuotaUse is a quota and its prefixes, in order. One with a * has only those that hold keys.
type QuotaUse struct {
	Quota
	Prefixes []PrefixUse
}

// PrefixUse is the live data under one prefix.
type PrefixUse struct {
	Prefix []byte
	Usage
}

// CapUse is a cap, and the leases of the user that it names or, for EachUser, of one user that it applies to.
type CapUse struct {
	Cap
	Holder string
	Held   int64
}

// Survey measures every quota's prefixes. It calls spend with the size of each item, and gives up if that fails.
func Survey(r backend.Counter, spend func(size int) error) (uses []QuotaUse, err error) {
	tree, all, err := loadRules(r)
	if err != nil {
		return nil, err
	}
	var found []Allowance
	for _, q := range all {
		use := QuotaUse{Quota: *q}
		err := eachPrefix(r, q.Pattern, func(p PrefixUse) error {
			found = tree.match(found[:0], p.Prefix, 0)
			if slices.ContainsFunc(found, func(a Allowance) bool { return a.Limit == q }) {
				use.Prefixes = append(use.Prefixes, p)
			}
			return spend(len(p.Prefix))
		})
		if err != nil {
			return nil, err
		}
		uses = append(uses, use)
	}
	return uses, nil
}

// Count returns how many quotas, caps and rate limits there are.
func Count(r backend.Reader) (count int, err error) {
	for _, family := range []string{quotaKeys, capKeys, rateKeys} {
		if err := eachStored(r, family, func([]byte, int64, int64) error { count++; return nil }); err != nil {
			return 0, err
		}
	}
	return count, nil
}

// Caps returns every cap.
func Caps(r backend.Reader) (caps []Cap, err error) {
	err = eachStored(r, capKeys, func(user []byte, leases, watches int64) error {
		caps = append(caps, Cap{string(user), leases, watches})
		return nil
	})
	return caps, err
}

// eachPrefix measures the prefixes that fit a pattern. It adds up small ones by visiting
// their keys, has the index measure large ones, and skips long runs of keys that fit none.
func eachPrefix(r backend.Counter, pattern []byte, visit func(PrefixUse) error) error {
	head, _, wild := bytes.Cut(pattern, []byte(wildcard))
	if !wild {
		used, err := Measure(r, SpanOf(pattern))
		if err != nil {
			return err
		}
		return visit(PrefixUse{pattern, used})
	}
	var run PrefixUse // the last prefix that was met, as far as it has been added up
	finish := func() (err error) {
		if run.Keys > 0 {
			err = visit(run)
		}
		run = PrefixUse{}
		return err
	}
	for rest := SpanOf(head); rest.From != nil; {
		from, visited, passed := rest.From, 0, 0 // deleted keys count too
		var visitErr error
		rest.From = nil
		err := r.ScanWeights(schema.IndexBucket, append([]byte{}, from...), rest.To, func(key, _ []byte, weight uint32) bool {
			if run.Prefix == nil || !bytes.HasPrefix(key, run.Prefix) {
				prefix, next := fit(pattern, key)
				if prefix == nil {
					if passed++; passed >= scannedKeys && next != nil {
						rest.From = next()
						return false
					}
					return true
				}
				visitErr, visited, passed = finish(), 0, 0
				run.Prefix = bytes.Clone(prefix)
			}
			run.Usage = run.Plus(Of(int(weight)))
			if visited++; visited >= scannedKeys && visitErr == nil {
				run.Usage, visitErr = addUp(r, SpanOf(run.Prefix))
				rest.From = SpanOf(run.Prefix).To
				return false
			}
			return visitErr == nil
		})
		if err != nil {
			return err
		}
		if visitErr != nil {
			return visitErr
		}
	}
	return finish()
}

// fit returns the prefix of key that fits a pattern. If there is none, next may say where
// the first key after it that can fit starts, which is nil if none can.
func fit(pattern, key []byte) (prefix []byte, next func() []byte) {
	at := 0
	for part := range bytes.SplitAfterSeq(pattern, []byte("/")) {
		rest := key[at:]
		switch {
		case string(part) == wildcard+"/":
			segment, _, found := cutSegment(rest)
			if !found {
				return nil, nil
			}
			at += len(segment) + 1
		case bytes.HasPrefix(rest, part):
			at += len(part)
		case bytes.Compare(rest, part) < 0:
			return nil, func() []byte { return slices.Concat(key[:at], part) }
		default:
			return nil, func() []byte { return SpanOf(bytes.Clone(key[:at])).To }
		}
	}
	return key[:at], nil
}
