package identity

// An issuer's keys come only from a file. Fetching them would make each login depend on another service, and
// a JWT's own header could then say whom to ask.

import (
	"bytes"
	"context"
	"crypto"
	"fmt"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/keyfile"
	"github.com/swapline/swapline/internal/wait"
)

const keysInterval = time.Second

// A key is one of the issuer's.
type key struct {
	jose.JSONWebKey
	// trusted ends when the key is taken out of the file.
	trusted  context.Context
	withdraw context.CancelFunc
}

func (k *key) fits(header jose.Header) bool {
	named := k.KeyID == "" || header.KeyID == "" || k.KeyID == header.KeyID
	return named && (k.Algorithm == "" || k.Algorithm == header.Algorithm)
}

func (k *key) is(other jose.JSONWebKey) bool {
	public, ok := k.Key.(interface{ Equal(crypto.PublicKey) bool })
	return ok && public.Equal(other.Key) && k.KeyID == other.KeyID && k.Algorithm == other.Algorithm
}

// followKeys keeps the last good keys while the file is missing or malformed.
func (v *Verifier) followKeys(ctx context.Context) {
	for wait.Beat(ctx, keysInterval) {
		changed, err := v.loadKeys()
		if earlier := v.ReloadError(); err != nil && (earlier == nil || earlier.Error() != err.Error()) {
			v.logger.Warn("keeping the previous keys for JWTs", "error", err)
		}
		v.failure.Store(&err)
		if changed {
			v.logger.Info("reloaded the keys for JWTs", "keys", len(*v.keys.Load()))
		}
	}
}

// ReloadError returns why the file of keys is not in use as it is now. A nil Verifier has none.
func (v *Verifier) ReloadError() error {
	if v == nil || v.failure.Load() == nil {
		return nil
	}
	return *v.failure.Load()
}

// loadKeys leaves alone the keys that stay, so that adding one costs no caller a new check.
func (v *Verifier) loadKeys() (changed bool, _ error) {
	text, err := keyfile.Read(v.issuer.KeysFile)
	if err != nil || v.keysText != nil && bytes.Equal(text, v.keysText) {
		return false, err
	}
	listed, skipped, err := parseKeys(text)
	if err != nil {
		return false, fmt.Errorf("%s: %w", v.issuer.KeysFile, err)
	}
	for _, why := range skipped {
		v.logger.Warn("leaving out a key for JWTs", "file", v.issuer.KeysFile, activity.Clipped("reason", why.Error()))
	}
	if len(listed) == 0 {
		v.logger.Warn("every JWT will be refused, since the file has no key for signatures", "file", v.issuer.KeysFile)
	}
	old := *v.keys.Load()
	var next []*key
	for _, one := range listed {
		if i := slices.IndexFunc(old, func(k *key) bool { return k.is(one) }); i >= 0 {
			next = append(next, old[i])
			continue
		}
		trusted, withdraw := context.WithCancel(context.Background())
		next = append(next, &key{one, trusted, withdraw})
	}
	v.keysText = text
	v.keys.Store(&next)
	for _, k := range old {
		if !slices.Contains(next, k) {
			k.withdraw()
		}
	}
	return true, nil
}
