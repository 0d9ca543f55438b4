package snapshot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// ReceiverOptions configure a Receiver.
type ReceiverOptions struct {
	Backend *backend.Handle
	// WholeFiles takes nothing from the old file. It is off because that only costs bytes and time. Turn it on to
	// measure the worst case, or to make a transfer last; see journal/decisions/swap/sending-the-difference.md.
	WholeFiles bool
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
}

// A File is a fetched snapshot. The caller must Commit or Discard it.
type File struct {
	*backend.Staged
	// DonorTerm is the donor's raft term, no earlier than the file's last entry.
	DonorTerm uint64
}

// The phases of a Fetch.
const (
	PhaseWaiting   = "waiting"
	PhaseReceiving = "receiving"
	PhaseVerifying = "verifying"
)

// Progress is how far a Fetch has got. It is zero between fetches.
type Progress struct {
	Active          bool
	Phase           string
	Index           uint64
	Received, Total int64 // bytes of the file, whether sent or skipped
	Started         time.Time
}

// A Receiver fetches files from donors, one at a time.
type Receiver struct {
	opts     ReceiverOptions
	patience patience
	fetches  *prometheus.CounterVec
	resumed  prometheus.Counter
	filled   prometheus.Counter
	shelf    shelf
	// precedence is set before the first Fetch.
	precedence precedence
	// silences counts the fetches that have met silence since one last succeeded.
	silences int
	arrived  atomic.Int64

	mu       sync.Mutex
	progress Progress
}

// NewReceiver returns a Receiver.
func NewReceiver(opts ReceiverOptions) *Receiver {
	r := &Receiver{opts: opts, patience: defaultPatience}
	declare := metric.In(opts.Metrics)
	r.fetches = declare.Counters("swapline_snapshot_fetches_total", "Attempts to fetch a snapshot that have ended.", "result")
	r.fetches.WithLabelValues("failed") // an alert counts these from the first
	r.resumed = declare.Counter("swapline_snapshot_resumed_total", "Broken transfers that went on from where they had got to.")
	r.filled = declare.Counter("swapline_snapshot_reused_bytes_total", "Bytes of snapshots that came from this replica's old file, and not over the link.")
	declare.GaugeFunc("swapline_snapshot_transfer_received_bytes", "How much of the snapshot being fetched has arrived.",
		func() float64 { return float64(r.Progress().Received) })
	declare.GaugeFunc("swapline_snapshot_transfer_size_bytes", "Size of the snapshot being fetched, or zero.",
		func() float64 { return float64(r.Progress().Total) })
	return r
}

// GiveWayTo slows the start of each transfer while urgent reports true. It must be called before any Fetch.
func (r *Receiver) GiveWayTo(urgent func() bool) { r.precedence.urgent = urgent }

// Progress reports on the running Fetch.
func (r *Receiver) Progress() Progress {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.progress
}

// Arrived counts the bytes that have come from donors. Unlike Progress, it moves within a piece.
func (r *Receiver) Arrived() int64 { return r.arrived.Load() }

func (r *Receiver) update(change func(*Progress)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.progress)
}

// Fetch gets a file at minIndex or later from the donor on conn, and closes
// conn. Its errors never match vfs.ErrDamaged: a bad file is ErrCorrupt, and
// the fault of the donor or the link. If an earlier Fetch from that donor broke
// off, this one may get only the rest.
func (r *Receiver) Fetch(ctx context.Context, conn net.Conn, minIndex uint64) (File, error) {
	memory.NoteSwap()
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	r.update(func(p *Progress) { *p = Progress{Active: true, Phase: PhaseWaiting, Started: time.Now()} })
	defer r.update(func(p *Progress) { *p = Progress{} })

	t := &transfer{
		Receiver: r, from: &watchedConn{conn: conn, patience: r.patience.on(conn, r.silences), arrived: &r.arrived},
		basis: r.opts.Backend.Basis(), buffer: make([]byte, backend.MaxPiece), file: r.shelf.take(),
	}
	file, err := t.run(ctx, minIndex)
	if err == nil {
		r.silences = 0
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		r.silences++
	}
	if !errors.Is(err, errNewCourse) {
		r.fetches.WithLabelValues(result(err)).Inc()
	}
	switch {
	case err == nil:
		return file, nil
	case ctx.Err() != nil:
		err = ctx.Err()
	case errors.Is(err, vfs.ErrDamaged):
		err = fmt.Errorf("%w: %s", ErrCorrupt, err.Error())
	}
	return File{}, fmt.Errorf("fetch a snapshot: %w", err)
}

