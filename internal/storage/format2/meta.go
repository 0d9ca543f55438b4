package format2

import (
	"encoding/binary"
	"errors"
	"hash/fnv"
	"io"
)

const (
	firstDataPage pageID = 2 // two meta pages come first

	boltMagic   = 0xED0CDAED
	boltVersion = 2
	metaSize    = 64
	maxPages    = 4 << 40 / pageSize
)

// meta is bbolt's record of one commit. Commits alternate between two copies.
type meta struct {
	Magic, Version, PageSize, Flags uint32
	Root                            pageID
	Sequence                        uint64
	Freelist                        pageID
	Pages                           pageID // the file ends before this page
	Commit                          uint64
	Checksum                        uint64
}

func (m meta) size() int64 { return int64(m.Pages) * int64(m.PageSize) }

func (m meta) sum() uint64 {
	raw, _ := binary.Append(nil, order, m) // fails only for types of no fixed size
	hash := fnv.New64a()
	hash.Write(raw[:metaSize-8])
	return hash.Sum64()
}

func (m meta) valid() bool {
	return m.Magic == boltMagic && m.Version == boltVersion && m.Checksum == m.sum() &&
		m.PageSize == pageSize && m.Pages <= maxPages
}

// readAt fills p. A file too short for that is damaged.
func readAt(file io.ReaderAt, p []byte, offset int64) error {
	_, err := file.ReadAt(p, offset)
	if errors.Is(err, io.EOF) {
		return damaged("the file is truncated").error
	}
	return err
}

// readMeta returns the newest intact meta page, as bbolt would choose it.
func readMeta(file io.ReaderAt) (newest meta, err error) {
	for id := range int64(firstDataPage) {
		var raw [metaSize]byte
		if err := readAt(file, raw[:], id*pageSize+pageHeaderSize); err != nil {
			return meta{}, err
		}
		var m meta
		_, _ = binary.Decode(raw[:], order, &m) // raw is long enough
		if m.valid() && (!newest.valid() || m.Commit > newest.Commit) {
			newest = m
		}
	}
	if !newest.valid() || newest.Pages <= firstDataPage {
		return meta{}, damaged("no root is intact, or this is not a Swapline storage file").error
	}
	return newest, readAt(file, make([]byte, 1), newest.size()-1)
}
