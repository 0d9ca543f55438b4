package snapshot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// maxSends is how many replicas one donor serves at once. More would only
	// share its link, and each would pin the file for longer.
	maxSends = 2
	// maxTextSize bounds a request, of any version, and a refusal's reason.
	maxTextSize = 1 << 10
)

// DonorOptions configure a Donor.
type DonorOptions struct {
	Backend *backend.Handle
	// Ready waits until minIndex is applied, or says why this replica must not
	// send its file.
	Ready func(ctx context.Context, minIndex uint64) error
	// Term returns the replica's raft term. It is read after the file is pinned.
	Term    func() uint64
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// A Donor sends this replica's file to others.
type Donor struct {
	opts     DonorOptions
	patience patience
	slots    chan struct{}
	loans    loans
	lastSent atomic.Pointer[time.Time]

	sentBytes prometheus.Counter
	sends     *prometheus.CounterVec
}

// NewDonor returns a Donor.
func NewDonor(opts DonorOptions) *Donor {
	d := &Donor{opts: opts, patience: defaultPatience, slots: make(chan struct{}, maxSends)}
	d.loans.byTicket = map[uint64]*loan{}
	declare := metric.In(opts.Metrics)
	d.sentBytes = declare.Counter("swapline_snapshot_sent_bytes_total", "Snapshot bytes put on the wire.")
	d.sends = declare.Counters("swapline_snapshot_sends_total", "Requests for this replica's file that have ended.", "result")
	declare.GaugeFunc("swapline_snapshot_sends_active", "Snapshots being sent.",
		func() float64 { return float64(len(d.slots)) })
	return d
}

// LastSent returns when any send last made progress.
func (d *Donor) LastSent() time.Time {
	if at := d.lastSent.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

// Hold returns the index of the oldest file that is being sent or can be resumed,
// or the highest number if there is none. Its receiver needs the log after that.
func (d *Donor) Hold() uint64 {
	d.loans.mu.Lock()
	defer d.loans.mu.Unlock()
	hold := uint64(math.MaxUint64)
	for _, l := range d.loans.byTicket {
		hold = min(hold, l.image.Mark().Index)
	}
	return hold
}

// Serve answers one Fetch and closes conn. If the donor is already sending to
// two replicas it refuses at once, with ErrBusy.
func (d *Donor) Serve(ctx context.Context, conn net.Conn) (err error) {
	defer func() { d.sends.WithLabelValues(result(err)).Inc() }()
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()

	// The request follows the handshake, whose answer may have queued on a slow link.
	first, err := readFrame(&watchedConn{conn: conn, patience: d.patience.on(conn, maxDoublings)}, make([]byte, maxTextSize))
	if err != nil {
		return fmt.Errorf("read a snapshot request: %w", err)
	}
	s := &sender{Donor: d, conn: conn, finished: make(chan struct{})}
	defer close(s.finished)
	if s.asked, err = decodeRequest(first); err != nil {
		return s.refuse(err)
	}
	if !d.loans.interrupt(s.asked.Resume.Ticket, d.patience.beat()) {
		return s.refuse(errors.New("the sender is still waiting for its disk"))
	}
	select {
	case d.slots <- struct{}{}:
		defer func() { <-d.slots }()
	default:
		return errors.Join(ErrBusy, s.write(frame{kind: busyFrame}))
	}
	return s.answer(ctx)
}

func decodeRequest(f frame) (request, error) {
	asked, err := decode[request](f, requestFrame)
	if err == nil && asked.Version != protocolVersion {
		err = fmt.Errorf("the receiver speaks snapshot protocol %d, and the sender %d", asked.Version, protocolVersion)
	}
	return asked, err
}

// result is the label under which a transfer is counted.
func result(err error) string {
	switch {
	case err == nil:
		return "ok"
	case errors.Is(err, ErrBusy):
		return "busy"
	default:
		return "failed"
	}
}

// A sender is one connection of a transfer, on the donor.
type sender struct {
	*Donor
	conn     net.Conn
	asked    request
	finished chan struct{}

	mu     sync.Mutex
	broken error
	bytes  int64
}

func (s *sender) answer(ctx context.Context) error {
	l, from, err := s.borrow(ctx)
	if err != nil {
		return s.refuse(err)
	}
	heard := make(chan error, 1)
	go func() { heard <- s.listen() }()
	if err = s.send(ctx, l, from); err != nil {
		err = s.refuse(err)
	}
	broken := <-heard
	if broken == nil {
		s.loans.end(l)
		return err
	}
	s.loans.park(l, s.patience.keepAfter(time.Since(l.began)))
	if err != nil && errors.Is(broken, ErrStalled) {
		return broken // which is why the connection was closed under the send
	}
	return err
}

// borrow returns the image to send, and the offset to start from.
func (s *sender) borrow(ctx context.Context) (l *loan, from int64, err error) {
	least := s.asked.MinIndex
	if l = s.loans.resume(s.asked.Resume.Ticket, s); l != nil {
		if l.image.Mark().Index >= least {
			return l, s.asked.Resume.Offset, nil
		}
		s.loans.end(l)
	}
	ctx, stop := s.reassure(ctx)
	defer stop()
	if err := s.opts.Ready(ctx, least); err != nil {
		return nil, 0, err
	}
	image, err := s.opts.Backend.Checkpoint(ctx)
	if err != nil {
		return nil, 0, err
	}
	image.ForTransfer()
	if index := image.Mark().Index; index < least {
		image.Release()
		return nil, 0, fmt.Errorf("the sender's file is at index %d, before %d", index, least)
	}
	return s.loans.open(image, s), 0, nil
}

func (s *sender) send(ctx context.Context, l *loan, from int64) error {
	offered := offer{
		Mark: l.image.Mark(), DonorTerm: s.opts.Term(), Size: l.image.Size(),
		Resume: resumption{Able: true, Ticket: l.ticket, Offset: from},
	}
	if err := s.write(encode(offerFrame, offered)); err != nil {
		return err
	}
	// The donor does not reassure between pieces, so that a disk that hangs is heard as silence.
	packing := peer.NewBulkBudget(s.conn)
	read := func(ctx context.Context, pass func(frame) error) error {
		return l.image.Difference(ctx, from, s.asked.Held,
			func(offset int64, piece []byte) error { return pass(frame{kindFor(piece, packing), offset, piece}) },
			func(offset int64, outline []byte) error { return pass(frame{outlineFrame, offset, outline}) })
	}
	if err := (relay{source: read, convert: pack, sink: s.write, rank: cores.Upkeep}).run(ctx); err != nil {
		return err
	}
	if err := s.write(frame{kind: endFrame}); err != nil {
		return err
	}
	s.opts.Logger.Info("swap: send", "index", offered.Mark.Index, "bytes", offered.Size,
		"duration", time.Since(l.began), "wire_bytes", s.bytes)
	return nil
}

// reassure tells the receiver that the donor is alive, until stop is called. The
// context that it returns also ends if the receiver is gone.
func (s *sender) reassure(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var reassuring sync.WaitGroup
	reassuring.Go(func() {
		for wait.Sleep(ctx, s.patience.beat()) {
			if err := s.write(frame{kind: waitFrame}); err != nil {
				cancel(err)
			}
		}
	})
	return ctx, func() { cancel(nil); reassuring.Wait() }
}

// listen hears the receiver, until that is silent or gone, and closes
// the connection. It returns nil if the receiver said that it wants no more.
func (s *sender) listen() error {
	defer s.conn.Close()
	for {
		if err := s.conn.SetReadDeadline(time.Now().Add(s.patience.send)); err != nil {
			return err
		}
		if f, err := readFrame(s.conn, nil); err != nil || f.kind != waitFrame {
			return stalledIfLate(err)
		}
		_ = s.conn.SetWriteDeadline(time.Now().Add(s.patience.send)) // the write in progress is getting through
	}
}

// refuse gives the reason to the receiver, if it listens, and returns it.
func (s *sender) refuse(reason error) error {
	text := []byte(reason.Error())
	_ = s.write(frame{kind: refusalFrame, body: text[:min(len(text), maxTextSize)]})
	return reason
}

func (s *sender) write(f frame) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.broken == nil { // else part of a frame may be on the wire
		s.broken = writeFrame(s.conn, f, s.patience.send)
		s.bytes += int64(headerSize + len(f.body))
		s.sentBytes.Add(float64(headerSize + len(f.body)))
	}
	if s.broken == nil {
		s.lastSent.Store(new(time.Now()))
	}
	return s.broken
}