// A transfer is one Fetch.
type transfer struct {
	*Receiver
	from   *watchedConn
	basis  *backend.Basis
	buffer []byte
	file   *partial // nil until there is one
}

func (t *transfer) run(ctx context.Context, minIndex uint64) (File, error) {
	offered, err := t.ask(minIndex)
	if err != nil {
		t.shelve()
		return File{}, err
	}
	t.from.reassures = offered.Resume.Able
	broke, err := t.receive(ctx, offered)
	if offered.Resume.Able {
		if broke {
			t.file.broken = err
			t.shelve()
			return File{}, err
		}
		_ = writeFrame(t.from.conn, frame{kind: endFrame}, t.from.patience.silence) // or the donor finds out later
	}
	if t.file != nil {
		defer t.file.staging.Discard()
	}
	if err != nil {
		return File{}, err
	}
	return t.verify(ctx, offered)
}

// shelve keeps the file, if there is one, for the next Fetch.
func (t *transfer) shelve() {
	if p := t.file; p != nil {
		t.shelf.put(p, t.patience.keepAfter(p.spent())-time.Since(p.advanced))
	}
}

func (t *transfer) ask(minIndex uint64) (offer, error) {
	asking := request{Version: protocolVersion, MinIndex: minIndex, Resume: resumption{Able: true}}
	var wholeUntil int64
	if p := t.file; p != nil {
		asking.Resume.Ticket, asking.Resume.Offset, p.promising = p.offer.Resume.Ticket, p.offset, false
		wholeUntil, p.course.sample = p.course.wholeUntil, sample{}
	}
	if !t.opts.WholeFiles {
		asking.Held = t.basis.Held(wholeUntil)
	}
	if err := writeFrame(t.from.conn, encode(requestFrame, asking), t.from.patience.silence); err != nil {
		return offer{}, err
	}
	answer, err := t.next()
	if err != nil {
		return offer{}, err
	}
	offered, err := decode[offer](answer, offerFrame)
	if err == nil && offered.Mark.Index < minIndex {
		err = fmt.Errorf("%w: index %d was offered, and %d asked for", ErrCorrupt, offered.Mark.Index, minIndex)
	}
	return offered, err
}

// accept makes t.file the file that is offered.
func (t *transfer) accept(offered offer) error {
	if p := t.file; p != nil && offered.Resume.Ticket == p.offer.Resume.Ticket {
		t.resumed.Inc()
		t.opts.Logger.Info("swap: resume", "index", offered.Mark.Index, "bytes", offered.Size, "offset", p.offset, "reason", p.broken)
		return nil
	} else if p != nil {
		p.staging.Discard()
		t.file = nil
	}
	staging, err := t.opts.Backend.Stage(offered.Size)
	if err != nil {
		return err
	}
	t.file = &partial{staging: staging, offer: offered, began: time.Now(), advanced: time.Now()}
	t.opts.Logger.Info("swap: receive", "index", offered.Mark.Index, "bytes", offered.Size)
	return nil
}

// receive writes pieces to the file until the donor says that it is complete.
// broke says that nothing failed but the connection.
func (t *transfer) receive(ctx context.Context, offered offer) (broke bool, err error) {
	if err := t.accept(offered); err != nil {
		return false, err
	}
	file, start := t.file, t.file.offset
	t.update(func(p *Progress) {
		p.Phase, p.Index, p.Received, p.Total = PhaseReceiving, offered.Mark.Index, start, offered.Size
	})
	var unwritten error
	write := func(f frame) error {
		memory.NoteSwap()
		time.Sleep(t.precedence.pause(time.Since(file.began)))
		unwritten = t.write(f)
		return unwritten
	}
	switch err := (relay{source: t.readPieces, convert: t.open, sink: write, rank: cores.CatchUp}).run(ctx); {
	case errors.Is(err, errNewCourse):
		file.promising = true
		return true, err
	case err != nil:
		file.promising = file.offset > start && !errors.Is(err, errTooSlow)
		return t.from.failure != nil && unwritten == nil && !errors.Is(err, ErrCorrupt), err
	}
	return false, file.staging.Skip(offered.Size - file.offset)
}

