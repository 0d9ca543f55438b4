package counterfile

import (
	"os"
	"path/filepath"
	"testing"
)

// Without its volume, the data directory is on the device of the only place, which is then not chosen.
func TestNoteOfAVolumeIsFoundOnTheDeviceBeneathIt(t *testing.T) {
	m, dataDir := machine{shared: [][]string{{t.TempDir()}}}, filepath.Join(t.TempDir(), "data")
	start := func(unused bool) *Counter {
		c, err := m.open("", dataDir)
		must(t, err)
		t.Cleanup(func() { must(t, c.Close()) })
		c.NoteVolume("a", dataDir, unused)
		return c
	}
	mount := func() { must(t, os.Symlink("/proc", dataDir)) }

	mount()
	start(true)
	must(t, os.Remove(dataDir))
	if note := start(true).FormerVolume(); note != "" {
		t.Errorf("a directory that was never used has left %s", note)
	}

	mount()
	must(t, start(true).Write(key, 1))
	must(t, os.Remove(dataDir))
	if start(true).FormerVolume() == "" {
		t.Error("the note of the volume is not found")
	}

	start(false) // it has joined its cluster without the volume
	if note := start(true).FormerVolume(); note != "" {
		t.Errorf("%s has outlasted a use of this device", note)
	}
}

// The reboot has emptied the runtime directory, and given the root disk the number of the volume.
func TestLastingNoteOfAVolumeIsFoundOnceTheDirectoryIsOnTheRootDisk(t *testing.T) {
	m, dataDir := machine{runtimeDir: t.TempDir(), lasting: []string{t.TempDir()}}, filepath.Join(t.TempDir(), "data")
	must(t, os.Symlink("/proc", dataDir))
	c, err := m.open("", dataDir)
	must(t, err)
	c.NoteVolume("a", dataDir, false)
	note := filepath.Join(c.root.dir, c.volume.fileName)
	must(t, os.Remove(dataDir))
	must(t, os.WriteFile(note, []byte(c.volume.text()), 0o600))

	m.runtimeDir = t.TempDir()
	for name, want := range map[string]string{"a": note, "another": ""} {
		c, err = m.rebooted().open("", dataDir)
		must(t, err)
		c.NoteVolume(name, dataDir, true)
		if got := c.FormerVolume(); got != want {
			t.Errorf("the replica %q finds the note %q, want %q", name, got, want)
		}
	}
}
