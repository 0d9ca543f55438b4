package counterfile

import (
	"os"
	"path/filepath"
	"slices"
)

const voteSuffix = ".vote"

// A VoteNote is a join.NotePlace beside a replica's counters. It makes no directory, so a read replica leaves no trace.
type VoteNote struct{ paths []string }

// VoteNoteOf takes the directory that the operator has given for counters, or "".
func VoteNoteOf(dir, name, dataDir string) VoteNote {
	return thisMachine().voteNote(dir, name, dataDir)
}

func (m machine) voteNote(dir, name, dataDir string) (n VoteNote) {
	dataDir, err := filepath.Abs(dataDir)
	if err != nil {
		return n
	}
	for _, dir := range slices.Concat(m.runtimeDirs(), ownDirs([]string{dir}), m.rootDirs()) {
		n.paths = append(n.paths, filepath.Join(dir, replicaName(name, dataDir)+voteSuffix))
	}
	return n
}

// usable returns the paths in directories that only this user can change.
func (n VoteNote) usable() []string {
	return slices.DeleteFunc(slices.Clone(n.paths), func(path string) bool { return checkOwn(filepath.Dir(path)) != nil })
}

// Read returns the first copy, and the paths of all.
func (n VoteNote) Read() (note []byte, files []string) {
	for _, path := range n.usable() {
		text, _ := os.ReadFile(path) // there is usually none
		if len(text) == 0 {
			continue
		}
		if note == nil {
			note = text
		}
		files = append(files, path)
	}
	return note, files
}

// Write replaces every copy, or deletes them all for nil.
func (n VoteNote) Write(note []byte) {
	for _, path := range n.usable() {
		if note == nil {
			_ = os.Remove(path) // there is usually none
		} else {
			writeIfChanged(path, string(note))
		}
	}
}
