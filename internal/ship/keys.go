package ship

// A prefix keeps to one set of keys. A restore needs a base and all the changes after it, so a new key would
// restore nothing until the next base. The shipper can decrypt no file, so a name in the bucket says which keys it has.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/swapline/swapline/internal/node/archive"
)

const keysPrefix = "0-keys-"

var errOtherKeys = errors.New("the files under this prefix are encrypted to other keys than those in --encrypt-to: " +
	"give those, or ship to a new prefix")

// keysName is the same for the same keys in any order.
func keysName(keys []age.Recipient) string {
	texts := make([]string, len(keys))
	for i, key := range keys {
		texts[i] = fmt.Sprintln(key)
	}
	slices.Sort(texts)
	digest := sha256.Sum256([]byte(strings.Join(slices.Compact(texts), "")))
	return fmt.Sprintf("%s%x", keysPrefix, digest[:8])
}

// claim fails if the bucket's names are of another cluster or of other keys. Otherwise it adds those that say
// whose the prefix is. For files that release 6 left, [Shipper.vouch] names the keys later.
func (s *Shipper) claim(ctx context.Context, found *archive.Copy, names []string) error {
	tenure, err := found.Claim(ctx, s.From)
	if err != nil {
		return err
	}
	keys := keysName(s.Keys)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, keysPrefix) && name != keys }) {
		return errOtherKeys
	}
	wanted := []string{tenure.Claim}
	known := slices.Contains(names, keys) || found.Empty() || s.keysNamed.Load()
	if known {
		wanted = []string{keys, tenure.Claim}
	}
	for _, name := range wanted {
		if slices.Contains(names, name) {
			continue
		}
		if err := s.To.Put(ctx, name, strings.NewReader(""), 0, s.Keys); err != nil {
			return err
		}
	}
	if known {
		s.keysNamed.Store(true)
	}
	if tenure.Shared != nil {
		s.failures.Inc()
		s.Logger.Error("no time can be restored while two clusters ship to one prefix", "error", tenure.Shared)
	}
	return nil
}
