package backend

import (
	"os"
	"testing"
)

func TestCleanerOpensOnlyItsOwnFile(t *testing.T) {
	f := newReplica(t).view.Load().base.file
	again := f.openAgain()
	if again == nil {
		t.Fatal("the file could not be opened again")
	}
	check(t, again.Close())
	check(t, os.Rename(f.path, f.path+".aside"))
	check(t, os.WriteFile(f.path, nil, 0o600))
	if f.openAgain() != nil {
		t.Fatal("another file was opened")
	}
}
