package auth

import (
	"time"

	"github.com/swapline/swapline/internal/storage/backend"
)

// LifeOf returns how long a token lasts without being extended, which its issuer decided, and whether it is live.
func LifeOf(r backend.Reader, token string) (_ time.Duration, live bool) {
	ref, _ := splitSessionToken(token)
	s, left, _ := lifeLeft(r, ref)
	return s.life, left > 0
}
