package memory

import "unsafe"

// Prefetch starts to bring the beginning of *p into the processor's cache, and does not wait. p may be nil.
// A miss takes as long as hundreds of instructions, and ten or more can be under way at once.
func Prefetch[T any](p *T) { prefetch(unsafe.Pointer(p), 1) }

// PrefetchBytes is Prefetch for all of b.
func PrefetchBytes(b []byte) {
	if len(b) > 0 {
		prefetch(unsafe.Pointer(unsafe.SliceData(b)), len(b))
	}
}

// PrefetchWhole is Prefetch for all of *p.
func PrefetchWhole[T any](p *T) { prefetch(unsafe.Pointer(p), int(unsafe.Sizeof(*p))) }
