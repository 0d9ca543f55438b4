package difference

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// anchorBytes in common show where two values agree again.
	anchorBytes = 12
	// A run under leastRun bytes takes about as much to name as to repeat.
	leastRun = 6
	// leastLasting is the shortest that is worth finding again in later values.
	leastLasting = 2 * anchorBytes
	word         = 8
)

// Common appends to room the runs that value has in common with an earlier one.
func Common(room Runs, earlier, value []byte) Runs {
	last := lastRun(earlier, value)
	earlier, value = earlier[:last.From], value[:last.To]
	for at, found := (Run{}), true; found; {
		at.Length = commonStart(earlier[at.From:], value[at.To:])
		room = room.with(at, leastRun)
		from, to := at.From+at.Length, at.To+at.Length
		at, found = nextAgreement(earlier[from:], value[to:])
		at.From += from
		at.To += to
	}
	return room.with(last, leastRun)
}

// Within is Common for runs that take in every byte of part. It reports whether it has found such.
func Within(room Runs, part, value []byte) (Runs, bool) {
	last := lastRun(part, value)
	part, value = part[:last.From], value[:last.To]
	for at := (Run{}); ; {
		at.Length = commonStart(part[at.From:], value[at.To:])
		room = room.with(at, 1)
		at.From += at.Length
		at.To += at.Length
		if at.From == len(part) {
			return room.with(last, 1), true
		}
		gap := bytes.Index(value[at.To:], part[at.From:min(at.From+anchorBytes, len(part))])
		if gap < 0 {
			return nil, false
		}
		at.To += gap
	}
}

func (runs Runs) with(r Run, least int) Runs {
	if r.Length < least {
		return runs
	}
	return append(runs, r)
}

// nextAgreement returns the start of a near run. It looks twice as far each time, so its work goes by what it passes.
func nextAgreement(earlier, value []byte) (_ Run, found bool) {
	if min(len(earlier), len(value)) < anchorBytes {
		return Run{}, false
	}
	for reach := word; ; reach *= 2 {
		near := value[:min(2*reach+anchorBytes, len(value))]
		for _, from := range [...]int{0, reach / 2, reach} {
			from = min(from, len(earlier)-anchorBytes)
			if to := bytes.Index(near, earlier[from:][:anchorBytes]); to >= 0 {
				start := lastRun(earlier[:from], value[:to])
				return Run{From: start.From, To: start.To}, true
			}
		}
		if reach >= len(earlier) && len(near) == len(value) {
			return Run{}, false
		}
	}
}

// commonStart returns how many bytes a and b begin with alike.
func commonStart(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for ; n+word <= most; n += word {
		if unlike := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); unlike != 0 {
			return n + bits.TrailingZeros64(unlike)/8
		}
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

// lastRun returns the run that both values end with, which may be empty.
func lastRun(earlier, value []byte) Run {
	from, to := len(earlier), len(value)
	for min(from, to) >= word &&
		binary.LittleEndian.Uint64(earlier[from-word:]) == binary.LittleEndian.Uint64(value[to-word:]) {
		from -= word
		to -= word
	}
	for min(from, to) > 0 && earlier[from-1] == value[to-1] {
		from--
		to--
	}
	return Run{From: from, To: to, Length: len(value) - to}
}

// Lasting cuts runs down to the bytes that later versions of value will probably have too. Those next to a change
// are often the slower digits of a time or a count, or have stayed by chance.
func (runs Runs) Lasting(value []byte) Runs {
	const margin = 8
	for i := range runs {
		r := &runs[i]
		if r.To+r.Length < len(value) {
			r.Length -= margin
		}
		if r.To > 0 {
			*r = Run{From: r.From + margin, To: r.To + margin, Length: r.Length - margin}
		}
	}
	return slices.DeleteFunc(runs, func(r Run) bool { return r.Length < leastLasting })
}

// LeastBytes is the shortest value that is worth a difference.
const LeastBytes = 200

// Promising reports whether a value may have much in common with another. One that is encrypted or compressed has
// not. In such a value every other byte has its high bit set, and in text or protobuf few have.
func Promising(value []byte) bool {
	if len(value) < LeastBytes || len(value) > MostBytes {
		return false
	}
	// Of 64 random bytes, fewer than mostHigh have the bit once in 2,500 times.
	const samples, mostHigh, highBits = 8, 19, 0x8080808080808080
	high := 0
	for i := range samples {
		sample := binary.LittleEndian.Uint64(value[(len(value)-word)*(i+1)/samples:])
		high += bits.OnesCount64(sample & highBits)
	}
	return high < mostHigh
}
