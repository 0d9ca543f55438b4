package apply

// A replica whose forwarded batch got no reply can read its fate in the log. The
// batch may be proposed only in one term, and terms never fall along the log. So
// once an entry of a later term is applied, whatever has not been met never will be.
//
// That proof needs every entry since the batch was sent. A replica that expects to
// get a file in their place has its batches witnessed: all replicas note their
// results, and any that has missed none of those entries can give the proof.

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"sort"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// notesBytes holds the results of some 30,000 puts, or less under a memory limit.
	notesBytes = 4 << 20
	// noteOverhead allows for the spare half of the list.
	noteOverhead = 96
	// largestReplyShare is the part of notesBytes that one reply may take.
	largestReplyShare = 8
)

// ErrSuperseded ends the wait for a reply from a leader that has been replaced.
var ErrSuperseded = errors.New("a later term has a leader")

// A Question asks what became of a batch.
type Question struct {
	Batch, Term uint64
	// After is an index that was committed before the batch was sent.
	After uint64
}

// Findings are what one replica knows of a batch.
type Findings struct {
	Applied []Finding
	// Complete says that no other command of the batch has been applied, or ever will be.
	Complete bool
}

// A Finding is one command that was applied. Its result has no index if it was not kept.
type Finding struct {
	Place  uint32
	Result state.Result
}

// A Ledger follows stamped commands through the applier.
type Ledger struct {
	mu sync.Mutex
	// term is that of the last published entry. Only the applier changes it, and then closes newTerm.
	term    uint64
	newTerm chan struct{}
	// led is the latest term that is known to have had a leader.
	led      uint64
	attempts map[uint64]*Attempt // by batch

	// notes are in the log's order, and have every witnessed command after the index notedAfter.
	notes      []note
	notedAfter uint64
	noteBytes  int64
}

// A note is the result of a witnessed command.
type note struct {
	index, batch uint64
	place        uint32
	result       []byte // nil if it was too large
}

// An Attempt is a batch that this replica has forwarded once.
type Attempt struct {
	Question
	ledger  *Ledger
	abandon context.CancelCauseFunc

	// These are guarded by ledger.mu.
	found Findings
	// skipped is set once a file has replaced entries that the batch may be among.
	skipped bool
	news    wait.Signal // nil until somebody waits
}

// Open begins an attempt, before its batch is sent to the leader of a term. It returns
// nil if that term is unknown or over. If it ends later, abandon is given ErrSuperseded.
func (l *Ledger) Open(term, after uint64, abandon context.CancelCauseFunc) *Attempt {
	var batch [8]byte
	_, _ = rand.Read(batch[:]) // it never fails
	a := &Attempt{Question: Question{binary.BigEndian.Uint64(batch[:]), term, after}, ledger: l, abandon: abandon}
	l.mu.Lock()
	defer l.mu.Unlock()
	if term == 0 || term < l.led {
		return nil
	}
	if l.attempts == nil {
		l.attempts = map[uint64]*Attempt{}
	}
	l.attempts[a.Batch] = a
	return a
}

// Close ends the watch for the batch.
func (a *Attempt) Close() {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	delete(a.ledger.attempts, a.Batch)
}

// Findings returns what this replica's own applier has shown, and a signal of more.
// If skipped is set they will never be complete.
func (a *Attempt) Findings() (found Findings, skipped bool, news wait.Signal) {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	if a.news == nil {
		a.news = wait.NewSignal()
	}
	return a.found, a.skipped, a.news
}

func (a *Attempt) tell() {
	if a.news != nil {
		a.news.Raise()
	}
}

// Supersede abandons the attempts from before a term that has a leader.
func (l *Ledger) Supersede(term uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.supersede(term)
}

func (l *Ledger) supersede(term uint64) {
	l.led = max(l.led, term)
	for _, a := range l.attempts {
		if a.Term < term {
			a.abandon(ErrSuperseded)
		}
	}
}

// ReportFate answers a question about a witnessed batch, once a later term is applied or ctx ends.
func (l *Ledger) ReportFate(ctx context.Context, q Question) Findings {
	l.mu.Lock()
	for l.term <= q.Term && ctx.Err() == nil {
		newTerm := l.newTerm
		l.mu.Unlock()
		select {
		case <-newTerm:
		case <-ctx.Done():
		}
		l.mu.Lock()
	}
	notes, found := l.notes, Findings{Complete: l.term > q.Term && l.notedAfter <= q.After}
	l.mu.Unlock()

	// A note never changes, so the applier need not wait for this.
	for _, n := range notes[sort.Search(len(notes), func(i int) bool { return notes[i].index > q.After }):] {
		if n.batch == q.Batch {
			f := Finding{Place: n.place}
			if f.Result.UnmarshalBinary(n.result) != nil {
				f.Result = state.Result{}
			}
			found.Applied = append(found.Applied, f)
		}
	}
	return found
}

// claim asks for the results of this replica's attempts, and of witnessed commands.
func (l *Ledger) claim(entries []Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range entries {
		stamp, ok := entries[i].Command.Stamp()
		if !ok || !stamp.Witnessed && l.attempts[stamp.Batch] == nil {
			continue
		}
		proposer := entries[i].Done
		entries[i].Done = func(result state.Result) {
			l.record(stamp, result)
			if proposer != nil {
				proposer(result)
			}
		}
	}
}

func (l *Ledger) record(stamp state.Stamp, result state.Result) {
	if result.Index == 0 { // it came with a file
		return
	}
	var encoded []byte
	if stamp.Witnessed && int64(proto.Size(result.Reply)) <= memory.Budget(notesBytes)/largestReplyShare {
		encoded, _ = result.AppendBinary(nil) // nil on an error
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if a := l.attempts[stamp.Batch]; a != nil {
		a.found.Applied = append(a.found.Applied, Finding{stamp.Place, result})
		a.tell()
	}
	if stamp.Witnessed {
		l.keep(note{result.Index, stamp.Batch, stamp.Place, encoded})
	}
}

func (n note) size() int64 { return int64(cap(n.result)) + noteOverhead }

// keep adds a note. If there is no room for it, it first forgets the older half.
func (l *Ledger) keep(n note) {
	if room := memory.Budget(notesBytes); l.noteBytes+n.size() > room {
		for ; l.noteBytes > room/2; l.notes = l.notes[1:] {
			l.noteBytes -= l.notes[0].size()
			l.notedAfter = max(l.notedAfter, l.notes[0].index)
		}
		l.notes = append([]note(nil), l.notes...)
	}
	l.notes, l.noteBytes = append(l.notes, n), l.noteBytes+n.size()
}

// reach is told the term of each published view, after the results in it.
func (l *Ledger) reach(term uint64) {
	if term == l.term {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range l.attempts {
		if a.Term < term && !a.skipped {
			a.found.Complete = true
			a.tell()
		}
	}
	l.supersede(term)
	close(l.newTerm)
	l.term, l.newTerm = term, make(chan struct{})
}

// skipTo is told of a state whose entries were not applied here.
func (l *Ledger) skipTo(mark backend.Mark) {
	l.mu.Lock()
	for _, a := range l.attempts {
		if mark.Index > a.After && mark.Term >= a.Term && !a.found.Complete {
			a.skipped = true
			a.tell()
		}
	}
	l.notedAfter = mark.Index
	l.mu.Unlock()
	l.reach(mark.Term)
}

// begin starts at the state of an opened or founded file.
func (l *Ledger) begin(mark backend.Mark) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.newTerm == nil {
		l.newTerm = make(chan struct{})
	}
	l.term, l.led, l.notedAfter = mark.Term, mark.Term, mark.Index
}
