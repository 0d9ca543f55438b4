package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// The commits of the releases.
const (
	firstRelease  = "16c61bb"
	secondRelease = "1a11b0e"
	thirdRelease  = "9055fe2"
	fourthRelease = "f7ed10af"
	fifthRelease  = "00fa7121"
	sixthRelease  = "e5968578"
)

// FirstRelease returns the path of the first release's binary, built from the
// repository's history. It skips the test in a checkout that has none.
func FirstRelease(t testing.TB) string {
	t.Helper()
	return release(t, firstRelease)
}

// SecondRelease is FirstRelease for the second release.
func SecondRelease(t testing.TB) string {
	t.Helper()
	return release(t, secondRelease)
}

// ThirdRelease is FirstRelease for the third release.
func ThirdRelease(t testing.TB) string {
	t.Helper()
	return release(t, thirdRelease)
}

// FourthRelease is FirstRelease for the fourth release.
func FourthRelease(t testing.TB) string {
	t.Helper()
	return release(t, fourthRelease)
}

// FifthRelease is FirstRelease for the fifth release, the oldest that can run beside this build.
func FifthRelease(t testing.TB) string {
	t.Helper()
	return release(t, fifthRelease)
}

// SixthRelease is FirstRelease for the sixth release.
func SixthRelease(t testing.TB) string {
	t.Helper()
	return release(t, sixthRelease)
}

func release(t testing.TB, commit string) string {
	t.Helper()
	if exec.Command("git", "cat-file", "-e", commit+"^{commit}").Run() != nil {
		t.Skipf("this checkout lacks commit %s, from which a release is built: git fetch --unshallow", commit)
	}
	return buildOnce(t, commit, func() (string, error) { return buildRelease(commit) })
}

func buildRelease(commit string) (string, error) {
	path := filepath.Join(os.TempDir(), fmt.Sprintf("swapline-test-%d-%s", os.Getuid(), commit))
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	source, err := os.MkdirTemp("", "swapline-release-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	const script = `cd "$(git rev-parse --show-toplevel)"; git archive "$1" | tar -xC "$2"; go build -C "$2" -buildvcs=false ./cmd/swapline`
	if output, err := exec.Command("sh", "-ec", script, "sh", commit, source).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", commit, err, output)
	}
	return path, os.Rename(filepath.Join(source, "swapline"), path)
}
