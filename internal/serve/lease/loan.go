package lease

// A member that has restarted, swapped or been cut off gives leases more time than the leader does. If it came to lead,
// abandoned ones would end up to a TTL late. So once it has caught up, it shortens its timers to the leader's.
//
// That keeps invariant 1. The leader answers only once it has applied all that the borrower had, and
// a timer that has been restarted since the borrower asked is left alone.
//
// A member whose timers are not assured also lengthens them to the leader's.

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/wait"
)

// loanPage timers hold up either applier for about a millisecond.
const loanPage = 8192

var (
	errRebuilding  = errors.New("the lease timers are being rebuilt")
	errOtherLender = errors.New("the lead has moved during a loan")
)

// Borrow keeps the timers close to the leader's, until ctx ends. ask has the leader call [Timers.Lend].
// It returns nothing if there is nothing to borrow.
func (t *Timers) Borrow(ctx context.Context, ask func(context.Context, []byte) ([]byte, error)) {
	for {
		select {
		case <-t.late:
		case <-t.opts.Redials.began:
		case <-ctx.Done():
			return
		}
		if err := t.borrow(ctx, ask); err != nil {
			t.late.Raise()
		}
		wait.Sleep(ctx, checkInterval)
	}
}

func (t *Timers) borrow(ctx context.Context, ask func(context.Context, []byte) ([]byte, error)) error {
	fetch := func(request loan) (loan, error) {
		request.borrower = t.opts.Self()
		reply, err := ask(ctx, request.encode())
		if err != nil {
			return loan{}, err
		}
		return decodeLoan(reply)
	}
	t.mu.Lock()
	before := t.assurance
	t.mu.Unlock()
	page, err := fetch(loan{})
	if err != nil {
		return err
	}
	t.opts.Redials.borrow(page.redials)
	if err := t.awaitApplied(ctx, page.applied); err != nil { // a backlog restarts timers that are old at the leader
		return err
	}
	era, applied, err := t.beginEra()
	if err != nil {
		return err
	}
	for term := page.term; page.rest > 0; {
		if page, err = fetch(loan{applied: applied, rest: page.rest}); err != nil {
			return err
		}
		if page.term != term { // its table has another order
			return errOtherLender
		}
		t.adopt(era, page.timers, !before.holds())
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.assurance.mended = max(t.assurance.mended, before.lapses)
	return nil
}

// beginEra sets apart the timers that start from now on. It returns an index that covers the renewals of all the others.
func (t *Timers) beginEra() (era uint32, applied uint64, _ error) {
	t.mu.Lock()
	t.era++
	era, rebuilding := t.era, t.rebuild != nil
	t.mu.Unlock()
	if rebuilding {
		return 0, 0, errRebuilding
	}
	view := t.opts.Pin() // the applier publishes a view before it reports the changes, and its progress after
	defer view.Release()
	return era, view.Mark().Index, nil
}

func (t *Timers) adopt(era uint32, lent []lentTimer, lengthen bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	from := t.clock.now() + t.opts.Blindness // which the leader's clock may yet give back
	for _, one := range lent {
		running, ok := t.running.get(one.id)
		if ok && lengthen && one.left > running.deadline-from {
			running.deadline = from + min(one.left, math.MaxInt64-from)
			t.running.set(running)
		}
		if !ok || running.era >= era {
			continue
		}
		if one.left < running.deadline-from {
			running.deadline = from + one.left
		}
		if running.holder.filed && one.former {
			running.holder.client = 0
		} else if running.holder.filed && one.client != 0 {
			running.holder.client = one.client
		}
		t.running.set(running)
	}
}

// Lend answers a member's [Timers.Borrow].
func (t *Timers) Lend(ctx context.Context, body []byte) ([]byte, error) {
	request, err := decodeLoan(body)
	if err != nil {
		return nil, err
	}
	if err := t.awaitApplied(ctx, request.applied); err != nil {
		return nil, err
	}
	redials, err := t.opts.Redials.lend()
	if err != nil {
		return nil, err
	}
	if err := t.opts.Readmit(request.borrower); err != nil {
		return nil, err
	}
	page, err := t.pageBefore(request.rest)
	page.applied, _ = t.opts.Progress()
	page.redials = redials
	return page.encode(), err
}

// pageBefore goes through the table backwards, so that a removal moves no timer out of reach. For a place of zero it only counts.
func (t *Timers) pageBefore(place uint64) (page loan, _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	all, now := t.running.timers, t.clock.now()
	if t.rebuild != nil {
		return page, errRebuilding
	} else if place == 0 {
		return loan{rest: uint64(len(all)), term: t.assurance.office}, nil
	}
	end := min(place, uint64(len(all)))
	page.term, page.rest = t.assurance.office, end-min(end, loanPage)
	page.timers = make([]lentTimer, 0, end-page.rest)
	for _, running := range all[page.rest:end] {
		page.timers = append(page.timers, lentTimer{
			id: running.ID, left: max(running.deadline-now, 0), client: running.holder.client, former: t.former[running.holder.client],
		})
	}
	return page, nil
}

func (t *Timers) awaitApplied(ctx context.Context, index uint64) error {
	for {
		if applied, _ := t.opts.Progress(); applied >= index {
			return nil
		}
		if !wait.Sleep(ctx, loanPoll) {
			return ctx.Err()
		}
	}
}

// A loan is a page of timers, or the request for one. It passes between members as a protobuf message.
type loan struct {
	applied uint64 // by the sender
	rest    uint64 // how many timers come before the page
	timers  []lentTimer
	redials redialWait
	// borrower is the member that asks, and term the one that the lender leads. Release 6 gives neither.
	borrower, term uint64
}

type lentTimer struct {
	id   int64
	left time.Duration
	// client is the connection that last renewed it, and former is set if that has been given up.
	client uint32
	former bool
}

// The fields of a loan. Each lease's ID is followed by its connection, if that is known, and then by its nanoseconds.
const (
	appliedField = 1 + iota
	restField
	idField
	leftField
	clientField
	formerField
	longestRedialField
	redialField
	redialIndexField
	borrowerField
	termField
)

func (l loan) encode() []byte {
	b := schema.AppendUintField(schema.AppendUintField(nil, appliedField, l.applied), restField, l.rest)
	b = schema.AppendUintField(b, longestRedialField, uint64(l.redials.longest))
	b = schema.AppendUintField(b, redialField, uint64(l.redials.left))
	b = schema.AppendUintField(b, redialIndexField, l.redials.index)
	b = schema.AppendUintField(schema.AppendUintField(b, borrowerField, l.borrower), termField, l.term)
	for _, one := range l.timers {
		switch b = schema.AppendUintField(b, idField, uint64(one.id)); {
		case one.client == 0:
		case one.former:
			b = schema.AppendUintField(b, formerField, 1)
		default:
			b = schema.AppendUintField(b, clientField, uint64(one.client))
		}
		b = schema.AppendUintField(b, leftField, uint64(one.left))
	}
	return b
}

func decodeLoan(b []byte) (l loan, _ error) {
	var next lentTimer
	f := schema.Fields{Rest: b}
	for f.Next() {
		switch f.Number {
		case appliedField:
			l.applied = f.Uint
		case restField:
			l.rest = f.Uint
		case longestRedialField:
			l.redials.longest = time.Duration(f.Uint)
		case redialField:
			l.redials.left = time.Duration(f.Uint)
		case redialIndexField:
			l.redials.index = f.Uint
		case borrowerField:
			l.borrower = f.Uint
		case termField:
			l.term = f.Uint
		case idField:
			next = lentTimer{id: int64(f.Uint)}
		case clientField:
			next.client = uint32(f.Uint)
		case formerField:
			next.former = true
		case leftField:
			next.left = time.Duration(min(f.Uint, math.MaxInt64))
			l.timers = append(l.timers, next)
		}
	}
	if f.Bad {
		return loan{}, schema.ErrMalformed
	}
	return l, nil
}
