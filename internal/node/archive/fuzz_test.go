package archive

import (
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"
)

func FuzzChanges(f *testing.F) {
	files, err := list(fixtureDir)
	must(f, err)
	for _, each := range files[2:] {
		data, err := os.ReadFile(filepath.Join(fixtureDir, each.name()))
		must(f, err)
		f.Add(each.name(), data[:len(data)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, name string, data []byte) {
		named, ok := parseName(name)
		if content, err := decodeChanges(sealed(data), named); ok && err == nil && content.historyAt(named.end.Index).Last != named.end.Index {
			t.Fatalf("%s ends elsewhere", name)
		}
	})
}

func FuzzHead(f *testing.F) {
	text, err := os.ReadFile(filepath.Join(fixtureDir, headName))
	must(f, err)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		h, err := decodeHead(text)
		if again, ok := parseName(h.newest.name()); err == nil && (!ok || again != h.newest) {
			t.Fatalf("%s names no file", text)
		}
	})
}

func FuzzTarget(f *testing.F) {
	for _, text := range []string{"", "0", "12", "-1", "2027-01-06 15:04:05+01:00", "0001-01-01T00:00:00Z"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if target, err := ParseTarget(text); (err == nil) != (target.revision > 0 || !target.time.IsZero()) {
			t.Fatalf("%q gave %v and %v", text, target, err)
		}
	})
}
