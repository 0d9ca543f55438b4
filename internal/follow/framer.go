package follow

import (
	"sync"

	"github.com/swapline/swapline/internal/consensus"
	"github.com/swapline/swapline/internal/store"
)

// framer turns the log into frames. The downstreams that keep up all want the
// same one, so it is encoded and packed once.
type framer struct {
	store *store.Store

	mu     sync.Mutex
	latest excerpt
	packer consensus.Packer
}

// excerpt is a frame of the entries after one index, through another.
type excerpt struct {
	after, through uint64
	frame          []byte
}

// after returns the next frame for a downstream that has the entries through index.
func (f *framer) after(index uint64, unpacks bool) (excerpt, error) {
	if !unpacks || f.store.Log.OnDiskOnly(index+1) { // nobody else should wait for the disk
		return f.read(index)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.latest.after == index && f.latest.frame != nil {
		return f.latest, nil
	}
	e, err := f.read(index)
	if err != nil {
		return excerpt{}, err
	}
	if packed, ok := f.packer.Pack([]byte{framePacked}, e.frame[1:]); ok {
		e.frame = packed
	}
	if e.through >= f.latest.through {
		f.latest = e
	}
	return e, nil
}

func (f *framer) read(after uint64) (excerpt, error) {
	entries, err := f.store.Log.Entries(after+1, f.store.Applier.Applied()+1, maxFrameBytes)
	if err != nil {
		return excerpt{}, err
	}
	frame, err := entriesFrame(entries)
	return excerpt{after: after, through: after + uint64(len(entries)), frame: frame}, err
}
