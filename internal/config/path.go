package config

import (
	"fmt"
	"regexp"
	"strings"
)

// urlStart has one slash, since tools that tidy paths turn s3://bucket into s3:/bucket.
var urlStart = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*:/`)

// RefuseURL returns an error if what should be a local path is a URL. The file system would take
// s3://bucket for a folder named "s3:", and the user would believe that the data is safe elsewhere.
// It refuses ~/x too, which only a shell expands.
func RefuseURL(what, path string) error {
	if path == "~" || strings.HasPrefix(path, "~/") {
		return fmt.Errorf("%s begins with ~, which only a shell expands: give the whole path "+
			"(for a folder of that name, put ./ in front)", what)
	}
	if !urlStart.MatchString(path) {
		return nil
	}
	return fmt.Errorf("%s is a URL, but only a local path will do: use a mounted directory, "+
		"or copy the files with another tool (for a folder of that name, put ./ in front)", what)
}
