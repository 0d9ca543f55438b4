package epoch

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
)

// ErrMalformed refuses bytes that are no history.
var ErrMalformed = errors.New("malformed history")

// Append adds the history's encoding to b. It is a row of varints: Committed, Last,
// and the four fields of each epoch. The storage file keeps this form, so it cannot change.
// The last digest may follow, after a zero and its index.
func (h History) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, h.Committed), h.Last)
	for _, e := range h.Epochs {
		for _, field := range [...]uint64{e.First, e.Term, e.ID, uint64(e.Opened)} {
			b = binary.AppendUvarint(b, field)
		}
	}
	if index, sum := h.Digests.Last(); index != 0 {
		b = binary.AppendUvarint(binary.AppendUvarint(append(b, 0), index), uint64(sum))
	}
	return b
}

// Decode is the inverse of [History.Append].
func Decode(b []byte) (History, error) {
	sound := true
	next := func() uint64 {
		v, n := binary.Uvarint(b)
		sound, b = sound && n > 0, b[max(n, 0):]
		return v
	}
	h := History{Committed: next(), Last: next()}
	for before := (Epoch{}); sound && len(b) > 0; {
		first := next()
		if first == 0 {
			index, sum := next(), next()
			sound = sound && len(b) == 0 && index != 0 && index <= h.Last && sum <= math.MaxUint32
			h.Digests = DigestAt(index, Digest(sum))
			break
		}
		e := Epoch{First: first, Term: next(), ID: next(), Opened: int64(next())}
		sound = sound && before.First < e.First && e.First <= h.Last && before.Term <= e.Term
		h.Epochs, before = append(h.Epochs, e), e
	}
	if !sound || h.Committed > h.Last {
		return History{}, ErrMalformed
	}
	return h, nil
}

// MarshalText keeps a history short in JSON.
func (h History) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, h.Append(nil)), nil
}

// UnmarshalText is the inverse of MarshalText.
func (h *History) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	if err == nil {
		*h, err = Decode(b)
	}
	return err
}
