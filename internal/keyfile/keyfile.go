// Package keyfile reads files of keys, certificates and revocations as editors save them and as people paste them.
package keyfile

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// padding may surround a line. Files that were joined with cat have a byte-order mark in the middle.
const padding = " \t\r\n\ufeff"

// Read returns a file's text, after [Clean].
func Read(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	return Clean(saved), err
}

// Clean returns text in UTF-8, with no byte-order mark and nothing around its lines. It spoils binary data.
func Clean(saved []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), saved) // its decoders replace what they cannot read
	clean := make([]byte, 0, len(text))
	for line := range bytes.Lines(text) {
		clean = append(clean, bytes.Trim(line, padding)...)
		if bytes.HasSuffix(line, []byte("\n")) {
			clean = append(clean, '\n')
		}
	}
	return clean
}

// Blocks returns every PEM block of a kind in clean text, or fails. Alone, pem.Decode passes
// over a broken one in silence, and the certificates that it revokes would be let in.
func Blocks(text []byte, kind string) (blocks [][]byte, err error) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == kind {
			blocks = append(blocks, block.Bytes)
		}
	}
	opening, begun := []byte("-----BEGIN "+kind+"-----"), 0
	for line := range bytes.Lines(text) {
		uncommented, _, _ := bytes.Cut(line, []byte("#"))
		begun += bytes.Count(uncommented, opening)
	}
	last := text[bytes.LastIndexByte(text, '\n')+1:]
	if len(blocks) > 0 && len(last) > 0 && len(last) < len(opening) && bytes.HasPrefix(opening, last) {
		begun++ // it ends inside a BEGIN line
	}
	if len(blocks) < begun {
		return nil, fmt.Errorf("only %d of its %d %s blocks can be read: each must be whole, "+
			"with its BEGIN and END alone on their lines", len(blocks), begun, kind)
	}
	return blocks, nil
}
