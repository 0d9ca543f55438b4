package peer

import "strings"

// The calls of package fork. Release 5 lacks them.
const (
	CallHistories Method = 94 // my history, for yours
	CallChoose    Method = 93 // an operator has chosen our history
)

// Lacked reports whether a call failed because the peer does not have the method.
func (m Method) Lacked(err error) bool {
	return err != nil && strings.HasSuffix(err.Error(), m.lacking())
}
