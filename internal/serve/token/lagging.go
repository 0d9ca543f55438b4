package token

// A token may be from a replica with a shorter TTL, and only its session says so. A file that lags lacks
// the newest sessions. Until it has them, their tokens are reported soon after each use.

import (
	"slices"

	"github.com/swapline/swapline/internal/state"
)

func loginIndex(token string) uint64 { return state.Credential{Token: token}.LoginIndex() }

func (k *Keeper) filedIndex() uint64 {
	view := k.opts.Pin()
	defer view.Release()
	return view.Mark().Index
}

// anyUnfiled reports whether a token claims a login that the file has yet to hear of.
func (k *Keeper) anyUnfiled(tokens []string) bool {
	filed := k.filedIndex()
	return slices.ContainsFunc(tokens, func(token string) bool { return loginIndex(token) > filed })
}

// followUnfiled has the next use noted of each reported token that the file lacks. An open watch is such a use.
// It reports whether there were any.
func (k *Keeper) followUnfiled(reported []string) bool {
	filed, unfiled := k.filedIndex(), map[string]bool{}
	for _, token := range reported {
		// One that claims a login after its own report is made up.
		if login := loginIndex(token); filed < login && login <= k.extendedAt {
			unfiled[token] = true
			k.uses.forgetOne(token)
		}
	}
	if len(unfiled) > 0 && k.held != nil {
		for _, token := range k.held() {
			if unfiled[token] {
				k.uses.note(token)
			}
		}
	}
	return len(unfiled) > 0
}
