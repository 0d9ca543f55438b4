package backend

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"iter"
	"math/bits"
)

const (
	firstDataPage pageID = 2 // two meta pages come first

	boltMagic   = 0xED0CDAED
	boltVersion = 2
	metaPage    = 0x04
	metaSize    = 64

	// longFreelist as a count says that the real count is the first element.
	longFreelist = 0xFFFF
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
		m.PageSize == pageSize && m.Pages <= maxMapSize/pageSize
}

// encode fills page id of an image with m.
func (m meta) encode(page []byte, id pageID) {
	clear(page)
	order.PutUint64(page, uint64(id))
	order.PutUint16(page[8:], metaPage)
	_, _ = binary.Encode(page[pageHeaderSize:], order, m) // a page has room
}

// readAt fills p. A file too short for that is damaged.
func readAt(file io.ReaderAt, p []byte, offset int64) error {
	_, err := file.ReadAt(p, offset)
	if errors.Is(err, io.EOF) {
		return damaged("the file is cut short").error
	}
	return err
}

// readMeta returns the newest intact meta page, as bbolt would choose it.
func readMeta(file io.ReaderAt) (meta, error) {
	var newest meta
	for id := range int64(firstDataPage) {
		var raw [metaSize]byte
		if err := readAt(file, raw[:], id*pageSize+pageHeaderSize); err != nil {
			return meta{}, err
		}
		var m meta
		if _, err := binary.Decode(raw[:], order, &m); err != nil {
			return meta{}, fmt.Errorf("decode meta page: %w", err)
		}
		if m.valid() && (!newest.valid() || m.Commit > newest.Commit) {
			newest = m
		}
	}
	if !newest.valid() {
		return meta{}, damaged("no meta page is intact, or this is not a Swapline state file").error
	}
	return newest, readAt(file, make([]byte, 1), newest.size()-1)
}

// A pageSet has one bit for each page of a file.
type pageSet []uint64

func newPageSet(pages pageID) pageSet { return make(pageSet, (pages+63)/64) }

func (s pageSet) has(id pageID) bool { return s[id/64]&(1<<(id%64)) != 0 }
func (s pageSet) add(id pageID)      { s[id/64] |= 1 << (id % 64) }

func (s pageSet) len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// readFreelist returns the pages that a commit does not use. bbolt believes
// whatever this list says, so it is checked before bbolt opens a file.
func readFreelist(file io.ReaderAt, m meta) (pageSet, error) {
	broken := damaged("the list of free pages is broken").error
	if m.Freelist < firstDataPage || m.Freelist >= m.Pages {
		return nil, broken
	}
	start := int64(m.Freelist) * pageSize
	head := make(node, pageHeaderSize+8)
	if err := readAt(file, head, start); err != nil {
		return nil, err
	}
	count, skip := uint64(head.count()), uint64(pageHeaderSize)
	if count == longFreelist {
		count, skip = order.Uint64(head[pageHeaderSize:]), skip+8
	}
	length := 1 + pageID(order.Uint32(head[12:]))
	if pageID(order.Uint64(head)) != m.Freelist || head.kind() != freelistPage ||
		m.Freelist+length > m.Pages || count > uint64(m.Pages) || skip+8*count > uint64(length)*pageSize {
		return nil, broken
	}
	ids := make([]byte, 8*count)
	if err := readAt(file, ids, start+int64(skip)); err != nil {
		return nil, err
	}
	free := newPageSet(m.Pages)
	for ; len(ids) > 0; ids = ids[8:] {
		id := pageID(order.Uint64(ids))
		if id < firstDataPage || id >= m.Pages || free.has(id) {
			return nil, broken
		}
		free.add(id)
	}
	return free, nil
}

// An extent is a range of bytes in a file.
type extent struct{ Offset, Size int64 }

// gaps yields the runs of data pages below end that are not in s, each of at
// most limit pages.
func (s pageSet) gaps(end, limit pageID) iter.Seq[extent] {
	return func(yield func(extent) bool) {
		for id := firstDataPage; id < end; {
			first := id
			for id < end && id-first < limit && !s.has(id) {
				id++
			}
			if id == first {
				id++
			} else if !yield(extent{int64(first) * pageSize, int64(id-first) * pageSize}) {
				return
			}
		}
	}
}
