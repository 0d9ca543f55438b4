package counterfile

// A volume that is not mounted leaves an empty directory, which looks like a first start. A note beside the counter tells them apart.

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

const volumeSuffix = ".volume"

// NoteVolume has the counter note which volume has a replica's data directory. An unused directory gets its note with its
// first counter. Until then FormerVolume returns any note of another volume. It must be called before the replica starts.
func (c *Counter) NoteVolume(name, dataDir string, unused bool) {
	dataDir, err := filepath.Abs(dataDir)
	if err != nil {
		return
	}
	c.dataDir, c.replica = dataDir, fmt.Sprintf("%x", sha256.Sum256([]byte(name+"="+dataDir)))
	if !unused {
		c.writeVolume()
		return
	}
	for _, dir := range c.allDirs() { // the choice of places depends on what is mounted
		path := filepath.Join(dir, c.replica+volumeSuffix)
		if checkOwn(dir) != nil {
			continue
		}
		if noted, _ := os.ReadFile(path); len(noted) > 0 && string(noted) != c.volume() {
			c.formerVolume = path
		}
	}
}

// allDirs returns the directories that are places, or that an earlier start may have chosen.
func (c *Counter) allDirs() []string {
	dirs := slices.Clone(c.defaultDirs)
	for _, p := range c.places {
		if p.lasting {
			dirs = append(dirs, p.dir)
		}
	}
	return dirs
}

func (c *Counter) volume() string { return fmt.Sprintln(device(c.dataDir)) }

// writeVolume replaces all of the replica's notes.
func (c *Counter) writeVolume() {
	if c.dataDir == "" {
		return
	}
	for _, dir := range c.allDirs() {
		path := filepath.Join(dir, c.replica+volumeSuffix)
		if slices.ContainsFunc(c.places, func(p *place) bool { return p.dir == dir }) {
			_ = os.WriteFile(path, []byte(c.volume()), 0o600) // the counter reports a place that fails
		} else if checkOwn(dir) == nil {
			_ = os.Remove(path) // there is usually none
		}
	}
}

// FormerVolume implements proof.Counter.
func (c *Counter) FormerVolume() string { return c.formerVolume }
