package knownbug

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	indexPage  = "internal/lab/promise-tests.md"
	regenerate = "go test ./internal/lab/knownbug -update"
	indexTable = "| Promise | Held by |\n|---|---|\n"
)

var (
	update = flag.Bool("update", false, "rewrite the table in "+indexPage)

	promiseRow = regexp.MustCompile(`(?m)^\| ([a-z]+-\d+) \|`)
	// A mark ends a test's comment, or follows the name of one of the history checker's checks.
	promiseMark = regexp.MustCompile(`(?:"(.+)" +)?// Promises: (.+)\.\n(?:func (Test\w+))?`)
)

// holders lists the tests and checks that are marked with each promise's ID.
func holders(t *testing.T) map[string][]string {
	t.Helper()
	found := map[string][]string{}
	for _, file := range filesUnder(t, ".go", "cmd", "examples", "internal") {
		for _, mark := range promiseMark.FindAllStringSubmatch(read(t, file), -1) {
			check, ids, test := mark[1], mark[2], mark[3]
			holder := "`" + test + "`"
			if check != "" {
				holder = "*" + check + "*"
			} else if test == "" {
				t.Errorf("%s: the mark for %s is not on the line before a test", file, ids)
			}
			for id := range strings.SplitSeq(ids, ", ") {
				found[id] = append(found[id], holder)
			}
		}
	}
	return found
}

func TestEveryPromiseHasATestAndTheIndexIsCurrent(t *testing.T) {
	held := holders(t)
	page := read(t, indexPage)
	introduction, _, _ := strings.Cut(page, indexTable)
	index := []byte(introduction + indexTable)
	for _, row := range promiseRow.FindAllStringSubmatch(read(t, "docs/guarantees.md"), -1) {
		id := row[1]
		if len(held[id]) == 0 {
			t.Errorf("the promise %s is stated twice, or no test is marked with it", id)
		}
		slices.Sort(held[id])
		index = fmt.Appendf(index, "| %s | %s |\n", id, strings.Join(slices.Compact(held[id]), ", "))
		delete(held, id)
	}
	for id, tests := range held {
		t.Errorf("%v hold %s, which is not in docs/guarantees.md", tests, id)
	}
	if *update {
		if err := os.WriteFile(root+"/"+indexPage, index, 0o644); err != nil {
			t.Fatal(err)
		}
	} else if string(index) != page {
		t.Errorf("%s is out of date: run %s", indexPage, regenerate)
	}
}
