package state

import (
	"encoding/binary"

	"github.com/swapline/swapline/internal/compat"
)

const (
	// StampsSince is the cluster version from which commands may have a Stamp.
	StampsSince compat.Version = 2
	// StampBytes is what a Stamp adds to the end of a command.
	StampBytes = 8 + 4 + 8
)

// A Stamp lets the replica that forwarded a command recognise it in the log. It
// has no effect on what the command does.
type Stamp struct {
	// Batch is drawn at random for each attempt, and Place numbers the commands in it.
	Batch uint64
	Place uint32
	// Term is the only one in which the command may be proposed.
	Term uint64
	// Witnessed asks every replica to remember the result for a while, since the
	// sender may get a file in place of the entry.
	Witnessed bool
}

func (c Command) stamped() bool { return len(c) >= commandPrefix && c[2]&flagStamped != 0 }

// Stamp returns the command's stamp, if it has one.
func (c Command) Stamp() (s Stamp, ok bool) {
	if !c.stamped() || len(c) < commandPrefix+StampBytes {
		return s, false
	}
	end := c[len(c)-StampBytes:]
	return Stamp{
		Batch: binary.BigEndian.Uint64(end), Place: binary.BigEndian.Uint32(end[8:]), Term: binary.BigEndian.Uint64(end[12:]),
		Witnessed: c[2]&flagWitnessed != 0,
	}, true
}

// ProposableIn reports whether the leader of a term may put the command into its log.
func (c Command) ProposableIn(term uint64) bool {
	s, ok := c.Stamp()
	return !ok || s.Term == term
}

// AppendStamped appends to b a copy of c with a stamp. c must have none, and must have passed [Command.Check].
func (c Command) AppendStamped(b []byte, s Stamp) []byte {
	flags := c[2] | flagStamped
	if s.Witnessed {
		flags |= flagWitnessed
	}
	b = append(append(b, max(c[0], byte(StampsSince)), c[1], flags), c[commandPrefix:]...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, s.Batch), s.Place), s.Term)
}
