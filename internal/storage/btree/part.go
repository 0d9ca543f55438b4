package btree

import "github.com/swapline/swapline/internal/storage/vfs"

// A Part is one reason for which bytes are written.
type Part int

// The parts. What the cleaner copies has been moved.
const (
	NewRecords Part = iota
	NewLeaves
	NewBranches // and buffers
	MovedRecords
	MovedPages
	Manifests
	Parts // how many there are
)

var partNames = [Parts]string{"records", "leaves", "branches", "moved_records", "moved_pages", "manifests"}

// String returns the part's name.
func (p Part) String() string { return partNames[p] }

// Written has the bytes of each part that have been written since the file was opened.
type Written [Parts]int64

func (w *Written) total() (bytes int64) {
	for _, part := range w {
		bytes += part
	}
	return bytes
}

// step names the disk step of writing the part.
func (p Part) step() vfs.Step {
	switch p {
	case MovedRecords, MovedPages:
		return stepClean
	case Manifests:
		return stepManifest
	default:
		return stepExtent
	}
}
