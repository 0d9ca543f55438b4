package backend

import "bytes"

// A settingsMemo has the first few entries of Settings that a batch has read since it last wrote there.
type settingsMemo struct {
	count   int
	entries [8]struct{ key, value []byte }
}

func (m *settingsMemo) get(from Reader, key []byte) ([]byte, error) {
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
