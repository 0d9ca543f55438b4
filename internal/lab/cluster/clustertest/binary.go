package clustertest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// builds maps build flags, or a release's commit, to a func() (string, error) that builds once.
var builds sync.Map

// Binary returns the path of ./cmd/swapline, built with the given flags, such as "-tags=crashpoints".
// It is built once for each set of flags, and has the race detector if the test has.
func Binary(t testing.TB, buildFlags ...string) string {
	t.Helper()
	if len(buildFlags) == 0 && os.Getenv("DITHER") != "" {
		buildFlags = []string{"-tags=troubles"} // only that build dithers
	}
	return buildOnce(t, strings.Join(buildFlags, " "), func() (string, error) {
		return build(append([]string{fmt.Sprint("-race=", raceDetector)}, buildFlags...))
	})
}

func buildOnce(t testing.TB, name string, build func() (string, error)) string {
	t.Helper()
	once, _ := builds.LoadOrStore(name, sync.OnceValues(build))
	path, err := once.(func() (string, error))()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// build keeps one binary for each checkout and set of flags in the temporary
// directory. Test processes share it, and build it again only when a source has changed.
func build(flags []string) (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	sources, err := stampSources(root)
	if err != nil {
		return "", err
	}
	key := sha256.Sum256(fmt.Append(nil, os.Getuid(), root, runtime.Version(), os.Getenv("GOFLAGS"), flags))
	dir := filepath.Join(os.TempDir(), fmt.Sprintf("swapline-test-%x", key[:8]))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	path, stampPath := filepath.Join(dir, "swapline"), filepath.Join(dir, "sources")
	built, _ := os.ReadFile(stampPath)
	if _, err := os.Stat(path); err == nil && bytes.Equal(built, sources) {
		return path, nil
	}
	cmd := exec.Command("go", append(append([]string{"build", "-buildvcs=false", "-o", path}, flags...), "./cmd/swapline")...)
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build swapline: %w\n%s", err, output)
	}
	return path, os.WriteFile(stampPath, sources, 0o600)
}

// stampSources hashes the name, size and time of each file that the server may be built from. Go's test
// cache sees the files that a test looks at, but not what its children read. So this also keeps
// a cached pass from outliving a change to the server.
func stampSources(root string) ([]byte, error) {
	stamp := sha256.New()
	for _, name := range []string{"go.mod", "cmd", "internal"} {
		err := filepath.WalkDir(filepath.Join(root, name), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || strings.HasSuffix(path, "_test.go") {
				return err
			}
			info, err := os.Stat(path) // the cache would not see entry.Info
			if err == nil {
				fmt.Fprintln(stamp, path, info.Size(), info.ModTime().UnixNano())
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return stamp.Sum(nil), nil
}
