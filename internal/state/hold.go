package state

import (
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// CheckHold refuses a length of hold that must be a mistake.
func CheckHold(d time.Duration) error {
	const shortest, longest = time.Second, 7 * 24 * time.Hour
	if d < shortest || d > longest {
		return fmt.Errorf("a hold cannot last %v: give a time from 1s to 168h", d)
	}
	return nil
}

// ErrNotHeld refuses to release leases that are not held.
var ErrNotHeld = status.Error(codes.FailedPrecondition, "swapline: leases are not held")

// A Hold stops leases from expiring. It has no time of day: the leader times it, and logs how much is left.
// The last one stays in the file when it has ended.
type Hold struct {
	// Changed is the log index at which it began or, if it has ended, at which it did.
	Changed uint64
	// Left is at least what remains of it, or zero once it has ended.
	Left time.Duration
	// Silent is how many machines had fallen silent, if the leader began it by itself.
	Silent int64
}

// Held reports whether the hold is in force.
func (h Hold) Held() bool { return h.Left > 0 }

// A holdVerb says who changes the hold, and how. The numbers are stored in the log.
type holdVerb int64

const (
	holdCommanded holdVerb = iota // by an operator, whatever the state
	holdBraked                    // by the leader, unless the hold has changed since it decided
	holdCounted                   // the leader says how much is left of the same hold
)

// HoldLeases encodes an operator's hold, which replaces any other. With no time it is a release.
func HoldLeases(c Credential, d time.Duration) Command {
	return encodeHold(c, holdCommanded, Hold{Left: d})
}

// Brake encodes the leader's own hold, which follows the ended one that it knows of.
func Brake(last Hold, d time.Duration, silent int) Command {
	return encodeHold(Server, holdBraked, Hold{last.Changed, d, int64(silent)})
}

// CountDown encodes how much is left of a hold, which may be nothing.
func CountDown(h Hold, left time.Duration) Command {
	return encodeHold(Server, holdCounted, Hold{Changed: h.Changed, Left: left})
}

func encodeHold(c Credential, verb holdVerb, h Hold) Command {
	return h.append(schema.AppendInt(envelope{kind: kindHoldLeases, credential: c}.seal(32), int64(verb)))
}

func (h Hold) append(b []byte) []byte {
	return schema.AppendInt(schema.AppendInt(schema.AppendInt(b, int64(h.Changed)), int64(h.Left)), h.Silent)
}

func decodeHold(d *schema.Decoder) Hold { return Hold{d.Uint(), time.Duration(d.Int()), d.Int()} }

// LeaseHold returns the last hold, or the zero Hold.
func LeaseHold(r backend.Reader) (Hold, error) {
	stored, err := r.Get(schema.MetaBucket, schema.LeaseHoldKey)
	if stored == nil {
		return Hold{}, err
	}
	d := schema.Decoder{Rest: stored}
	if h := decodeHold(&d); !d.Bad {
		return h, nil
	}
	return Hold{}, schema.Damaged("malformed lease hold")
}

func (u *update) changeHold(body []byte) error {
	if err := u.caller.MayAdminister(); err != nil {
		return err
	}
	d := schema.Decoder{Rest: body}
	verb, next := holdVerb(d.Int()), decodeHold(&d)
	now, err := LeaseHold(u.r)
	switch {
	case err != nil:
		return err
	case d.Bad || verb < holdCommanded || verb > holdCounted || next.Left < 0:
		return schema.ErrMalformed
	case verb == holdCommanded && !next.Held() && !now.Held():
		return ErrNotHeld
	case verb != holdCommanded && (next.Changed != now.Changed || now.Held() != (verb == holdCounted)):
		return nil // the leader decided on a state that has passed
	case verb == holdCounted && next.Held():
		next.Left, next.Silent = min(next.Left, now.Left), now.Silent
	default:
		next.Changed = u.index
	}
	u.batch.Put(schema.MetaBucket, schema.LeaseHoldKey, next.append(nil))
	u.effects.Hold = &next
	return nil
}
