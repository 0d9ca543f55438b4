package torture

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// Disk is a picture of a stopped replica's data directory.
type Disk struct {
	dir     string
	links   string            // a hard link to each file keeps its identity alive
	content map[string][]byte // by path within dir
}

// SaveDisk takes a picture of a directory. It keeps hard links beside that
// directory until the picture is put back.
func SaveDisk(dir string) (*Disk, error) {
	d := &Disk{dir: dir, links: dir + ".saved", content: map[string][]byte{}}
	files, err := listFiles(dir)
	for _, name := range files {
		if err == nil {
			d.content[name], err = os.ReadFile(filepath.Join(dir, name))
		}
		if err == nil {
			link := filepath.Join(d.links, name)
			err = errors.Join(os.MkdirAll(filepath.Dir(link), 0o700), os.Link(filepath.Join(dir, name), link))
		}
	}
	return d, err
}

// RestoreCopy puts the picture back as new files, as restoring a file backup does.
func (d *Disk) RestoreCopy() error {
	err := errors.Join(os.RemoveAll(d.dir), d.fill())
	return errors.Join(err, os.RemoveAll(d.links)) // last, so that no inode is reused
}

// RollBack puts the picture back into the very same inodes, as reverting a volume does.
func (d *Disk) RollBack() error {
	return errors.Join(os.RemoveAll(d.dir), os.Rename(d.links, d.dir), d.fill())
}

func (d *Disk) fill() error {
	for name, content := range d.content {
		path := filepath.Join(d.dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)); err != nil {
			return err
		}
	}
	return nil
}

func listFiles(dir string) ([]string, error) {
	var files []string
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files = append(files, name)
		}
		return err
	})
	return files, err
}

const pageSize = 4096

// Damage spoils one random file under a directory, in place, and says how. It
// flips bits or zeroes pages, and aims only at pages that hold something.
func Damage(dir string, random *rand.Rand) (string, error) {
	files, err := listFiles(dir)
	if err != nil {
		return "", err
	}
	random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	for _, name := range files {
		path := filepath.Join(dir, name)
		content, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		if how := spoil(content, random); how != "" {
			return fmt.Sprintf("%s of %s", how, name), os.WriteFile(path, content, 0o600)
		}
	}
	return "", fmt.Errorf("nothing to damage in %s", dir)
}

func spoil(content []byte, random *rand.Rand) string {
	var pages [][]byte
	for page := range slices.Chunk(content, pageSize) {
		if slices.Max(page) > 0 {
			pages = append(pages, page)
		}
	}
	if len(pages) == 0 {
		return ""
	}
	// A page's structure is at its start, so half of the flips go there.
	count, zero := 1+random.IntN(1+len(pages)/8), random.IntN(3) == 0
	for range count {
		if page := pick(random, pages); zero {
			clear(page)
		} else {
			page[random.IntN(min(len(page), pick(random, []int{64, pageSize})))] ^= 1 << random.IntN(8)
		}
	}
	if zero {
		return fmt.Sprintf("zeroed %d pages", count)
	}
	return fmt.Sprintf("flipped %d bits", count)
}

// readFiles returns the contents of the files under a directory that is in use,
// by path. It leaves out those that go meanwhile.
func readFiles(dir string) map[string][]byte {
	contents := map[string][]byte{}
	files, _ := listFiles(dir)
	for _, name := range files {
		if content, err := os.ReadFile(filepath.Join(dir, name)); err == nil {
			contents[filepath.Join(dir, name)] = content
		}
	}
	return contents
}

// A block is a part of a file that has been overwritten.
type block struct {
	path    string
	offset  int
	earlier []byte
	// alike is how many of its first bytes are as they were.
	alike int
}

// blockSize is that of one write to a storage file.
const blockSize = 16 << 10

// overwrittenBlocks compares the files with their earlier contents.
func overwrittenBlocks(earlier map[string][]byte) (blocks []block) {
	for _, path := range slices.Sorted(maps.Keys(earlier)) {
		now, _ := os.ReadFile(path) // one that has gone has no blocks
		for at := 0; at+blockSize <= min(len(now), len(earlier[path])); at += blockSize {
			if b := (block{path: path, offset: at, earlier: earlier[path][at:][:blockSize]}); !bytes.Equal(b.earlier, now[at:][:blockSize]) {
				for b.earlier[b.alike] == now[at+b.alike] {
					b.alike++
				}
				blocks = append(blocks, b)
			}
		}
	}
	return blocks
}

// loseWrites puts back up to four overwritten blocks, and says which. It chooses
// among those that start most as they did, which are the hardest to tell from new.
func loseWrites(earlier map[string][]byte, random *rand.Rand) (detail string, err error) {
	blocks := overwrittenBlocks(earlier)
	slices.SortStableFunc(blocks, func(a, b block) int { return b.alike - a.alike })
	blocks = blocks[:(len(blocks)+1)/2]
	for range min(len(blocks), 1+random.IntN(4)) {
		b := pick(random, blocks)
		file, err := os.OpenFile(b.path, os.O_WRONLY, 0)
		if err != nil {
			return "", err
		}
		_, err = file.WriteAt(b.earlier, int64(b.offset))
		if err := errors.Join(err, file.Close()); err != nil {
			return "", err
		}
		detail += fmt.Sprintf("%s at %d. ", filepath.Base(b.path), b.offset)
	}
	return detail, nil
}
