package lease

// A member's timers are assured if they allow for every renewal that it could have missed, and if
// it knows of every end that it has proposed. Only such timers may end a lease, be lent, or speak for the member.
//
// They stop being assured at a start, a swap or a hold, which forget the old timers, and when the log excuses
// the member from direct renewals. They become assured again in one of two ways:
//
//  1. By a whole loan. Its first request ends the excuse, and the leader's timers have all that was missed until then.
//  2. By taking office. No earlier leader renews anything once this one has committed,
//     so a full TTL from then covers all.

import (
	"errors"
	"slices"
)

// ErrUnassured is for timers that are not assured.
var ErrUnassured = errors.New("this member's lease timers may have missed a renewal")

// assurance is guarded by Timers.mu.
type assurance struct {
	// lapses counts the events that have cast doubt on the timers, and mended is how many of them are made up for.
	lapses, mended uint64
	// office is the last term in which this member has taken office.
	office uint64
}

func (a assurance) holds() bool { return a.mended == a.lapses }

// noteExcuses takes the members that the log has let the leader renew leases without.
func (t *Timers) noteExcuses(members []uint64) {
	if len(members) == 0 || !slices.Contains(members, t.opts.Self()) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.assurance.lapses++
	t.late.Raise()
}

// takeOffice is called once this member has applied an entry of the term that it leads.
func (t *Timers) takeOffice(term uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.assurance.office == term {
		return
	}
	if !t.assurance.holds() {
		t.beginRebuild()
	}
	t.assurance.office, t.assurance.mended = term, t.assurance.lapses
}

// InOffice reports whether the timers are those of the leader of this term.
func (t *Timers) InOffice(term uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.assurance.office == term
}

// Assured returns the number of the last loan, or ErrUnassured. No timer is shortened while that number stays the same,
// if it was restarted after the call.
func (t *Timers) Assured() (era uint32, _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.assurance.holds() {
		return 0, ErrUnassured
	}
	return t.era, nil
}
