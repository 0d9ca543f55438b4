package state

// The table of replies can grow to hundreds of megabytes before any slot is overdue, and is no live data. So a leader
// whose file is full has the oldest slots forgotten early. The entry that deletes some also raises a floor,
// below which an ID with no slot is refused as an overdue one is.

import (
	"bytes"
	"math/bits"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// ForgettingSince is the cluster version that brought [ForgetReplies].
const ForgettingSince = compat.Seventh

// forgetStep is how many slots one entry looks at. Every replica must agree on it.
const forgetStep = 4096

var (
	// forgottenKey has the floor. It comes after jobSlotKey, and before every slot.
	forgottenKey = append(bytes.Clone(schema.Replies.From), 0)
	allSlots     = schema.Span{From: append(bytes.Clone(forgottenKey), 0), To: schema.Replies.To}
)

// forgottenThrough returns the last index whose slots may have been forgotten early.
func forgottenThrough(r backend.Reader) (uint64, error) {
	stored, err := r.Get(schema.MetaBucket, forgottenKey)
	if stored == nil {
		return 0, err
	}
	d := schema.Decoder{Rest: stored}
	index := d.Uint()
	if d.Bad {
		return 0, schema.Damaged("malformed floor of the table of replies")
	}
	return index, nil
}

// RepliesTake reports whether the table has more than so many bytes. It reads no more than those.
func RepliesTake(r backend.Reader, bytes int64) (more bool, err error) {
	err = schema.Scan(r, schema.MetaBucket, allSlots, func(key, value []byte) (bool, error) {
		bytes -= int64(len(key) + len(value))
		return bytes >= 0, nil
	})
	return bytes < 0, err
}

// ForgetReplies encodes the entries that forget the slots of the oldest share of the log that r's table covers.
// They keep the newest, whose clients are the likeliest to ask again, up to so many bytes.
func ForgetReplies(r backend.Reader, share float64, spared int64) (steps []Command, err error) {
	var starts [][]byte
	var bytesByAge [65]int64 // by the number of bits in the age
	newest := r.Mark().Index
	oldest, seen := newest, 0
	err = schema.Scan(r, schema.MetaBucket, allSlots, func(key, value []byte) (bool, error) {
		if seen%forgetStep == 0 {
			starts = append(starts, bytes.Clone(key))
		}
		s, err := decodeSlot(value)
		oldest, seen = min(oldest, s.index), seen+1
		bytesByAge[bits.Len64(newest-s.index)] += int64(len(key) + len(value))
		return true, err
	})
	var keptAge uint64 // all that are younger stay
	for class, size := range bytesByAge {
		spared -= size
		if spared < 0 {
			break
		}
		keptAge = 1 << min(class, 63)
	}
	through := min(oldest+uint64(share*float64(newest-oldest)), newest-min(keptAge, newest))
	for _, from := range starts {
		step := schema.AppendInt(envelope{kind: kindForgetReplies, credential: Server}.seal(0), int64(through))
		steps = append(steps, append(step, from...))
	}
	return steps, err
}

func (u *update) forgetReplies(body []byte) error {
	d := schema.Decoder{Rest: body}
	through := d.Uint()
	if d.Bad || through >= u.index || !allSlots.Holds(d.Rest) {
		return schema.ErrMalformed
	}
	floor, err := forgottenThrough(u.r)
	if err != nil {
		return err
	}
	u.batch.Put(schema.MetaBucket, forgottenKey, schema.AppendInt(nil, int64(max(floor, through))))
	return u.dropSlots(d.Rest, forgetStep, func(index uint64) bool { return index <= through })
}
