package activity

import (
	"fmt"
	"log/slog"
	"strings"
)

// maxLoggedBytes cuts whatever a client chose.
const maxLoggedBytes = 256

// Clipped is a field whose text a client chose.
func Clipped[T string | []byte](name string, text T) slog.Attr {
	return slog.String(name, strings.Clone(string(text[:min(len(text), maxLoggedBytes)])))
}

// HexID is a field with the ID of a member or a lease.
func HexID(name string, id uint64) slog.Attr { return slog.String(name, fmt.Sprintf("%x", id)) }
