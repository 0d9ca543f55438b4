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

var leaseHoldKey = []byte("hold")

// A Hold stops leases from expiring. It has no time of day: the leader times it, and logs how much is left.
// The last one stays in the file when it has ended.
type Hold struct {
	// Changed counts the starts and ends of holds, up to its own.
	Changed uint64
	// Left is at least what remains of it, or zero once it has ended.
	Left time.Duration
	// If the leader began it, Silent of so many Machines had stopped renewing. A release clears both.
	Silent, Machines int64
	// Spare is at least what would remain beyond Left, had an automatic hold not been cut short. It may be taken up again for that long.
	Spare time.Duration
}

// Automatic reports whether the leader began the hold, and no operator has overruled that.
func (h Hold) Automatic() bool { return h.Silent > 0 }

// Held reports whether the hold is in force.
func (h Hold) Held() bool { return h.Left > 0 }

// A holdVerb says who changes the hold, and how. The numbers are stored in the log.
type holdVerb int64

const (
	holdCommanded holdVerb = iota // by an operator, whatever the state
	holdCounted                   // the leader says how much is left of the same hold
	holdAutomatic                 // by the leader, unless the hold has changed since it decided
	holdSetAside                  // like holdCounted, but it also says what is spare, and may follow the end
)

// HoldLeases encodes an operator's hold, which replaces any other. With no time it is a release.
func HoldLeases(c Credential, d time.Duration) Command {
	return encodeHold(c, holdCommanded, Hold{Left: d})
}

// HoldAutomatically encodes the leader's own hold, which follows the ended one that it knows of.
func HoldAutomatically(last Hold, d time.Duration, silent, machines int) Command {
	return encodeHold(Server, holdAutomatic, Hold{Changed: last.Changed, Left: d, Silent: int64(silent), Machines: int64(machines)})
}

// CountDown encodes how much is left of a hold, which may be nothing.
func CountDown(h Hold, left time.Duration) Command {
	return encodeHold(Server, holdCounted, Hold{Changed: h.Changed, Left: left})
}

// SetAside is CountDown for an automatic hold that is cut short, or has been.
func SetAside(h Hold, left, spare time.Duration) Command {
	h.Left, h.Spare = left, spare
	return encodeHold(Server, holdSetAside, h)
}

func encodeHold(c Credential, verb holdVerb, h Hold) Command {
	return h.append(schema.AppendInt(envelope{kind: kindHoldLeases, credential: c}.seal(32), int64(verb)))
}

func (h Hold) append(b []byte) []byte {
	if b = schema.AppendInt(schema.AppendInt(b, int64(h.Changed)), int64(h.Left)); h.Automatic() {
		b = schema.AppendInt(schema.AppendInt(b, h.Silent), h.Machines)
		if h.Spare > 0 {
			b = schema.AppendInt(b, int64(h.Spare))
		}
	}
	return b
}

func decodeHold(d *schema.Decoder) Hold {
	h := Hold{Changed: d.Uint(), Left: time.Duration(d.Int())}
	if len(d.Rest) > 0 {
		h.Silent, h.Machines = d.Int(), d.Int()
	}
	if len(d.Rest) > 0 {
		h.Spare = time.Duration(d.Int())
	}
	return h
}

// LeaseHold returns the last hold, or the zero Hold.
func LeaseHold(r backend.Reader) (Hold, error) {
	stored, err := r.Get(schema.MetaBucket, leaseHoldKey)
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
	if err := refuseMirror(u.r, errEtcdDecides); err != nil {
		return err
	}
	d := schema.Decoder{Rest: body}
	verb, next := holdVerb(d.Int()), decodeHold(&d)
	now, err := LeaseHold(u.r)
	switch {
	case err != nil:
		return err
	case d.Bad || verb < holdCommanded || verb > holdSetAside || next.Left < 0:
		return schema.ErrMalformed
	case verb == holdCommanded && !next.Held() && !now.Held():
		return ErrNotHeld
	case verb == holdSetAside:
		if !u.rules.SpareHoldTime {
			return schema.ErrMalformed
		}
		if next.Changed != now.Changed || next.Held() != now.Held() {
			return nil
		}
		next.Left = min(next.Left, now.Left)
	case verb != holdCommanded && (next.Changed != now.Changed || now.Held() != (verb == holdCounted)):
		return nil // the leader decided on a state that has passed
	case verb == holdCounted && next.Held():
		next.Left = min(next.Left, now.Left)
	default:
		next.Changed = now.Changed + 1
	}
	if verb == holdCounted {
		next.Silent, next.Machines, next.Spare = now.Silent, now.Machines, now.Spare
	}
	u.batch.Put(schema.MetaBucket, leaseHoldKey, next.append(nil))
	u.effects.Hold = &next
	return nil
}

// HoldFromTheStart has a restored file hold its leases until an operator releases them.
func HoldFromTheStart(b *backend.Batch) error {
	const century = 100 * 365 * 24 * time.Hour
	last, err := LeaseHold(b)
	b.Put(schema.MetaBucket, leaseHoldKey, Hold{Changed: last.Changed + 1, Left: century}.append(nil))
	return err
}
