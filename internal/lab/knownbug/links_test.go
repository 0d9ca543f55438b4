package knownbug

import (
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
	journalPath = regexp.MustCompile(`journal/[\w/-]+\.md`)
)

func filesUnder(t *testing.T, ext string, dirs ...string) (files []string) {
	t.Helper()
	for _, dir := range dirs {
		err := fs.WalkDir(project, dir, func(name string, _ fs.DirEntry, err error) error {
			if path.Ext(name) == ext {
				files = append(files, name)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return files
}

// anchors returns the anchors that GitHub gives to a page's headings.
func anchors(page string) map[string]bool {
	found := map[string]bool{}
	for _, match := range heading.FindAllStringSubmatch(codeBlock.ReplaceAllString(page, ""), -1) {
		base := strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		anchor := base
		for n := 1; found[anchor]; n++ {
			anchor = fmt.Sprintf("%s-%d", base, n)
		}
		found[anchor] = true
	}
	return found
}

func TestEveryRelativeLinkResolves(t *testing.T) {
	t.Parallel()
	pages := filesUnder(t, ".md", "docs", "examples", "internal", "journal")
	for _, page := range append(pages, "README.md", "CHANGELOG.md") {
		prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(read(t, page), ""), "")
		for _, match := range link.FindAllStringSubmatch(prose, -1) {
			file, anchor, _ := strings.Cut(match[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if _, err := fs.Stat(project, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, match[1])
			} else if anchor != "" && path.Ext(target) == ".md" && !anchors(read(t, target))[anchor] {
				t.Errorf("%s links to %s, and that page has no such heading", page, match[1])
			}
		}
	}
}

func TestEveryJournalEntryNamedInCodeExists(t *testing.T) {
	t.Parallel()
	for _, file := range filesUnder(t, ".go", "cmd", "examples", "internal") {
		for _, entry := range journalPath.FindAllString(read(t, file), -1) {
			if _, err := fs.Stat(project, entry); err != nil {
				t.Errorf("%s names %s, which does not exist", file, entry)
			}
		}
	}
}
