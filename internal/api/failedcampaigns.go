package api

import "sync"

// failedCampaigns says which keys of Campaign calls may be withdrawn where the state lists no calls. Any other write
// of such a key may be that of a Go Election, which would go on to win without it. The zero value is ready for concurrent use.
type failedCampaigns struct {
	mu    sync.Mutex
	byKey map[string]*failedWrites
}

// failedWrites counts the writes of one key by this replica's calls that have failed.
type failedWrites struct {
	users   int
	created int64
	count   int64
	// last is the revision of the latest, and version the key's then.
	last, version int64
}

// remember keeps the count for a key until forget is called.
func (f *failedCampaigns) remember(key []byte) (forget func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byKey == nil {
		f.byKey = map[string]*failedWrites{}
	}
	writes := f.byKey[string(key)]
	if writes == nil {
		writes = new(failedWrites)
		f.byKey[string(key)] = writes
	}
	writes.users++
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if writes.users--; writes.users == 0 {
			delete(f.byKey, string(key))
		}
	}
}

// add takes a call whose key is remembered. It returns the last write by a failed call, and whether all before it were too.
func (f *failedCampaigns) add(c contender) (last int64, all bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	writes := f.byKey[string(c.key.Key)]
	switch {
	case c.key.Rev < writes.created:
		return 0, false
	case c.key.Rev > writes.created:
		*writes = failedWrites{users: writes.users, created: c.key.Rev}
	}
	writes.count++
	writes.last, writes.version = max(writes.last, c.putAt), max(writes.version, c.version)
	return writes.last, writes.count == writes.version
}
