package watch

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// excerptBytes crosses even a slow link that is busy with the file in good time.
	excerptBytes = 512 << 10
	// An excerpt ends within excerptSlack of that, so that it nearly always fits a buffer of that size.
	excerptSlack = 32 << 10
	// An excerpt over largeExcerpt ends with a large revision.
	largeExcerpt = 2 * excerptBytes
	// largestExcerpt bounds one with a large revision. A larger one is huge: see borrowhuge.go.
	largestExcerpt = 32 << 20
	// loansPerCore is how many requests a lender answers in a second. A borrower makes up to a hundred, and a voter
	// may have hundreds of borrowers while they wait for files. Those then take turns.
	loansPerCore = 250
)

// A Want says which excerpt a hub needs.
type Want struct {
	From   int64
	PrevKV bool
	// Holds, unless it is zero, is the revision of the borrower's file, from which it resolves referrals.
	// A lender of release 5 ignores it.
	Holds int64
	// Within, unless it is nil, has the only keys that the borrower needs.
	Within schema.SpanSet
	// AuthRevision names the permissions that the hub's watchers were checked against.
	AuthRevision uint64

	compresses func(size int) bool // the lender's own; nil for none
	namesHuge  bool                // the same: the request's TakesHuge
}

var (
	errHugeRevision = errors.New("a revision is too large to send to a peer")
	errNotLending   = errors.New("this replica is behind too")
)

// A hugeRevision is errHugeRevision, with the event for which there was no more room.
type hugeRevision struct {
	revision int64
	key      string
}

func (hugeRevision) Error() string { return errHugeRevision.Error() }
func (hugeRevision) Unwrap() error { return errHugeRevision }

// appendEvents adds those of a Want's first revisions before end, and returns the first that it left out.
func appendEvents(b []byte, r backend.Reader, want Want, end int64, mostBytes int) (_ []byte, next int64, err error) {
	e := encoder{reader: r, writer: state.EventEncoder{ReferUpTo: want.Holds}}
	referred := 0 // about the bytes that the borrower will add
	next, err = readRevisions(historyIn(r), want.From, min(end, want.From+passEvents), passEvents,
		func(int64) bool { return len(b)+referred >= excerptBytes-excerptSlack || e.err != nil },
		func(event state.Event) {
			switch {
			case e.err != nil, want.Within != nil && !want.Within.Holds(event.Kv.Key):
			case len(b) > mostBytes:
				e.fail(hugeRevision{event.Kv.ModRevision, string(event.Kv.Key)})
			default:
				start := len(b)
				if start+referred >= excerptBytes { // so that the borrower adds little to a large revision
					e.writer.ReferUpTo = 0
				}
				b = e.append(b, event, want.PrevKV)
				if e.writer.Refers() {
					referred += len(b) - start
				}
			}
		})
	return b, next, cmp.Or(err, e.err)
}

// appendExcerpt answers a Want with whole revisions before end, as an encoded WatchResponse. Its header
// says through which, Fragment that there are more, CompactRevision that From is gone, and Canceled that it is huge.
// It also returns where the next one starts, or zero if this is the last.
func appendExcerpt(b []byte, r backend.Reader, want Want, end int64, mostBytes int) (_ []byte, next int64, err error) {
	mark := r.Mark()
	excerpt := newResponse(noWatchID, mark.Revision)
	switch {
	case want.From > mark.Revision:
	case want.From < mark.Floor:
		excerpt.CompactRevision = mark.Floor
	default:
		start := len(b)
		b, end, err = appendEvents(b, r, want, min(end, mark.Revision+1), mostBytes)
		switch huge, isHuge := errors.AsType[hugeRevision](err); {
		case isHuge && huge.revision > want.From:
			return appendExcerpt(b[:start], r, want, huge.revision, mostBytes)
		case isHuge && want.namesHuge && mostBytes >= largestExcerpt:
			b, excerpt.Header.Revision, excerpt.Canceled = b[:start], want.From-1, true
		case err != nil:
			return nil, 0, err
		case end <= mark.Revision:
			excerpt.Header.Revision, excerpt.Fragment, next = end-1, true, end
		}
	}
	b, err = proto.MarshalOptions{}.MarshalAppend(b, excerpt)
	return b, next, err
}

// A Lender reads events from this replica's file for the watchers of another. It runs on its callers' goroutines, and touches no watcher.
type Lender struct {
	// Memory is for the claims of [Lender.LendOutside].
	Memory *memory.Account

	pin   func() *backend.View
	ready func() bool
	turns *rate.Limiter

	changes changeLog
	grace   grace
	// backlogs has the views of the latest answers with referrals. A borrower that cannot resolve one asks again.
	backlogs grace
	// tails has a view for each revision whose pieces are being asked for.
	tails  backend.Pins
	recent recentKeys
}

// close lets go of every view, and keeps no more.
func (l *Lender) close() {
	l.grace.end()
	l.backlogs.end()
	l.tails.Close()
}

// newTurns lets a tenth of a second's requests come at once.
func newTurns() *rate.Limiter {
	perSecond := loansPerCore * cores.Most()
	return rate.NewLimiter(rate.Limit(perSecond), perSecond/10)
}

// Lend answers one request on a line: with a ruling, and then with every excerpt up to the
// present, as fast as the line takes them. All come from one view, so no compaction overtakes the borrower.
func (l *Lender) Lend(ctx context.Context, line Line, encoded []byte) error {
	if err := l.turns.Wait(ctx); err != nil {
		return err
	}
	var asked request
	if err := decode(encoded, &asked); err != nil {
		return err
	}
	view := l.pin()
	defer view.Release()
	events := view
	if asked.Want.From < view.Mark().Floor {
		events = l.backlogs.pin(asked.Want.From, func() *backend.View { view.Retain(); return view })
		defer events.Release()
	}
	r := ruling{At: checkpointOf(view), Floor: events.Mark().Floor}
	if r.At.AuthRevision == unknownAuth {
		return errNotLending
	}
	for early, tries := true, 0; early && tries < reportTries; tries++ {
		if r.Changed, early = l.changes.between(asked.Want.AuthRevision, r.At.AuthRevision); early {
			time.Sleep(reportPause)
		}
	}
	for _, c := range asked.Claims {
		r.Findings = append(r.Findings, c.check(view))
	}
	head, err := encode(r)
	if err != nil {
		return err
	}
	if compressing, ok := line.(CompressingLine); ok && asked.Unpacks {
		asked.Want.compresses = compressing.Compresses
	}
	asked.Want.namesHuge = asked.TakesHuge
	if asked.Want.Holds == 0 {
		_, err := l.send(line, head, events, asked.Want)
		return err
	}
	events.Retain()
	drop := l.backlogs.keep(events, func() {})
	excerpts, err := l.send(line, head, events, asked.Want)
	if excerpts > 1 || err != nil {
		time.AfterFunc(graceTime, drop) // the borrower may still be reading
	} else {
		drop()
	}
	return err
}

// send writes a ruling and the excerpts, and counts those.
func (l *Lender) send(line Line, ruling []byte, view *backend.View, want Want) (excerpts int, err error) {
	frames := [][]byte{ruling}
	err = eachExcerpt(view, want, func(excerpt []byte) error {
		if !l.ready() { // asked last, as reading may have found damage
			return errNotLending
		}
		err := line.WriteFrames(append(frames, excerpt)...)
		frames, excerpts = nil, excerpts+1
		return err
	})
	return excerpts, err
}
