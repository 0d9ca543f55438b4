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

// claimKeys fails if the bucket's names are of other keys. A prefix that names none, as release 6 left it, gets these.
func (s *Shipper) claimKeys(ctx context.Context, names []string) error {
	own := keysName(s.Keys)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, keysPrefix) && name != own }) {
		return errOtherKeys
	}
	if slices.Contains(names, own) {
		return nil
	}
	return s.To.Put(ctx, own, strings.NewReader(""), 0, s.Keys)
}
