// Package knownbug marks the tests of docs/known-issues.md.
//
// Such a test asserts the right behaviour, and passes what it found to this
// package as an error. A failure of its set-up fails it as any other test's does.
package knownbug

import "testing"

// Fails expects a fault. The test fails once there is none, so that whoever
// fixes the bug also makes the test an ordinary one.
func Fails(t testing.TB, fault error) {
	t.Helper()
	if fault == nil {
		t.Error("the known bug did not show: if it is fixed, require that here and delete it from docs/known-issues.md")
		return
	}
	t.Logf("known bug: %v", fault)
}

// FailsAtTimes is Fails for a bug that depends on timing, where a pass proves nothing.
func FailsAtTimes(t testing.TB, fault error) {
	t.Helper()
	if fault == nil {
		t.Log("the known bug did not show in this run")
		return
	}
	Fails(t, fault)
}
