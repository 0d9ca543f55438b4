package state

import (
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/schema"
)

// ExcusesSince is the cluster version that brought [ExcuseMembers].
const ExcusesSince = compat.Seventh

// ExcuseMembers encodes that the leader may renew leases without telling these members, which learn of that before
// they can lead. The command changes nothing in the file. It only reaches the members' timers, through [Effects].
func ExcuseMembers(members []uint64) Command {
	cmd := envelope{kind: kindExcuseMembers, credential: Server}.seal(10 * len(members))
	for _, id := range members {
		cmd = schema.AppendInt(cmd, int64(id))
	}
	return cmd
}

func (u *update) excuseMembers(body []byte) error {
	members, err := decodeInts(body)
	if err != nil {
		return schema.ErrMalformed
	}
	for _, id := range members {
		u.effects.Excused = append(u.effects.Excused, uint64(id))
	}
	return nil
}
