package state

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A StoreID names a store through all the clusters that restores make of it.
// It is zero before cluster version 4.
type StoreID uint64

var storeKey = []byte("store")

// NewStoreID draws an ID. Its top bit is clear, so that a layout can number its stores from it.
func NewStoreID() StoreID { return StoreID(1 + rand.Uint64N(1<<63-1)) }

func (id StoreID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements [encoding.TextMarshaler].
func (id StoreID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText takes all 16 digits, so that an ID which was cut short is no other ID.
func (id *StoreID) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil || n == 0 || len(text) != 16 {
		return fmt.Errorf("%q is no store ID: give the 16 hexadecimal digits that `swapline init` or `swapline status` prints", text)
	}
	*id = StoreID(n)
	return nil
}

// StoreOf returns the ID in r, or zero.
func StoreOf(r backend.Reader) (StoreID, error) {
	stored, err := r.Get(schema.MetaBucket, storeKey)
	if stored == nil {
		return 0, err
	}
	if len(stored) != 8 {
		return 0, schema.Damaged("malformed store ID")
	}
	return StoreID(binary.BigEndian.Uint64(stored)), nil
}

// SetStoreID is for a cluster that is being founded at version 4 or later.
func SetStoreID(b *backend.Batch, id StoreID) {
	b.Put(schema.MetaBucket, storeKey, binary.BigEndian.AppendUint64(nil, uint64(id)))
}

// NameStore encodes the entry that gives the store an ID, unless it has one.
func NameStore(id StoreID) Command {
	return schema.AppendInt(envelope{kind: kindNameStore, credential: Server}.seal(binary.MaxVarintLen64), int64(id))
}

func (u *update) nameStore(body []byte) error {
	d := schema.Decoder{Rest: body}
	id := StoreID(d.Uint())
	if d.Bad {
		return schema.ErrMalformed
	}
	old, err := StoreOf(u.r)
	if err == nil && old == 0 {
		SetStoreID(u.batch, id)
	}
	return err
}
