package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const root = "../../.."

var (
	project  = os.DirFS(root)
	testName = regexp.MustCompile(`\b(?:Test|Fuzz|Benchmark)[A-Z]\w*`)
)

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := fs.ReadFile(project, path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// allTests says of each test, under any build tag, whether it is expected to fail.
func allTests(t *testing.T) map[string]bool {
	t.Helper()
	tests := map[string]bool{}
	visit := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") || strings.Contains(path, "/knownbug/") {
			return err
		}
		for function := range strings.SplitSeq(read(t, path), "\nfunc ") {
			name, _, _ := strings.Cut(function, "(")
			marked := strings.Contains(function, "knownbug.Fails")
			if name != "" && testName.FindString(name) == name {
				tests[name] = tests[name] || marked
			} else if marked {
				t.Errorf("%s marks a known bug in a helper: do that in the test itself", path)
			}
		}
		return nil
	}
	for _, dir := range []string{"client", "cmd", "examples", "internal"} {
		if err := fs.WalkDir(project, dir, visit); err != nil {
			t.Fatal(err)
		}
	}
	return tests
}

func TestEveryTestThatTheManualNamesExists(t *testing.T) {
	t.Parallel()
	tests := allTests(t)
	for _, page := range append(filesUnder(t, ".md", "docs", "internal"), "README.md") {
		for _, name := range testName.FindAllString(read(t, page), -1) {
			if _, exists := tests[name]; !exists {
				t.Errorf("%s names %s, which does not exist", page, name)
			}
		}
	}
}

func TestKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	t.Parallel()
	rows := testName.FindAllString(read(t, "docs/known-issues.md"), -1)
	for name, marked := range allTests(t) {
		if listed := slices.Contains(rows, name); marked && !listed {
			t.Errorf("%s is expected to fail, and is not in docs/known-issues.md", name)
		} else if listed && !marked {
			t.Errorf("%s is in docs/known-issues.md, and is not expected to fail", name)
		}
	}
}
