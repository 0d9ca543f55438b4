package knownbug

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	sourceName = regexp.MustCompile("`([\\w/]+\\.go)`")
	// A step is a row with its number, its functions and their file.
	step = regexp.MustCompile("(?m)^\\| \\d+ \\| (`[^|]+`) \\| `([\\w/]+\\.go)` \\|")
)

func TestTheInternalsNameOnlyCodeThatExists(t *testing.T) {
	sources, steps := filesUnder(t, ".go", "internal", "cmd"), 0
	for _, page := range filesUnder(t, ".md", "docs/internals", "internal") {
		for _, match := range sourceName.FindAllStringSubmatch(read(t, page), -1) {
			if !slices.ContainsFunc(sources, func(s string) bool { return strings.HasSuffix("/"+s, "/"+match[1]) }) {
				t.Errorf("%s names %s, which does not exist", page, match[1])
			}
		}
		for _, match := range step.FindAllStringSubmatch(read(t, page), -1) {
			steps++
			for name := range strings.SplitSeq(strings.ReplaceAll(match[1], "`", ""), ", ") {
				if !regexp.MustCompile(`(?m)^func (\(\w+ \*?)?` + strings.Replace(name, ".", `\) `, 1) + `\(`).MatchString(read(t, "internal/"+match[2])) {
					t.Errorf("%s says that %s has %s", page, match[2], name)
				}
			}
		}
	}
	if steps == 0 {
		t.Error("no page has a table of steps")
	}
}
