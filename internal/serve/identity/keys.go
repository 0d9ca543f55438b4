package identity

// An issuer's keys come only from a file. Fetching them would make each login depend on another service, and
// a JWT's own header could then say whom to ask.

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/swapline/swapline/internal/wait"
)

const (
	keysInterval = time.Second
	leastRSABits = 2048
)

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
	var complaint string
	for wait.Beat(ctx, keysInterval) {
		changed, err := v.loadKeys()
		switch {
		case err == nil:
			complaint = ""
		case err.Error() != complaint:
			complaint = err.Error()
			v.logger.Warn("keeping the previous keys for JWTs", "error", err)
		}
		if changed {
			v.logger.Info("reloaded the keys for JWTs", "keys", len(*v.keys.Load()))
		}
	}
}

// loadKeys leaves alone the keys that stay, so that adding one costs no caller a new check.
func (v *Verifier) loadKeys() (changed bool, _ error) {
	text, err := os.ReadFile(v.issuer.KeysFile)
	if err != nil || v.keysText != nil && bytes.Equal(text, v.keysText) {
		return false, err
	}
	listed, err := parseKeys(text)
	if err != nil {
		return false, fmt.Errorf("%s: %w", v.issuer.KeysFile, err)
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

// parseKeys returns those that are for signatures. SPIFFE's bundles have their own word for that.
func parseKeys(text []byte) ([]jose.JSONWebKey, error) {
	parse := parsePEM
	text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff")))
	if bytes.HasPrefix(text, []byte("{")) {
		parse = parseKeySet
	}
	keys, err := parse(text)
	if err != nil {
		return nil, err
	}
	keys = slices.DeleteFunc(keys, func(k jose.JSONWebKey) bool {
		return k.Use != "" && k.Use != "sig" && k.Use != "jwt-svid"
	})
	for _, k := range keys {
		if !k.IsPublic() {
			return nil, errors.New("it has a secret key, or one of an unknown type: give only public keys")
		}
		if public, ok := k.Key.(*rsa.PublicKey); ok && public.N.BitLen() < leastRSABits {
			return nil, fmt.Errorf("it has an RSA key of under %d bits", leastRSABits)
		}
	}
	return keys, nil
}

func parseKeySet(text []byte) ([]jose.JSONWebKey, error) {
	var set struct {
		Keys []jose.JSONWebKey `json:"keys"`
	}
	if err := json.Unmarshal(text, &set); err != nil {
		return nil, err
	}
	if set.Keys == nil {
		return nil, errors.New(`it is JSON, but has no list of "keys"`)
	}
	return set.Keys, nil
}

func parsePEM(text []byte) (keys []jose.JSONWebKey, _ error) {
	for len(keys) == 0 || len(bytes.TrimSpace(text)) > 0 {
		block, rest := pem.Decode(text)
		if block == nil || block.Type != "PUBLIC KEY" {
			return nil, errors.New("it must be a JWK set, or have only whole PEM blocks of the type PUBLIC KEY")
		}
		public, err := x509.ParsePKIXPublicKey(block.Bytes)
		if err != nil {
			return nil, err
		}
		keys, text = append(keys, jose.JSONWebKey{Key: public}), rest
	}
	return keys, nil
}
