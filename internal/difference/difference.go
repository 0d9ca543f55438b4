// Package difference describes a value by what it has in common with an earlier one.
//
// Most rewrites change a few bytes of a value, such as a time, and move the rest along at most. So a difference only
// ever goes forward in both values, and needs no table of the earlier one. Comparing takes time linear in their length.
//
// A difference is the value's length and then any number of steps, all in varints. A step has some new bytes after
// their length, then how many bytes of the earlier value to skip, and how many to copy. The last may end after its
// new bytes. Differences are kept in logs and files, so [Expand] must never change. The search may, at the price
// that replicas of two builds store other bytes for the same write, and have more to send in a swap.
package difference

import (
	"encoding/binary"
	"errors"
	"slices"
)

// A Run is some bytes that two values have in common.
type Run struct {
	// From is where they are in the earlier value, and To in the later.
	From, To, Length int
}

// Runs are in order, and overlap in neither value.
type Runs []Run

// Bytes returns their whole length.
func (runs Runs) Bytes() (sum int) {
	for _, r := range runs {
		sum += r.Length
	}
	return sum
}

// Append adds the difference that makes value of an earlier one, with which it has the runs in common.
func (runs Runs) Append(b, value []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(value)))
	from, to := 0, 0
	for _, r := range runs {
		b = appendNew(b, value[to:r.To])
		b = binary.AppendUvarint(b, uint64(r.From-from))
		b = binary.AppendUvarint(b, uint64(r.Length))
		from, to = r.From+r.Length, r.To+r.Length
	}
	if to < len(value) {
		b = appendNew(b, value[to:])
	}
	return b
}

func appendNew(b, fresh []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(fresh))), fresh...)
}

// Gather returns the runs' bytes with nothing between them, and changes the runs to be those that value has in
// common with that.
func (runs Runs) Gather(value []byte) []byte {
	gathered := make([]byte, 0, runs.Bytes())
	for i, r := range runs {
		runs[i].From = len(gathered)
		gathered = append(gathered, value[r.To:][:r.Length]...)
	}
	return gathered
}

// MostBytes is the longest value that a difference may describe.
const MostBytes = 64 << 10

// ErrMisfit means that a difference is malformed, or is from another value.
var ErrMisfit = errors.New("the difference does not fit")

// A reader takes numbers from a difference. Any that is malformed or too large reads as more than MostBytes.
type reader []byte

func (r *reader) number() int {
	n, size := binary.Uvarint(*r)
	if size <= 0 || n > MostBytes {
		return MostBytes + 1
	}
	*r = (*r)[size:]
	return int(n)
}

// Length returns that of the value which a difference describes. It is over MostBytes for some malformed ones.
func Length(difference []byte) int {
	r := reader(difference)
	return r.number()
}

// Expand appends to b the value that a difference makes of an earlier one.
func Expand(b, earlier, difference []byte) ([]byte, error) {
	r := reader(difference)
	left := r.number()
	if left > MostBytes {
		return nil, ErrMisfit
	}
	b = slices.Grow(b, left)
	for len(r) > 0 {
		fresh := r.number()
		if fresh > min(left, len(r)) {
			return nil, ErrMisfit
		}
		b = append(b, r[:fresh]...)
		r, left = r[fresh:], left-fresh
		if len(r) == 0 {
			break
		}
		skipped := r.number()
		copied := r.number()
		if skipped > MostBytes || copied > left || skipped+copied > len(earlier) {
			return nil, ErrMisfit
		}
		b = append(b, earlier[skipped:][:copied]...)
		earlier, left = earlier[skipped+copied:], left-copied
	}
	if left != 0 {
		return nil, ErrMisfit
	}
	return b, nil
}
