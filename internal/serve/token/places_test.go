package token

import (
	"encoding/base64"
	"fmt"
	"testing"
)

// takeAll takes every place that a token can get.
func takeAll(p *Places, token string) (leaves []func()) {
	for {
		leave, found := p.Take(token)
		if !found {
			return leaves
		}
		leaves = append(leaves, leave)
	}
}

// Promises: access-10.
func TestNeitherStrangersNorOneTokenTakeEveryPlace(t *testing.T) {
	var p Places
	for range 2 { // the second time shows that every place was given back
		strangers := takeAll(&p, "")
		if len(strangers) != sharedPlaces || !p.Full() {
			t.Fatalf("strangers took %d places", len(strangers))
		}
		first, second := takeAll(&p, "first"), takeAll(&p, "second")
		if len(first) != reservedPerToken || len(second) != reservedPerToken {
			t.Fatalf("two tokens took %d and %d places", len(first), len(second))
		}
		for _, leaves := range [][]func(){strangers, first, second} {
			for _, leave := range leaves {
				leave()
			}
		}
	}
}

// Promises: access-10.
func TestOneUsersTokensLeavePlacesToOthers(t *testing.T) {
	tokenOf := func(user string, session int) string {
		return fmt.Sprintf("2.%d.proof.1.0.%s.signature", session, base64.RawURLEncoding.EncodeToString([]byte(user)))
	}
	var p Places
	takeAll(&p, "")
	for session := range 2 * reservedPlaces / reservedPerToken {
		takeAll(&p, tokenOf("greedy", session))
	}
	if taken := len(takeAll(&p, tokenOf("other", 0))); taken != reservedPerToken {
		t.Errorf("another user's token took %d places", taken)
	}
}
