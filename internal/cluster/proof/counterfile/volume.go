package counterfile

// A volume that is not mounted leaves an empty directory, which looks like a first start. A note beside the counter tells them apart.

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
)

const volumeSuffix = ".volume"

// NoteVolume notes which volume has a replica's data directory. While the directory is unused, an earlier
// note of another volume stays, and FormerVolume returns it. It must be called before the replica starts.
func (c *Counter) NoteVolume(name, dataDir string, unused bool) {
	dataDir, err := filepath.Abs(dataDir)
	if err != nil {
		return
	}
	file, volume := fmt.Sprintf("%x%s", sha256.Sum256([]byte(name+"="+dataDir)), volumeSuffix), fmt.Sprintln(device(dataDir))
	for _, p := range c.places {
		path := filepath.Join(p.dir, file)
		if noted, _ := os.ReadFile(path); unused && len(noted) > 0 && string(noted) != volume {
			c.formerVolume = path
		} else {
			_ = os.WriteFile(path, []byte(volume), 0o600) // the counter reports a place that fails
		}
	}
}

// FormerVolume implements proof.Counter.
func (c *Counter) FormerVolume() string { return c.formerVolume }
