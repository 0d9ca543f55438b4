package follow

import (
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/store"
)

// maxRelayed is the largest frame that is kept to be passed on. With maxApplying
// of them, an idle replica is left holding 2 MB at most.
const maxRelayed = 128 << 10

// framer turns the log into frames. The downstreams that keep up all want the
// same one, so it is encoded and compressed once, or passed on as it arrived.
type framer struct {
	store *store.Store

	mu sync.Mutex
	// plain is the newest frame that was made here, and compressed the newest for those that decompress.
	plain, compressed excerpt
	// arrived holds the last frames from a read replica's own upstream, oldest first.
	arrived    []excerpt
	compressor peer.Compressor
}

// excerpt is a frame of the entries after one index, through another.
type excerpt struct {
	after, through uint64
	frame          []byte
}

// relay keeps a frame from the upstream.
func (f *framer) relay(e excerpt) {
	if len(e.frame) > maxRelayed {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.arrived) == maxApplying {
		f.arrived = slices.Delete(f.arrived, 0, 1)
	}
	f.arrived = append(f.arrived, e)
}

// after returns the next frames for a downstream that has the entries through
// index, and the last index in them.
func (f *framer) after(index uint64, decompresses bool) (frames [][]byte, through uint64, err error) {
	if f.store.Log.OnDiskOnly(index + 1) { // nobody else should wait for the disk
		e, err := f.read(index)
		return [][]byte{e.frame}, e.through, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, e := range f.arrived {
		if e.after == index && e.through <= f.store.Applier.Applied() && (decompresses || e.frame[0] != frameCompressed) {
			frames, index = append(frames, e.frame), e.through
		}
	}
	if len(frames) > 0 {
		return frames, index, nil
	}
	e, err := f.makeLocked(index, decompresses)
	return [][]byte{e.frame}, e.through, err
}

func (f *framer) makeLocked(index uint64, decompresses bool) (excerpt, error) {
	latest := &f.plain
	if decompresses {
		latest = &f.compressed
	}
	if latest.after == index && latest.frame != nil {
		return *latest, nil
	}
	e, err := f.read(index)
	if err != nil {
		return excerpt{}, err
	}
	if decompresses {
		if compressed, ok := f.compressor.Compress([]byte{frameCompressed, 0}, e.frame[1:]); ok {
			e.frame = compressed
		}
	}
	if e.through >= latest.through {
		*latest = e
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
