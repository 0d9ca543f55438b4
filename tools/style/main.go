// Command style checks the Go lines that were added since a commit, for two things that make code hard to read:
// a line that is too long, and a side effect that hides in the header of an if statement.
//
// Older lines are left alone, so that the code improves where it is worked on. Run it from the repository's root.
package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"log"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// maxColumns counts a tab as one column.
const maxColumns = 120

var hunkHeader = regexp.MustCompile(`^@@ \S+ \+(\d+)`)

// lines holds the text of some of a file's lines, by number.
type lines map[int]string

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: style COMMIT")
	}
	git := exec.Command("git", "diff", "--unified=0", "--find-renames", os.Args[1], "--", "*.go", ":!*.pb.go")
	git.Stderr = os.Stderr
	diff, err := git.Output()
	if err != nil {
		log.Fatal(err)
	}
	added := addedLines(string(diff))
	var faults []string
	for _, path := range slices.Sorted(maps.Keys(added)) {
		hidden, err := hiddenEffects(path, added[path])
		if err != nil {
			log.Fatal(err)
		}
		faults = slices.Concat(faults, longLines(path, added[path]), hidden)
	}
	if len(faults) > 0 {
		log.Fatal(strings.Join(faults, "\n"))
	}
}

// addedLines returns the lines that a diff adds to each file.
func addedLines(diff string) map[string]lines {
	added := map[string]lines{}
	var file lines
	var number int
	for line := range strings.SplitSeq(diff, "\n") {
		path, startsFile := strings.CutPrefix(line, "+++ b/")
		hunk := hunkHeader.FindStringSubmatch(line)
		switch {
		case startsFile:
			file = lines{}
			added[path] = file
		case hunk != nil:
			number, _ = strconv.Atoi(hunk[1]) // the pattern passes only digits
		case strings.HasPrefix(line, "+") && line != "+++ /dev/null":
			file[number] = line[1:]
			number++
		}
	}
	return added
}

func longLines(path string, added lines) (faults []string) {
	for _, number := range slices.Sorted(maps.Keys(added)) {
		columns := utf8.RuneCountInString(added[number])
		if columns > maxColumns {
			faults = append(faults, fmt.Sprintf("%s:%d: %d columns, of at most %d", path, number, columns, maxColumns))
		}
	}
	return faults
}

func hiddenEffects(path string, added lines) (faults []string, err error) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, path, nil, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	for node := range ast.Preorder(file) {
		statement, isIf := node.(*ast.IfStmt)
		if !isIf || statement.Init == nil || isHarmless(statement.Init) {
			continue
		}
		number := positions.Position(statement.Pos()).Line
		if _, isNew := added[number]; isNew {
			faults = append(faults, fmt.Sprintf("%s:%d: move this side effect out of the if's header", path, number))
		}
	}
	return faults, nil
}

// isHarmless reports whether a header only declares variables, or sets an error for its condition to test.
func isHarmless(header ast.Stmt) bool {
	assignment, assigns := header.(*ast.AssignStmt)
	if !assigns {
		return false
	}
	if assignment.Tok == token.DEFINE {
		return true
	}
	last, isName := assignment.Lhs[len(assignment.Lhs)-1].(*ast.Ident)
	return isName && last.Name == "err"
}
