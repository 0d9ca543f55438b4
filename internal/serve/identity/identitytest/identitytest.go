// Package identitytest issues JWTs for tests.
package identitytest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

// What each JWT says, unless a test changes it.
const (
	Issuer   = "https://issuer.invalid"
	Audience = "swapline"
)

// A Key signs JWTs.
type Key struct{ jose.JSONWebKey }

// NewKey returns a key with an ID.
func NewKey(id string) Key {
	private := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	return Key{jose.JSONWebKey{Key: private, KeyID: id, Algorithm: string(jose.ES256)}}
}

// Claims returns valid ones, which end after a time.
func Claims(subject string, life time.Duration) jwt.Claims {
	expiry := jwt.NewNumericDate(time.Now().Add(life))
	return jwt.Claims{Issuer: Issuer, Audience: jwt.Audience{Audience}, Subject: subject, Expiry: expiry}
}

// Sign returns a JWT.
func (k Key) Sign(claims jwt.Claims) string {
	signing := jose.SigningKey{Algorithm: jose.SignatureAlgorithm(k.Algorithm), Key: k.JSONWebKey}
	return must(jwt.Signed(must(jose.NewSigner(signing, nil))).Claims(claims).Serialize())
}

// Publish replaces a file with the public halves of some keys.
func Publish(t testing.TB, path string, keys ...Key) {
	set := jose.JSONWebKeySet{Keys: []jose.JSONWebKey{}}
	for _, k := range keys {
		set.Keys = append(set.Keys, k.Public())
	}
	if err := os.WriteFile(path, must(json.Marshal(set)), 0o600); err != nil {
		t.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
