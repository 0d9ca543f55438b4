package sim

// The only disk with a lost write may come back damaged or unreadable. It must stop the store all the same.

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// spoiledKeeper ends one in two of the seeds that have drawn no disaster. It is not drawn with the others, since
// that would change the schedules of the seeds that have found bugs.
var spoiledKeeper = Disaster{"revert-beside-spoiled-disk", operator.revertBesideSpoiledDisk}

// spoilings each make a stopped voter quarantine its disk, and leave its log as it is.
var spoilings = map[string]func(operator, *machine){
	"damaged-file": operator.garbleStorageFile,
	"missing-file": func(o operator, m *machine) {
		o.must(vfs.RemoveAll("operator", datadir.LiveIn(m.DataDir()).State()))
	},
	"damaged-identity": func(o operator, m *machine) { o.garble(identityOf(m)) },
	"missing-identity": func(o operator, m *machine) { o.must(vfs.Remove("operator", identityOf(m))) },
}

func (o operator) revertBesideSpoiledDisk() {
	o.revertWithMemoryBeside(func(keeper *machine) {
		spoilings[pick(o.random, slices.Sorted(maps.Keys(spoilings)))](o, keeper)
		keeper.disk.quarantineFails.Store(o.random.IntN(2) == 0)
		o.start(keeper)
		o.pause(5 * time.Second)
		keeper.disk.quarantineFails.Store(false)
	})
}

func identityOf(m *machine) string {
	return filepath.Join(string(datadir.LiveIn(m.DataDir())), "identity.json")
}

// garble overwrites all of a stopped machine's file.
func (o operator) garble(path string) {
	content, err := vfs.ReadFile(path)
	o.must(err)
	o.must(vfs.WriteFile("operator", path, []byte(strings.Repeat("?", len(content)))))
}

func (o operator) garbleStorageFile(m *machine) {
	path, err := backend.NewestFile(datadir.LiveIn(m.DataDir()).State())
	o.must(err)
	o.garble(path)
}
