package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
)

const (
	// headName sorts first, so that a copy which goes by name and is cut short has it.
	headName = "0-newest"
	// mostHeadBytes is far more than its longest path needs.
	mostHeadBytes = 1 << 20

	stepHead vfs.Step = "archive.head"
)

// A head says how far an archive went, so that a copy without its newest files can be told from a whole one.
type head struct {
	newest file
	// complete is a time by which every acknowledged write is in that file or an earlier one.
	complete time.Time
}

type storedHead struct {
	File     string    `json:"file"`
	Complete time.Time `json:"complete"`
	// Original tells that file from a copy of it. The fourth release wrote none.
	Original vfs.Identity `json:"original,omitzero"`
	// A copy by hard links shares that, and differs in both of these.
	Path      string       `json:"path,omitzero"`
	Directory vfs.Identity `json:"directory,omitzero"`
}

func (h head) write(dir string) error {
	text, err := json.Marshal(storedHead{h.newest.name(), h.complete, identityOf(dir, h.newest.name()), absolute(dir), identityOf(dir, ".")})
	if err != nil {
		return err
	}
	return vfs.WriteFile(stepHead, filepath.Join(dir, headName), append(text, '\n'))
}

func readHead(ctx context.Context, from Source) (head, error) {
	text, err := from.Read(ctx, headName, mostHeadBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return head{}, fmt.Errorf("it lacks the file %s, which says where it ends", headName)
	} else if err != nil {
		return head{}, err
	}
	return decodeHead(text)
}

func decodeHead(text []byte) (head, error) {
	var stored storedHead
	err := json.Unmarshal(text, &stored)
	if newest, ok := parseName(stored.File); ok && err == nil {
		return head{newest, stored.Complete}, nil
	}
	return head{}, fmt.Errorf("the file %s, which says where it ends, is damaged", headName)
}

// identityOf returns zero for a file that cannot be opened.
func identityOf(dir, name string) (id vfs.Identity) {
	if f, err := vfs.OpenReadOnly(filepath.Join(dir, filepath.Base(name))); err == nil {
		defer f.Close()
		id, _ = f.Identity()
	}
	return id
}

// isCopy reports whether the head was written in another directory, where the archive may have gone on.
func isCopy(dir string) bool {
	var stored storedHead
	text, err := vfs.ReadFile(filepath.Join(dir, headName))
	return err != nil || json.Unmarshal(text, &stored) != nil ||
		stored.Original != (vfs.Identity{}) && !stored.Original.SameFile(identityOf(dir, stored.File)) ||
		stored.Directory != (vfs.Identity{}) && stored.Path != absolute(dir) && !stored.Directory.SameFile(identityOf(dir, "."))
}

// absolute is empty if the working directory is gone.
func absolute(dir string) string {
	path, _ := filepath.Abs(dir)
	return path
}

func (h head) current() bool { return time.Since(h.complete).Abs() <= currentFor }

// supersedes reports whether the archiver went on elsewhere after a chain. One whose disk was reverted counts its eras
// again, and its indexes too if the voters' were.
func (h head) supersedes(c chain) bool {
	elsewhere := !h.newest.sameEra(c[0]) || h.newest.end.Index < c.end().Index && !slices.Contains(c, h.newest)
	return elsewhere && h.newest.owner == c[0].owner && h.newest.end.Time.After(c.end().Time)
}
