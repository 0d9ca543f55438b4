package state

import (
	"maps"

	"github.com/tidwall/btree"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
)

// rehearsed holds what committed commands that are not yet applied will write to
// users, roles, sessions, members and the cluster's version. None of that depends
// on keys or leases, so it can be worked out while the applier is busy with those.
type rehearsed map[backend.Bucket]*btree.Map[string, rehearsedWrite]

type rehearsedWrite struct {
	index uint64
	value []byte // nil if the key is deleted
}

// trim forgets the writes up to an applied index, which the file now has.
func (all rehearsed) trim(applied uint64) {
	maps.DeleteFunc(all, func(_ backend.Bucket, writes *btree.Map[string, rehearsedWrite]) bool {
		for _, key := range writes.Keys() {
			if w, _ := writes.Get(key); w.index <= applied {
				writes.Delete(key)
			}
		}
		return writes.Len() == 0
	})
}

// A rehearsal is a view with the rehearsed writes on top. It writes for the entry at index.
type rehearsal struct {
	backend.Reader
	writes rehearsed
	index  uint64
}

func (r rehearsal) Put(b backend.Bucket, key, value []byte) {
	r.set(b, key, append([]byte{}, value...))
}

func (r rehearsal) Delete(b backend.Bucket, key []byte) { r.set(b, key, nil) }

func (r rehearsal) set(b backend.Bucket, key, value []byte) {
	if r.writes[b] == nil {
		r.writes[b] = new(btree.Map[string, rehearsedWrite])
	}
	r.writes[b].Set(string(key), rehearsedWrite{r.index, value})
}

func (r rehearsal) Get(b backend.Bucket, key []byte) ([]byte, error) {
	if writes := r.writes[b]; writes != nil {
		if w, found := writes.Get(string(key)); found {
			return w.value, nil
		}
	}
	return r.Reader.Get(b, key)
}

// Scan visits each written key after the stored keys before it. visit must not write.
func (r rehearsal) Scan(b backend.Bucket, from, to []byte, visit func(key, value []byte) bool) (err error) {
	more := true
	scanStored := func(to []byte) {
		err = r.Reader.Scan(b, from, to, func(key, value []byte) bool { more = visit(key, value); return more })
		more = more && err == nil
	}
	if writes := r.writes[b]; writes != nil {
		writes.Ascend(string(from), func(key string, w rehearsedWrite) bool {
			if to != nil && key >= string(to) {
				return false
			}
			if scanStored([]byte(key)); more && w.value != nil {
				more = visit([]byte(key), w.value)
			}
			from = append([]byte(key), 0)
			return more
		})
	}
	if more {
		scanStored(to)
	}
	return err
}

// rehearsable reports whether a kind of command can change who may do what.
func (k kind) rehearsable() bool {
	switch k {
	case kindOpenSession, kindExtendSessions, kindRaiseVersion, kindMembers:
		return true
	}
	return k >= kindAuthEnable && k <= kindLastOfAuth
}

// apply does to the rehearsal what [Apply] will do to the file.
func (r rehearsal) apply(e envelope) error {
	caller, err := auth.Identify(r, e.credential)
	if err != nil {
		return err
	}
	switch e.kind {
	case kindOpenSession, kindExtendSessions:
		_, err = keepSessions(r, r.index, e)
	case kindRaiseVersion:
		_, err = raiseVersion(r, e.body)
	case kindMembers:
		_, _, err = changeRoster(r, caller, e.body)
	default:
		req, err := permittedRequest(r, caller, e)
		if err == nil {
			_, _, err = auth.Apply(r, req, e.authCommand())
		}
		return err
	}
	return err
}
