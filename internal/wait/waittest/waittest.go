// Package waittest lets a test wait for what happens in the background.
package waittest

import "time"

// patience only ends a test that would hang, so it allows for a busy machine.
const patience = 30 * time.Second

// A Test is a testing.TB or a rapid.T.
type Test interface {
	Helper()
	Fatalf(format string, args ...any)
}

// Until returns once holds is true, or fails the test.
func Until(t Test, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting after %v: %s", patience, what)
		}
	}
}
