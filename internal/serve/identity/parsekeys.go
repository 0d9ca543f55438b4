package identity

import (
	"bytes"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/go-jose/go-jose/v4"

	"github.com/swapline/swapline/internal/keyfile"
)

const (
	leastRSABits   = 2048
	publicKeyBlock = "PUBLIC KEY"
)

var (
	errSecretKey = errors.New("it is a secret key: give only public keys")
	errWeakKey   = fmt.Errorf("it is an RSA key of under %d bits", leastRSABits)
)

// A listing is one key of a file, or why that cannot be read.
type listing struct {
	key jose.JSONWebKey
	err error
}

// parseKeys returns the usable keys for signatures. A key that cannot be used spoils no other (RFC 7517, section 5),
// or one that has been removed would stay valid. But a file with nothing better than a secret or weak key is a mistake.
func parseKeys(text []byte) (keys []jose.JSONWebKey, skipped []error, _ error) {
	parse := parsePEM
	if bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		parse = parseKeySet
	}
	listings, err := parse(text)
	if err != nil {
		return nil, nil, err
	}
	for i, l := range listings {
		if err := l.check(); err != nil {
			skipped = append(skipped, fmt.Errorf("key %d for signatures: %w", i+1, err))
		} else {
			keys = append(keys, l.key)
		}
	}
	if all := errors.Join(skipped...); len(keys) == 0 && (errors.Is(all, errSecretKey) || errors.Is(all, errWeakKey)) {
		return nil, nil, all
	}
	return keys, skipped, nil
}

func (l listing) check() error {
	public, isRSA := l.key.Key.(*rsa.PublicKey)
	switch {
	case l.err != nil:
		return l.err
	case isRSA && public.N.BitLen() < leastRSABits:
		return errWeakKey
	case !l.key.IsPublic():
		return errSecretKey
	}
	return nil
}

// A purpose says what a JWK is for.
type purpose struct {
	Use        string   `json:"use"`
	Operations []string `json:"key_ops"`
}

// isSigning allows for SPIFFE's bundles, which have their own word.
func (p purpose) isSigning() bool {
	used := p.Use == "" || p.Use == "sig" || p.Use == "jwt-svid"
	listed := slices.Contains(p.Operations, "verify") || slices.Contains(p.Operations, "sign")
	return used && (p.Operations == nil || listed)
}

func parseKeySet(text []byte) (listings []listing, _ error) {
	var set struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := json.Unmarshal(text, &set); err != nil {
		return nil, err
	}
	if set.Keys == nil {
		return nil, errors.New(`it is JSON, but has no list of "keys"`)
	}
	for _, entry := range set.Keys {
		var l listing
		var meant purpose
		l.err = json.Unmarshal(entry, &meant)
		if l.err == nil {
			if !meant.isSigning() {
				continue
			}
			l.err = json.Unmarshal(entry, &l.key)
		}
		listings = append(listings, l)
	}
	return listings, nil
}

func parsePEM(text []byte) (listings []listing, _ error) {
	blocks, err := keyfile.Blocks(text, publicKeyBlock)
	if err != nil {
		return nil, err
	}
	if len(blocks) == 0 {
		return nil, errors.New(`it must be a JWK set, or have PUBLIC KEY blocks in PEM: for no key, write {"keys": []}`)
	}
	for _, block := range blocks {
		var l listing
		l.key.Key, l.err = x509.ParsePKIXPublicKey(block)
		if l.err == nil && !l.key.IsPublic() {
			l.err = errors.New("its type makes no signatures")
		}
		listings = append(listings, l)
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != publicKeyBlock {
			listings = append(listings, listing{err: fmt.Errorf("its block is a %.40q: convert it to a PUBLIC KEY", block.Type)})
		}
	}
	return listings, nil
}
