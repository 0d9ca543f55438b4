package counterfile

// A volume that is not mounted leaves an empty directory, which looks like a first start.
// A note beside each counter tells them apart.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

const volumeSuffix = ".volume"

// A volumeNote says which volume has a replica's data directory.
type volumeNote struct {
	dataDir string
	// fileName stands for the replica's name and data directory.
	fileName string
	// former is the path of a note that names another volume, if the directory is unused.
	former string
}

// NoteVolume has the counter note which volume has a replica's data directory. An unused directory gets its
// note with its first counter. Until then FormerVolume returns any note of another volume.
// It must be called before the replica starts.
func (c *Counter) NoteVolume(name, dataDir string, unused bool) {
	dataDir, err := filepath.Abs(dataDir)
	if err != nil {
		return
	}
	c.volume = volumeNote{dataDir: dataDir, fileName: replicaName(name, dataDir) + volumeSuffix}
	if !unused {
		c.writeVolumeNote()
		return
	}
	for _, dir := range c.possibleDirs() {
		if c.notesAnotherVolume(dir) {
			c.volume.former = filepath.Join(dir, c.volume.fileName)
		}
	}
}

// replicaName begins the names of a replica's notes. dataDir is absolute.
func replicaName(name, dataDir string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(name+"="+dataDir)))
}

// FormerVolume implements proof.Counter.
func (c *Counter) FormerVolume() string { return c.volume.former }

// possibleDirs returns every directory that this or an earlier start may have chosen, since that depends
// on what is mounted. Those that last come at the end.
func (c *Counter) possibleDirs() []string {
	return slices.Concat(c.machine.runtimeDirs(), c.Dirs(), c.machine.rootDirs())
}

func (c *Counter) notesAnotherVolume(dir string) bool {
	if checkOwn(dir) != nil {
		return false
	}
	noted, err := os.ReadFile(filepath.Join(dir, c.volume.fileName))
	if len(noted) == 0 {
		return err != nil && !errors.Is(err, fs.ErrNotExist) // one that cannot be read may name another
	}
	// A reboot may give the root disk the number that the volume had. But it gets a note only while it lacks the data.
	nowOnRootDisk := slices.Contains(c.machine.rootDirs(), dir) && sameVolume(dir, c.volume.dataDir)
	return nowOnRootDisk || string(noted) != c.volume.text()
}

func (v volumeNote) text() string { return fmt.Sprintln(device(v.dataDir)) }

// writeVolumeNote replaces all of the replica's notes.
func (c *Counter) writeVolumeNote() {
	if c.volume.dataDir == "" {
		return
	}
	for _, dir := range c.possibleDirs() {
		if checkOwn(dir) != nil {
			continue
		}
		path := filepath.Join(dir, c.volume.fileName)
		if slices.Contains(c.Dirs(), dir) {
			writeIfChanged(path, c.volume.text())
		} else {
			_ = os.Remove(path) // there is usually none
		}
	}
}

// writeIfChanged syncs what it writes. It reports no failure, since the counter beside the file does.
func writeIfChanged(path, text string) {
	old, _ := os.ReadFile(path)
	if string(old) == text {
		return
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err != nil {
		return
	}
	_, _ = f.WriteString(text)
	_ = f.Close()
}
