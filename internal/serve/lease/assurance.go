package lease

// A member's timers are assured if they allow for every renewal that it could have missed, and if
// it knows of every end that it has proposed. Only such timers may end a lease, be lent, or say what is left of one.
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
	// forgot is the number of the last lapse that was no mere excuse.
	forgot uint64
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

// Assured reports whether the timers are.
func (t *Timers) Assured() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.assurance.holds()
}

// Era returns the number of the last loan. A timer that is restarted after the call is not shortened while that stays
// the same. It fails if this member may have forgotten an end that it proposed, or a commit. An excuse forgets neither.
func (t *Timers) Era() (uint32, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.assurance.mended < t.assurance.forgot {
		return 0, ErrUnassured
	}
	return t.era, nil
}
