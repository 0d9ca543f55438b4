package backend

import (
	"bytes"
	"sync/atomic"

	"github.com/swapline/swapline/internal/storage/btree"
)

// mostStoredSetting is the longest value that storedSettings keeps.
const mostStoredSetting = 1 << 10

// storedSettings has the first few entries of Settings that were looked up in one commit of a file.
// Nearly every request reads some, to find out whether it needs a credential. It is safe for concurrent use.
type storedSettings [16]atomic.Pointer[struct{ key, value []byte }]

func (s *storedSettings) get(from *btree.Snapshot, key []byte) ([]byte, error) {
	free := 0
	for ; free < len(s); free++ {
		e := s[free].Load()
		if e == nil {
			break
		}
		if bytes.Equal(e.key, key) {
			return e.value, nil
		}
	}
	value, _, err := from.Get(int(Settings), key)
	if err == nil && free < len(s) && len(value) <= mostStoredSetting {
		s[free].CompareAndSwap(nil, &struct{ key, value []byte }{bytes.Clone(key), bytes.Clone(value)})
	}
	return value, err
}

// A settingsMemo has the first few entries of Settings that a batch has read since it last wrote there.
type settingsMemo struct {
	count   int
	entries [8]struct{ key, value []byte }
}

// isSetting tells the single entries of Settings from its tables, whose keys start with a tilde.
// A table may be written by every command, which would leave the memo always empty.
func isSetting(key []byte) bool { return len(key) > 0 && key[0] != '~' }

func (m *settingsMemo) get(from Reader, key []byte) ([]byte, error) {
	if !isSetting(key) {
		return from.Get(Settings, key)
	}
	for i := range m.entries[:m.count] {
		if e := &m.entries[i]; bytes.Equal(e.key, key) {
			return e.value, nil
		}
	}
	value, err := from.Get(Settings, key)
	if err == nil && m.count < len(m.entries) {
		e := &m.entries[m.count]
		e.key, e.value = append(e.key[:0], key...), value
		m.count++
	}
	return value, err
}

func (m *settingsMemo) forget() {
	for i := range m.entries[:m.count] {
		m.entries[i].value = nil
	}
	m.count = 0
}