// open returns the bytes of the file that a frame stands for. An outline that
// cannot be filled in becomes a refusal, so that all before it is written first.
func (t *transfer) open(f frame, scratch *[]byte) (frame, error) {
	if f.kind != outlineFrame {
		return unpack(f, scratch)
	}
	extent, err := t.basis.Fill(*scratch, f.body)
	if err != nil {
		return frame{refusalFrame, f.offset, []byte(err.Error())}, nil //nolint:nilerr // write acts on it
	}
	*scratch = extent
	return frame{outlineFrame, f.offset, extent}, nil
}

// write adds a raw frame to the file, or what open has returned.
func (t *transfer) write(f frame) error {
	file := t.file
	if f.kind == refusalFrame {
		if f.offset != file.offset || f.offset < file.course.wholeUntil {
			return fmt.Errorf("%w: an outline that was not asked for", ErrCorrupt)
		}
		file.course.detour(f.offset)
		t.opts.Logger.Warn("part of the snapshot cannot be made from the old file, and is fetched whole", "offset", f.offset, "reason", string(f.body))
		return errNewCourse
	}
	if err := file.write(f); err != nil {
		return err
	}
	t.update(func(p *Progress) { p.Phase, p.Received = PhaseReceiving, file.offset })
	outlined := f.kind == outlineFrame
	if outlined {
		t.basis.Pass(f.body)
		t.filled.Add(float64(len(f.body)))
	}
	t.basis.Yield(file.staging)
	if file.course.review(sample{file.advanced, file.offset, t.basis.DiskWait()}, outlined, t.patience.trial) {
		return fmt.Errorf("%w: %s", errNewCourse, file.course.reason())
	}
	return nil
}

func (t *transfer) verify(ctx context.Context, offered offer) (File, error) {
	t.update(func(p *Progress) { p.Phase, p.Received = PhaseVerifying, p.Total })
	staged, err := t.file.staging.Finish(ctx)
	if err != nil {
		return File{}, err
	}
	if stored := staged.Mark(); stored != offered.Mark {
		staged.Discard()
		return File{}, fmt.Errorf("%w: the file holds %+v, and was offered as %+v", ErrCorrupt, stored, offered.Mark)
	}
	return File{Staged: staged, DonorTerm: offered.DonorTerm}, nil
}

func (t *transfer) readPieces(_ context.Context, pass func(frame) error) error {
	for {
		f, err := t.next()
		if err != nil || f.kind == endFrame {
			return err
		}
		if len(f.body) == 0 {
			return fmt.Errorf("%w: an empty frame of kind %d", ErrCorrupt, f.kind)
		}
		if f.kind == outlineFrame { // which is short, and worth a whole extent
			t.from.newWindow()
		}
		if err := pass(f); err != nil {
			return err
		}
	}
}

// next returns the donor's next frame that is neither a wait nor a refusal.
func (t *transfer) next() (frame, error) {
	for waits := 1; ; waits++ {
		f, err := readFrame(t.from, t.buffer)
		switch {
		case err != nil:
			return f, err
		case f.kind == busyFrame:
			return f, ErrBusy
		case f.kind == refusalFrame:
			return f, fmt.Errorf("%w: %q", ErrRefused, f.body[:min(len(f.body), maxTextSize)])
		case f.kind != waitFrame:
			return f, nil
		}
		if waits > t.patience.waits {
			return f, fmt.Errorf("%w: the sender is alive but sends nothing", ErrStalled)
		}
		t.from.newWindow()
		t.update(func(p *Progress) { p.Phase = PhaseWaiting })
	}
}
