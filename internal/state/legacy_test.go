package state

import "github.com/swapline/swapline/internal/state/schema"

// oldRenewal encodes keep-alives as release 1 did.
func oldRenewal(ids []int64) Command {
	cmd := envelope{kind: kindRenew, credential: Server}.seal(9 * len(ids))
	for _, id := range ids {
		cmd = schema.AppendInt(cmd, id)
	}
	return cmd
}
