package backend

import (
	"slices"

	"github.com/swapline/swapline/internal/storage/btree"
)

// A recordList is an overlay's part of Records. Those come in order and never change, so each edition is
// a longer slice of the same array, and what an abandoned one has added is simply overwritten.
type recordList []btree.Record

// add makes room for so many records if it is the first.
func (l recordList) add(c change, expected int) recordList {
	id := recordID(c.key)
	if len(c.key) != RecordKeySize || c.value == nil || len(l) > 0 && l[len(l)-1].ID.Compare(id) >= 0 {
		panic("backend: a record is malformed, out of order, or deleted by another than the sweep")
	}
	if len(l) == cap(l) {
		l = slices.Grow(l, max(len(l), expected))
	}
	return append(l, btree.Record{ID: id, Data: c.value})
}

// from returns the records from an ID on.
func (l recordList) from(id btree.ID) recordList {
	if len(l) == 0 || id.Compare(l[0].ID) <= 0 {
		return l
	}
	if guess := id.Major - l[0].ID.Major; guess < uint64(len(l)) && l[guess].ID == id { // most revisions have one record
		return l[guess:]
	}
	i, _ := slices.BinarySearchFunc(l, id, func(r btree.Record, id btree.ID) int { return r.ID.Compare(id) })
	return l[i:]
}

// reaches reports whether there is a record at or after an ID.
func (l recordList) reaches(id btree.ID) bool { return len(l) > 0 && l[len(l)-1].ID.Compare(id) >= 0 }

// get returns a record, or nil.
func (l recordList) get(id btree.ID) []byte {
	if rest := l.from(id); len(rest) > 0 && rest[0].ID == id {
		return rest[0].Data
	}
	return nil
}
