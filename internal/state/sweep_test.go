package state

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/storage/backend"
)

// These are the steps by which docs/operate/security.md erases a value. The secrets lie
// thinly among live data, where the cleaner would not go by itself.
func TestCompactedValuesLeaveBackupsAndThenTheFile(t *testing.T) {
	t.Run("at once", func(t *testing.T) { eraseSecrets(t, func(*node) {}) })
	t.Run("after a restart", func(t *testing.T) { eraseSecrets(t, (*node).restart) })
}

func eraseSecrets(t *testing.T, beforeDefragmenting func(*node)) {
	const count, spacing = 4000, 160
	n, padding := newNode(t), strings.Repeat(".", 1000)
	for i := range count {
		if i%spacing == 0 {
			n.do(put("secret name "+numbered(i), "secret value"))
		}
		n.do(put(numbered(i), padding))
	}
	n.flush()
	n.do(del("secret", "secreu"), put("purge", ""))
	n.do(compact(n.mark().Revision))
	n.awaitSweep()

	image, err := n.Checkpoint(t.Context())
	n.check(err)
	var backup bytes.Buffer
	_, err = image.WriteTo(&backup)
	image.Release()
	n.check(err)
	same(t, "secret values in a backup", bytes.Count(backup.Bytes(), []byte("secret value")), 0)

	secretsInFile := func() int {
		path, err := backend.NewestFile(n.dir)
		n.check(err)
		file, err := os.ReadFile(path)
		n.check(err)
		return bytes.Count(file, []byte("secret"))
	}
	same(t, "the file still has some", secretsInFile() > 0, true)
	beforeDefragmenting(n)
	n.defragment()
	same(t, "secrets in the file after a defragmentation", secretsInFile(), 0)
}
