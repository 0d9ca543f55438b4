package raftlog

import (
	"bytes"
	"slices"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// A segment's file is used again without being erased, and recovery must still
// see the space after the last batch as blank. So each sector after the header
// opens with a stamp, which names the segment that wrote it:
//
//	0  uint32  the segment's number
//	4  uint32  a check of that number and of the sector's place
//
// A sector with another segment's stamp reads as zeros, as one that was never
// written does. Any other sector without the right stamp reads with its first
// byte flipped, so a bad stamp is damage like any other, and not a torn write.
//
// Only this file knows of stamps. Elsewhere, offsets in a segment leave them out.
const (
	stampSize = 8
	// pageSize is the page cache's unit. It reads a page from the disk before it
	// takes a write to a part of it, so writes are padded to the end of one.
	pageSize = 4096
)

func stamp(number uint32, sector int64) uint64 {
	const odd = 0x9E3779B1 // so no two numbers have one check
	return uint64(number) | uint64(^(number*odd)^uint32(sector))<<32
}

// locate returns the sector that holds an offset, and how many bytes of frames precede it there.
func (s *segment) locate(at int64) (sector, within int64) {
	room := sectorSize - s.stampSize
	return 1 + (at-firstFrame)/room, (at - firstFrame) % room
}

// fileOffset returns where in the file the bytes before an offset end.
func (s *segment) fileOffset(at int64) int64 {
	sector, within := s.locate(at)
	if within > 0 {
		within += s.stampSize
	}
	return sector*sectorSize + within
}

// setSize takes the length of the segment's file.
func (s *segment) setSize(fileSize int64) {
	s.size = fileSize - (fileSize/sectorSize-1)*s.stampSize - min(fileSize%sectorSize, s.stampSize)
}

// read returns n bytes at an offset, which must be there. It uses buf's memory.
func (s *segment) read(buf []byte, at, n int64) ([]byte, error) {
	sector, within := s.locate(at)
	size := int(s.fileOffset(at+n) - sector*sectorSize)
	raw := slices.Grow(buf[:0], size)[:size]
	if err := s.readFile(raw, sector*sectorSize); err != nil {
		return nil, err
	}
	data := raw[:0]
	for stored := range slices.Chunk(raw, sectorSize) {
		s.interpret(stored, sector)
		data = append(data, stored[s.stampSize+within:]...)
		sector, within = sector+1, 0
	}
	return data, nil
}

// interpret changes the contents of a sector that this segment did not write.
func (s *segment) interpret(stored []byte, sector int64) {
	if s.stampSize == 0 {
		return
	}
	switch found := le.Uint64(stored); {
	case found == stamp(uint32(s.number), sector):
	case found == stamp(uint32(found), sector):
		clear(stored)
	case !isZero(stored):
		stored[stampSize] ^= 0xff
	}
}

// write puts data at an offset, after which the segment must be blank. It returns
// the memory that it used, which is buf's if that has room.
func (s *segment) write(step vfs.Step, buf, data []byte, at int64) ([]byte, error) {
	if s.stampSize == 0 {
		return buf, s.file.WriteAt(step, data, at)
	}
	start, end := s.fileOffset(at), wholePages(s.fileOffset(at+int64(len(data))))
	buf = slices.Grow(buf[:0], int(end-start))
	for sector, within := s.locate(at); len(data) > 0; sector, within = sector+1, 0 {
		if within == 0 {
			buf = le.AppendUint64(buf, stamp(uint32(s.number), sector))
		}
		n := min(len(data), int(sectorSize-stampSize-within))
		buf, data = append(buf, data[:n]...), data[n:]
	}
	buf = append(buf, zeros[:int(end-start)-len(buf)]...)
	return buf, s.file.WriteAt(step, buf, start)
}

func wholePages(size int64) int64 { return (size + pageSize - 1) &^ (pageSize - 1) }

// hasBlankSector reports whether data, which lies at an offset, is zero in all
// that it has of some sector.
func (s *segment) hasBlankSector(data []byte, at int64) bool {
	for _, within := s.locate(at); len(data) > 0; within = 0 {
		n := min(int(sectorSize-s.stampSize-within), len(data))
		if isZero(data[:n]) {
			return true
		}
		data = data[n:]
	}
	return false
}

func isZero(p []byte) bool { return bytes.Equal(p, zeros[:len(p)]) }
