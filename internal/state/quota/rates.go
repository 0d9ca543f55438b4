package quota

import (
	"bytes"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/storage/backend"
)

// maxRates bounds the reading of them all, which follows each change.
const maxRates = 4096

var errTooManyRates = status.Errorf(codes.FailedPrecondition, "swapline: there are %d rate limits already; let one with a * stand for many", maxRates)

// A Rate limits the requests a second that each replica takes: of one user, or for each prefix that fits a pattern.
type Rate struct {
	Pattern       []byte `json:",omitempty"`
	User          string `json:",omitempty"`
	Writes, Reads int64
}

// IsRate reports whether key is that of a Rate in the meta bucket.
func IsRate(key []byte) bool { return bytes.HasPrefix(key, []byte(rateKeys)) }

func (r *Rate) store(w *backend.Batch) error {
	family, name := prefixRateKeys, string(r.Pattern)
	if r.User != "" {
		family, name = userRateKeys, r.User
	}
	others := 0
	err := eachStored(w, rateKeys, func(stored []byte, _, _ int64) error {
		if rateKeys+string(stored) != family+name {
			others++
		}
		return nil
	})
	if err != nil {
		return err
	}
	if others >= maxRates && max(r.Writes, r.Reads) != Unlimited {
		return errTooManyRates
	}
	return storeLimits(w, family, name, r.Writes, r.Reads)
}

// Rates are all the rate limits of one state. They never change.
type Rates struct {
	All      []*Rate
	prefixes *rules[Rate]
	users    map[string]*Rate
}

// LoadRates reads them.
func LoadRates(r backend.Reader) (*Rates, error) {
	rates := &Rates{users: map[string]*Rate{}}
	err := eachStored(r, prefixRateKeys, func(pattern []byte, writes, reads int64) error {
		rate := &Rate{Pattern: bytes.Clone(pattern), Writes: writes, Reads: reads}
		rates.All, rates.prefixes = append(rates.All, rate), rates.prefixes.set(rate.Pattern, rate)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return rates, eachStored(r, userRateKeys, func(user []byte, writes, reads int64) error {
		rate := &Rate{User: string(user), Writes: writes, Reads: reads}
		rates.All, rates.users[rate.User] = append(rates.All, rate), rate
		return nil
	})
}

// OfUser returns the rate that applies to a user, or nil.
func (r *Rates) OfUser(user string, root bool) *Rate {
	if own := r.users[user]; own != nil || root || user == "" {
		return own
	}
	return r.users[EachUser]
}

// Covering appends the prefixes of a key that have a rate.
func (r *Rates) Covering(found []Fit[Rate], key []byte) []Fit[Rate] {
	return r.prefixes.match(found, key, 0)
}
