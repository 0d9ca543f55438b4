//go:build prebuild

package clustertest

import "testing"

// .ci/processes runs this first. The servers stay in the temporary directory, so no compiler runs beside a later test.
func TestEveryServerBuilds(t *testing.T) {
	servers := map[string]func(testing.TB) string{
		"plain":        func(t testing.TB) string { return Binary(t) },
		"crash points": func(t testing.TB) string { return Binary(t, "-tags=crashpoints") },
		"troubles":     func(t testing.TB) string { return Binary(t, "-tags=troubles") },
		"release 1":    FirstRelease,
		"release 2":    SecondRelease,
		"release 3":    ThirdRelease,
		"release 4":    FourthRelease,
		"release 5":    FifthRelease,
		"release 6":    SixthRelease,
	}
	for name, build := range servers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			t.Log(build(t))
		})
	}
}
