package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/swapline/swapline/internal/serve/identity/identitytest"
	"github.com/swapline/swapline/internal/state/auth"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func open(path string) (*Verifier, error) {
	return NewVerifier(Issuer{identitytest.Issuer, identitytest.Audience, path}, slog.New(slog.DiscardHandler))
}

func trusting(t *testing.T, keys ...identitytest.Key) *Verifier {
	path := filepath.Join(t.TempDir(), "keys")
	identitytest.Publish(t, path, keys...)
	return must(open(path))
}

func TestOnlyTheIssuersOwnLiveJWTForThisAudienceNamesACaller(t *testing.T) {
	key := identitytest.NewKey("one")
	v, good := trusting(t, key), identitytest.Claims("m-1", time.Hour)
	with := func(change func(*jwt.Claims)) string {
		claims := good
		change(&claims)
		return key.Sign(claims)
	}
	valid := strings.Split(key.Sign(good), ".")
	other := strings.Split(with(func(c *jwt.Claims) { c.Subject = "m-2" }), ".")
	secret := jose.JSONWebKey{Key: must(os.ReadFile(v.issuer.KeysFile)), KeyID: "one", Algorithm: "HS256"}
	for name, token := range map[string]string{
		"another key":         identitytest.NewKey("one").Sign(good),
		"changed claims":      valid[0] + "." + other[1] + "." + valid[2],
		"no signature":        valid[0] + "." + valid[1] + ".",
		"no algorithm":        base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + valid[1] + ".",
		"the keys as secret":  identitytest.Key{JSONWebKey: secret}.Sign(good),
		"another issuer":      with(func(c *jwt.Claims) { c.Issuer += "/" }),
		"no issuer":           with(func(c *jwt.Claims) { c.Issuer = "" }),
		"another audience":    with(func(c *jwt.Claims) { c.Audience = jwt.Audience{"vault"} }),
		"no audience":         with(func(c *jwt.Claims) { c.Audience = nil }),
		"no expiry":           with(func(c *jwt.Claims) { c.Expiry = nil }),
		"just expired":        with(func(c *jwt.Claims) { c.Expiry = jwt.NewNumericDate(time.Now()) }),
		"not begun":           with(func(c *jwt.Claims) { c.NotBefore = c.Expiry }),
		"no subject":          with(func(c *jwt.Claims) { c.Subject = "" }),
		"a long subject":      with(func(c *jwt.Claims) { c.Subject = strings.Repeat("s", auth.MaxOutsideBytes+1) }),
		"a subject not UTF-8": with(func(c *jwt.Claims) { c.Subject = "\xff" }),
		"too long":            with(func(c *jwt.Claims) { c.ID = strings.Repeat("i", mostJWTBytes) }),
		"no JWT":              "e",
	} {
		if got := v.judge(t.Context(), token).credential; got != auth.Invalid || v.recall(token) != nil {
			t.Errorf("%s gave %+v", name, got)
		}
	}
	token := "Bearer " + key.Sign(good)
	got := v.judge(t.Context(), token).credential
	if got != auth.Outsider(auth.JWTSource, "m-1") || v.recall(token) == nil {
		t.Errorf("a valid one gave %+v", got)
	}
}

func TestAVerdictEndsWithItsJWTOrItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, kept, added := identitytest.NewKey("old"), identitytest.NewKey("kept"), identitytest.NewKey("added")
		v, claims := trusting(t, old, kept), identitytest.Claims("m", time.Minute)
		go v.followKeys(t.Context())
		byOld, byKept := v.judge(t.Context(), old.Sign(claims)), v.judge(t.Context(), kept.Sign(claims))

		must(0, os.WriteFile(v.issuer.KeysFile, nil, 0o600)) // as in the middle of a rewrite
		time.Sleep(2 * keysInterval)
		if !byOld.holds() || byOld.key == nil {
			t.Error("an empty file ended a verdict")
		}
		identitytest.Publish(t, v.issuer.KeysFile, kept, added)
		time.Sleep(2 * keysInterval)
		passes := func(k identitytest.Key) bool { return v.judge(t.Context(), k.Sign(claims)).key != nil }
		if byOld.holds() || passes(old) || !byKept.holds() || !passes(added) {
			t.Error("the verdicts did not follow the file")
		}
		time.Sleep(time.Until(claims.Expiry.Time()))
		if byKept.holds() {
			t.Error("a verdict outlived its JWT")
		}
	})
}

func TestAFileOfKeysMustHaveOnlyStrongPublicOnes(t *testing.T) {
	inPEM := func(public any) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: must(x509.MarshalPKIXPublicKey(public))}))
	}
	inSet := func(k jose.JSONWebKey) string { return `{"keys":[` + string(must(json.Marshal(k))) + `]}` }
	strong, edwards := must(rsa.GenerateKey(rand.Reader, 2048)), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	path, both := filepath.Join(t.TempDir(), "keys"), inPEM(strong.Public())+inPEM(edwards.Public())
	for _, text := range []string{
		"", "{}", both[:len(both)-30], inPEM(must(rsa.GenerateKey(rand.Reader, 1024)).Public()),
		inSet(jose.JSONWebKey{Key: edwards}), inSet(jose.JSONWebKey{Key: []byte("secret")}),
	} {
		must(0, os.WriteFile(path, []byte(text), 0o600))
		if _, err := open(path); err == nil {
			t.Errorf("%.60q was accepted", text)
		}
	}
	must(0, os.WriteFile(path, []byte(strings.ReplaceAll(both, "\n", "\r\n")), 0o600))
	v := must(open(path))
	signers := []jose.JSONWebKey{{Key: strong, Algorithm: "RS256", KeyID: "any"}, {Key: edwards, Algorithm: "EdDSA"}}
	for _, k := range signers {
		token := identitytest.Key{JSONWebKey: k}.Sign(identitytest.Claims("m", time.Hour))
		if _, err := v.check(t.Context(), token); err != nil {
			t.Errorf("%s: %v", k.Algorithm, err)
		}
	}
}
