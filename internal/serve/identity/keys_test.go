package identity

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/serve/identity/identitytest"
	"github.com/swapline/swapline/internal/state/auth"
)

func passes(t *testing.T, v *Verifier, k identitytest.Key) bool {
	return v.judge(t.Context(), k.Sign(identitytest.Claims("m", time.Hour))).credential != auth.Invalid
}

// Promises: access-21.
func TestAKeyIsRemovedWhateverElseTheFileHas(t *testing.T) {
	removed, kept := identitytest.NewKey("removed"), identitytest.NewKey("kept")
	listed := string(must(json.Marshal(kept.Public())))
	beside := func(other string) string { return `{"keys":[` + other + "," + listed + `]}` }
	block := func(k identitytest.Key) string {
		der := must(x509.MarshalPKIXPublicKey(k.Public().Key))
		return string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der}))
	}
	removedFor := func(purpose string) string {
		return "{" + purpose + "," + string(must(json.Marshal(removed.Public())))[1:]
	}
	const x = `"x":"hSDwCYkwp1R0i33ctD73Wg2_Og0mOBr066SpjqqbTmo"`
	for name, text := range map[string]string{
		"a key for encryption":   beside(`{"kty":"OKP","crv":"X25519","use":"enc",` + x + `}`),
		"an unknown curve":       beside(`{"kty":"OKP","crv":"Ed448",` + x + `}`),
		"no key":                 beside(`7`),
		"a secret":               beside(`{"kty":"oct","k":"c2VjcmV0"}`),
		"only for encryption":    beside(removedFor(`"key_ops":["encrypt"]`)),
		"now used to encrypt":    beside(removedFor(`"use":"enc"`)),
		"a comment at the end":   block(kept) + "# the other has leaked\n",
		"a key in a comment":     block(kept) + "# " + strings.ReplaceAll(block(removed), "\n", "\n# "),
		"a mark and indentation": "\ufeff  " + strings.ReplaceAll(block(kept), "\n", "\r\n  "),
	} {
		t.Run(name, func(t *testing.T) {
			running := trusting(t, removed)
			must(0, os.WriteFile(running.issuer.KeysFile, []byte(text), 0o600))
			if _, err := running.loadKeys(); err != nil {
				t.Fatal(err)
			}
			for _, v := range []*Verifier{running, must(open(running.issuer.KeysFile))} {
				if passes(t, v, removed) || !passes(t, v, kept) {
					t.Error("the verdicts did not follow the file")
				}
			}
		})
	}
}

func TestABlockOfAnotherKindIsNotLeftOutInSilence(t *testing.T) {
	key := identitytest.NewKey("one")
	der := must(x509.MarshalPKIXPublicKey(key.Public().Key))
	text := pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "RSA PUBLIC KEY", Bytes: der})...)
	if keys, skipped, err := parseKeys(text); len(keys) != 1 || len(skipped) != 1 || err != nil {
		t.Errorf("it took %d keys, told of %v, and failed with %v", len(keys), skipped, err)
	}
}

func TestAReplicaStartsOnceTheLastKeyIsRemoved(t *testing.T) {
	key := identitytest.NewKey("last")
	path := trusting(t, key).issuer.KeysFile
	identitytest.Publish(t, path)
	if v, err := open(path); err != nil || passes(t, v, key) {
		t.Errorf("it takes the key, or fails with %v", err)
	}
}

func TestAFailedReloadOfKeysShowsUntilTheFileIsMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := identitytest.NewKey("one")
		v := trusting(t, key)
		go v.followKeys(t.Context())
		must(0, os.WriteFile(v.issuer.KeysFile, []byte(`{"keys":[`), 0o600))
		time.Sleep(3 * keysInterval)
		if v.ReloadError() == nil {
			t.Error("a file that is cut short does not show")
		}
		identitytest.Publish(t, v.issuer.KeysFile, key)
		time.Sleep(2 * keysInterval)
		if err := v.ReloadError(); err != nil {
			t.Error(err)
		}
	})
}

// Promises: lease-4.
func TestSignaturesAreCheckedInTurnsAndOnlyForLiveClaims(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := identitytest.NewKey("one")
		v := trusting(t, key)
		turn := <-v.turns
		for len(v.turns) > 0 {
			<-v.turns
		}
		patient, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		expired := key.Sign(identitytest.Claims("m", -time.Hour))
		if v.judge(patient, expired).credential != auth.Invalid || patient.Err() != nil {
			t.Error("an expired JWT passed, or waited for a turn")
		}
		if abandoned := v.judge(patient, key.Sign(identitytest.Claims("m", time.Hour))); abandoned.holds() {
			t.Error("a JWT got a lasting verdict without a turn")
		}
		time.AfterFunc(time.Minute, func() { v.turns <- turn })
		if v.judge(t.Context(), key.Sign(identitytest.Claims("m", time.Second))).credential != auth.Invalid {
			t.Error("a JWT passed that had expired while it waited")
		}
		if !passes(t, v, key) {
			t.Error("a valid JWT was refused")
		}
	})
}

func TestTheWordBearerHasAnyLetterCase(t *testing.T) {
	key := identitytest.NewKey("one")
	token := "bearer " + key.Sign(identitytest.Claims("m", time.Hour))
	if !mayBeJWT(token) || trusting(t, key).judge(t.Context(), token).credential == auth.Invalid {
		t.Error("it was refused")
	}
}
