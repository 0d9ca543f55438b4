package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"unicode/utf8"

	"github.com/swapline/swapline/internal/admin"
)

// shownBytes of a value fit on a line of text. JSON has all of it.
const shownBytes = 100

// Text is a key or a value. In JSON it is a string if it is UTF-8, and otherwise {"base64": "..."}.
type Text []byte

// MarshalJSON implements json.Marshaler.
func (t Text) MarshalJSON() ([]byte, error) {
	if utf8.Valid(t) {
		return json.Marshal(string(t))
	}
	return json.Marshal(map[string][]byte{"base64": t})
}

// clipped always quotes, so that no value can pass for a part of the line.
func (t Text) clipped() string {
	if len(t) <= shownBytes {
		return strconv.Quote(string(t))
	}
	return fmt.Sprintf("%q... (%d bytes)", []byte(t[:shownBytes]), len(t))
}

// JSONLines writes an object on a line for each change.
func JSONLines(w io.Writer) Output {
	encoder := json.NewEncoder(w)
	return func(c *Change) error { return encoder.Encode(c) }
}

// TextLines writes a line for each change.
func TextLines(w io.Writer) Output {
	return func(c *Change) error {
		_, err := fmt.Fprintf(w, "%d  %s  %s  %s%s\n", c.Revision, c.when(), c.who(), c.Action, c.details())
		return err
	}
}

// unknown stands in a column that has no value.
const unknown = "-"

func (c *Change) when() string {
	if c.Time.IsZero() {
		return unknown
	}
	return c.Time.UTC().Format("2006-01-02T15:04:05.000Z")
}

func (c *Change) who() string {
	if c.By == unknown {
		return strconv.Quote(c.By)
	}
	return admin.Printable([]byte(cmp.Or(c.By, unknown)))
}

func (c *Change) details() (text string) {
	for _, word := range []Text{Text(c.User), Text(c.Role), Text(c.Permission), Text(c.Rule), c.Key, c.End} {
		if len(word) > 0 {
			text += " " + admin.Printable(word)
		}
	}
	if c.Value != nil {
		text += " " + c.Value.clipped()
	}
	if c.Previous != nil {
		text += "  was " + c.Previous.clipped()
	}
	if c.Cause != "" {
		text += "  (" + string(c.Cause) + ")"
	}
	return text
}
