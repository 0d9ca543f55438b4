package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const formatVersion = 1

// Header describes a recording. It is the first line of the file, which is
// gzipped JSON with one Record on each later line.
type Header struct {
	Version int
	Began   time.Time
	Seed    uint64
	// AllFaults says that every stop or pause of a replica is in the history.
	AllFaults bool
	// OthersCompact says that compactions may be missing from the history.
	OthersCompact bool
	// StaleReplicas says that a replica may decide by an older state than it has shown,
	// and that the header of a watch's events may run ahead of them.
	StaleReplicas bool `json:",omitempty"`
	// Floor is where the store had been compacted before the history began.
	Floor int64 `json:",omitempty"`
}

// History is a whole recording, in the order in which it was written.
type History struct {
	Header
	Records []*Record
}

// Writer appends records to a file. It is safe for concurrent use.
type Writer struct {
	began time.Time
	queue chan *Record
	done  sync.WaitGroup
	err   error
}

// queueLength lets clients carry on through a few seconds of slow disk.
const queueLength = 1 << 15

// Create starts a recording, and its clock.
func Create(path string, header Header) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{began: time.Now(), queue: make(chan *Record, queueLength)}
	header.Version, header.Began = formatVersion, w.began
	w.done.Go(func() {
		zipped, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // the level is valid
		lines := json.NewEncoder(zipped)
		err := lines.Encode(header)
		for record := range w.queue {
			if err == nil {
				err = lines.Encode(record)
			}
		}
		w.err = errors.Join(err, zipped.Close(), file.Close())
	})
	return w, nil
}

// Now reads the recording's clock.
func (w *Writer) Now() time.Duration { return time.Since(w.began) }

// Add appends a record, which must not change afterwards.
func (w *Writer) Add(r *Record) { w.queue <- r }

// Note appends a record of something that happens now.
func (w *Writer) Note(r *Record) {
	r.Call = w.Now()
	r.Return = r.Call
	w.Add(r)
}

// Close finishes the file and reports the first failure to write it.
func (w *Writer) Close() error {
	close(w.queue)
	w.done.Wait()
	return w.err
}

// Load reads a finished recording.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	h, err := decode(file)
	if err != nil {
		return nil, fmt.Errorf("read history %s: %w", path, err)
	}
	return h, nil
}

func decode(r io.Reader) (*History, error) {
	zipped, err := gzip.NewReader(r)
	if err != nil {
		return nil, err
	}
	lines := json.NewDecoder(zipped)
	var h History
	if err := lines.Decode(&h.Header); err != nil {
		return nil, err
	}
	if h.Version != formatVersion {
		return nil, fmt.Errorf("format version %d, and this build reads %d", h.Version, formatVersion)
	}
	for {
		record := new(Record)
		if err := lines.Decode(record); errors.Is(err, io.EOF) {
			return &h, nil
		} else if err != nil {
			return nil, err
		}
		h.Records = append(h.Records, record)
	}
}
