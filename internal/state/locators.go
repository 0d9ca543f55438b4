package state

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/swapline/swapline/internal/memory"
)

const (
	// A list of locators gets leastLocatorBytes however short memory is, so that a large file takes few walks.
	leastLocatorBytes = 2 << 20
	mostLocatorBytes  = 64 << 20
)

// firstLocators keeps the earliest of the changes that a walk finds, as many as the budget
// has room for. The rest take another walk, so that no feed waits for another's memory.
type firstLocators struct {
	account *memory.Account
	all     []locator
	// Those in [from, end) are kept. A zero end is none.
	from, end locator
}

func (f *firstLocators) add(at locator) {
	if !f.wants(at) {
		return
	}
	if len(f.all) == cap(f.all) && !f.grow() {
		half := len(f.sorted()) / 2
		if f.all, f.end = f.all[:half], f.all[half]; !f.wants(at) {
			return
		}
	}
	f.all = append(f.all, at)
}

func (f *firstLocators) wants(at locator) bool {
	return !at.before(f.from) && (f.end == locator{} || at.before(f.end))
}

func bytesOfLocators(count int) int64 { return int64(count) * int64(unsafe.Sizeof(locator{})) }

func (f *firstLocators) grow() bool {
	room := max(2*cap(f.all), 64)
	switch bytes, more := bytesOfLocators(room), bytesOfLocators(room-cap(f.all)); {
	case bytes <= leastLocatorBytes:
		f.account.Add(more)
	case bytes > memory.Budget(mostLocatorBytes) || !f.account.Try(more):
		return false
	}
	f.all = append(make([]locator, 0, room), f.all...)
	return true
}

func (f *firstLocators) sorted() []locator {
	slices.SortFunc(f.all, func(a, b locator) int { return cmp.Or(cmp.Compare(a.revision, b.revision), cmp.Compare(a.sub, b.sub)) })
	return f.all
}

// advance readies the list for the next walk, and reports whether one is needed.
func (f *firstLocators) advance() bool {
	f.all, f.from, f.end = f.all[:0], f.end, locator{}
	return f.from != locator{}
}

func (f *firstLocators) release() { f.account.Add(-bytesOfLocators(cap(f.all))) }
