package memory

import (
	"reflect"
	"unsafe"
)

// Prefetch starts to bring the beginning of *p into the processor's cache, and does not wait. p may be nil.
// A miss takes as long as hundreds of instructions, and ten or more can be under way at once.
func Prefetch[T any](p *T) { prefetch(unsafe.Pointer(p), 1) }

// PrefetchBytes is Prefetch for all of b.
func PrefetchBytes(b []byte) { PrefetchSlice(b) }

// PrefetchString is Prefetch for all of s.
func PrefetchString(s string) { PrefetchSlice(unsafe.Slice(unsafe.StringData(s), len(s))) }

// PrefetchWhole is Prefetch for all of *p.
func PrefetchWhole[T any](p *T) { prefetch(unsafe.Pointer(p), int(unsafe.Sizeof(*p))) }

// PrefetchToChange is PrefetchWhole for memory that will be written. It takes
// the lines from other processors at once, which would otherwise be a second wait.
func PrefetchToChange[T any](p *T) { prefetchToChange(unsafe.Pointer(p), int(unsafe.Sizeof(*p))) }

// PrefetchSlice is Prefetch for all the elements of s.
func PrefetchSlice[T any](s []T) {
	if len(s) > 0 {
		prefetch(unsafe.Pointer(unsafe.SliceData(s)), len(s)*int(unsafe.Sizeof(s[0])))
	}
}

// A Region is memory of any type, which can only be prefetched. It keeps that memory alive. The zero value is empty.
type Region struct {
	start unsafe.Pointer
	bytes int
}

// RegionAt returns the memory that a pointer or a slice leads to, up to mostBytes.
func RegionAt(v reflect.Value, mostBytes int) Region {
	switch {
	case v.Kind() == reflect.Pointer && !v.IsNil():
		return Region{v.UnsafePointer(), min(int(v.Type().Elem().Size()), mostBytes)}
	case v.Kind() == reflect.Slice && v.Cap() > 0:
		return Region{v.UnsafePointer(), min(v.Cap()*int(v.Type().Elem().Size()), mostBytes)}
	}
	return Region{}
}

// PrefetchToChange is the function of that name for a region.
func (r Region) PrefetchToChange() {
	if r.bytes > 0 {
		prefetchToChange(r.start, r.bytes)
	}
}
