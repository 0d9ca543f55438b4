package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

// firstRelease is the commit of the oldest build that a cluster can be upgraded from.
const firstRelease = "16c61bb"

// Released returns the path of the first release's binary, built from the
// repository's history. It skips the test in a checkout that has none.
func Released(t testing.TB) string {
	t.Helper()
	if exec.Command("git", "cat-file", "-e", firstRelease+"^{commit}").Run() != nil {
		t.Skipf("this checkout lacks commit %s, from which the first release is built: git fetch --unshallow", firstRelease)
	}
	path, err := buildReleased()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var buildReleased = sync.OnceValues(func() (string, error) {
	path := filepath.Join(os.TempDir(), fmt.Sprintf("swapline-test-%d-%s", os.Getuid(), firstRelease))
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	source, err := os.MkdirTemp("", "swapline-release-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	const script = `cd "$(git rev-parse --show-toplevel)"; git archive "$1" | tar -xC "$2"; go build -C "$2" -buildvcs=false ./cmd/swapline`
	if output, err := exec.Command("sh", "-ec", script, "sh", firstRelease, source).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", firstRelease, err, output)
	}
	return path, os.Rename(filepath.Join(source, "swapline"), path)
})
