package replica

import (
	"github.com/swapline/swapline/internal/batch"
)

// The bits of a call header.
const (
	fromVoter byte = 1 << iota
	relaxed
	relayed // from a replica whose own way to the leader seems broken
)

// callHeader starts a call that is meant for the leader.
func (r *Replica) callHeader(pace batch.Pace) []byte {
	var header byte
	if r.node != nil {
		header |= fromVoter
	}
	if pace == batch.Relaxed {
		header |= relaxed
	}
	return []byte{header}
}
