// Package searchtest has what the tests of the models share.
package searchtest

import (
	"flag"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/forkmodel/search"
)

var fullSearch = flag.Bool("full", false, "search the large scenarios, which takes minutes")

// Scenarios returns the quick ones, unless -full was given.
func Scenarios[S any](quick, full map[string]S) map[string]S {
	if *fullSearch {
		return full
	}
	return quick
}

// ExpectAllChecksHold fails the test with the run that breaks a check, if there is one.
func ExpectAllChecksHold(t *testing.T, result search.Result) {
	t.Helper()
	if result.Broken != "" {
		t.Fatal(describe(result))
	}
	t.Logf("all checks hold in %d states", result.States)
}

// ExpectBroken fails the test unless the search has found a run that breaks this check.
func ExpectBroken(t *testing.T, result search.Result, check string) {
	t.Helper()
	if result.Broken == "" {
		t.Fatalf("the bug went unnoticed in %d states", result.States)
	}
	t.Log(describe(result))
	if result.Broken != check {
		t.Errorf("the bug was meant to break check %s", check)
	}
}

func describe(result search.Result) string {
	return "this run breaks check " + result.Broken + "\n" + strings.Join(result.Run, "\n")
}
