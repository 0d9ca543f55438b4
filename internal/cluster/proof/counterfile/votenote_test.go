package counterfile

import (
	"os"
	"testing"
)

func TestAVoteNoteOutlastsARebootAndIsOneReplicasOwn(t *testing.T) {
	runtime, given := t.TempDir(), t.TempDir()
	m := machine{shared: [][]string{{runtime}}, lasting: []string{t.TempDir()}}
	must(t, claim(ownDir(runtime)))
	must(t, claim(ownDir(given)))
	m.voteNote(given, "a", "data").Write([]byte("note"))
	must(t, os.RemoveAll(ownDir(runtime)))
	if note, files := m.voteNote(given, "a", "data").Read(); string(note) != "note" || len(files) != 1 {
		t.Errorf("got %q in %q", note, files)
	}
	if note, _ := m.voteNote(given, "b", "data").Read(); note != nil {
		t.Errorf("another replica has %q", note)
	}
	m.voteNote(given, "a", "data").Write(nil)
	if note, _ := m.voteNote(given, "a", "data").Read(); note != nil {
		t.Errorf("%q has outlasted its deletion", note)
	}
}
