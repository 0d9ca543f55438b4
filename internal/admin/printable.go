package admin

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Printable quotes a name or key that could move the cursor, break a column or pass for another.
func Printable(name []byte) string {
	odd := func(r rune) bool { return !strconv.IsPrint(r) || unicode.IsSpace(r) || r == '"' || r == utf8.RuneError }
	if len(name) == 0 || strings.ContainsFunc(string(name), odd) {
		return strconv.Quote(string(name))
	}
	return string(name)
}
