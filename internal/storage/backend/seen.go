package backend

import "sync/atomic"

// cachePage is the unit in which the kernel keeps a file in memory, or a part of that unit.
const cachePage = 4 << 10

// seenPages has a bit for each page that a file had when it was opened. It is set once
// the page has been read or written, so that the kernel probably holds it. It is only a hint.
type seenPages []atomic.Uint64

func newSeenPages(fileSize int64) seenPages { return make(seenPages, fileSize/cachePage/64+1) }

func (s seenPages) add(offset int64, size int) {
	for page, end := s.span(offset, size); page < end; page++ {
		s[page/64].Or(1 << (page % 64))
	}
}

// has counts the pages past the first end of the file as seen, since they have been written.
func (s seenPages) has(offset int64, size int) bool {
	for page, end := s.span(offset, size); page < end; page++ {
		if s[page/64].Load()&(1<<(page%64)) == 0 {
			return false
		}
	}
	return true
}

func (s seenPages) span(offset int64, size int) (first, end uint64) {
	return uint64(offset) / cachePage, min((uint64(offset)+uint64(size)+cachePage-1)/cachePage, uint64(len(s))*64)
}
