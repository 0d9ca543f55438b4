package auth

import (
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// HasSessions is false only if no login has a live token.
func HasSessions(r backend.Reader) (found bool, _ error) {
	err := schema.Scan(r, schema.SessionBucket, schema.Span{}, func(_, _ []byte) (bool, error) {
		found = true
		return false, nil
	})
	return found, err
}
