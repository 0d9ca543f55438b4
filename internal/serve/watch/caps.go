package watch

import (
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/quota"
)

// A holder is a user who has watchers on this replica.
type holder struct {
	name     string
	watchers int64
}

// holders has them by name.
type holders map[string]*holder

// checkCap refuses a watcher past its user's cap, and otherwise says whose it is.
// It goes by the file. A user whom that does not know yet has no cap in it either.
func (h *Hub) checkCap(c state.Credential, w *watcher) error {
	view := h.opts.Pin()
	defer view.Release()
	rights, err := auth.PermissionsOf(view, c)
	if err != nil {
		return nil //nolint:nilerr // authorize decides what that means
	}
	name, root := rights.Holder()
	if name == "" {
		return nil
	}
	if w.holder = h.holders[name]; w.holder == nil {
		w.holder = &holder{name: name}
	}
	if limit, err := quota.CapOf(view, name, root); err == nil {
		return limit.CheckWatches(name, w.holder.watchers)
	}
	return nil // a file that cannot be read stops the replica, and clients take a refusal as final
}

// count adds a watcher, or with -1 takes it off.
func (all holders) count(w *watcher, by int64) {
	if w.holder == nil {
		return
	}
	if w.holder.watchers += by; w.holder.watchers == 0 {
		delete(all, w.holder.name)
	} else {
		all[w.holder.name] = w.holder
	}
}
