package state

import (
	"encoding/binary"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/state/schema"
)

const (
	// MaxStampBytes is the most that a Stamp adds to a command.
	MaxStampBytes = 8 + binary.MaxVarintLen32 + 2*binary.MaxVarintLen64 + 1

	// A stamp ends in one byte: its own length, and this bit above that.
	stampHeavy = 1 << 6
)

// A Scope is the part of the log in which a command may be proposed: in one term, after an index.
type Scope struct{ Term, After uint64 }

// A Stamp lets the replica that forwarded a command recognise it in the log. It
// follows the command's body, and has no effect on what the command does.
type Stamp struct {
	// Batch is drawn at random for each call, and Place numbers the commands in it.
	Batch uint64
	Place uint32
	Scope
	// Heavy says that the command's client has very many writes waiting, so a hop that is short of memory refuses it first.
	Heavy bool
}

// Stamped reports whether the command says that it has a stamp.
func (c Command) Stamped() bool { return len(c) >= commandPrefix && c[2]&flagStamped != 0 }

// stampBytes returns the length of the command's stamp, or zero if there is none that fits.
func (c Command) stampBytes() int {
	if !c.Stamped() {
		return 0
	}
	if size := int(c[len(c)-1] % stampHeavy); size > 8 && size <= len(c)-commandPrefix {
		return size
	}
	return 0
}

// Stamp returns the command's stamp, if it has one that is well formed.
func (c Command) Stamp() (s Stamp, ok bool) {
	size := c.stampBytes()
	if size == 0 {
		return s, false
	}
	end := c[len(c)-size:]
	d := schema.Decoder{Rest: end[8 : size-1]}
	s = Stamp{Batch: binary.BigEndian.Uint64(end), Place: uint32(d.Uint()), Scope: Scope{d.Uint(), d.Uint()}}
	s.Heavy = end[size-1]&stampHeavy != 0
	return s, !d.Bad
}

// AppendStamped appends to b a copy of c with a stamp. c must have none, and must have passed [Command.Check].
func (c Command) AppendStamped(b []byte, s Stamp) []byte {
	flags := len(b) + 2
	b = append(b, c...)
	b[flags] |= flagStamped
	start := len(b)
	b = binary.AppendUvarint(binary.BigEndian.AppendUint64(b, s.Batch), uint64(s.Place))
	b = binary.AppendUvarint(binary.AppendUvarint(b, s.Term), s.After)
	last := byte(len(b) - start + 1)
	if s.Heavy {
		last |= stampHeavy
	}
	return append(b, last)
}

// Close encodes a marker that ends a scope, and those of its term that begin earlier. The
// leader proposes no more of their commands, so the log before the marker has all that ever apply.
func Close(s Scope) Command {
	return envelope{kind: kindClose, credential: Server}.seal(0).AppendStamped(nil, Stamp{Scope: s})
}

// Closes reports whether the command was made by [Close].
func (c Command) Closes() bool { return c.kind() == kindClose }

// errOutOfScope passes between replicas. No client sees it.
var errOutOfScope = status.Error(codes.Aborted, "swapline: the stamp is for another part of the log")

// OutOfScope refuses a stamped command, and names a scope that the leader would take.
func OutOfScope(open Scope) Result {
	return Result{TTLs: []int64{int64(open.Term), int64(open.After)}, Err: errOutOfScope}
}

// OpenScope is the inverse of [OutOfScope].
func (r *Result) OpenScope() (_ Scope, ok bool) {
	if len(r.TTLs) != 2 || !errors.Is(r.Err, errOutOfScope) {
		return Scope{}, false
	}
	return Scope{uint64(r.TTLs[0]), uint64(r.TTLs[1])}, true
}
