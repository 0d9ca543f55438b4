package snapshot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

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

	sentBytes prometheus.Counter
	sends     *prometheus.CounterVec
}

// NewDonor returns a Donor.
func NewDonor(opts DonorOptions) *Donor {
	d := &Donor{opts: opts, patience: defaultPatience, slots: make(chan struct{}, maxSends)}
	declare := metric.In(opts.Metrics)
	d.sentBytes = declare.Counter("swapline_snapshot_sent_bytes_total", "Snapshot bytes put on the wire.")
	d.sends = declare.Counters("swapline_snapshot_sends_total", "Requests for this replica's file that have ended.", "result")
	declare.GaugeFunc("swapline_snapshot_sends_active", "Snapshots being sent.",
		func() float64 { return float64(len(d.slots)) })
	return d
}

// Serve answers one Fetch and closes conn. If the donor is already sending to
// two replicas it refuses at once, with ErrBusy.
func (d *Donor) Serve(ctx context.Context, conn net.Conn) (err error) {
	defer func() { d.sends.WithLabelValues(result(err)).Inc() }()
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()

	first, err := readFrame(&watchedConn{conn: conn, patience: d.patience}, make([]byte, maxTextSize))
	if err != nil {
		return fmt.Errorf("read a snapshot request: %w", err)
	}
	s := &sender{Donor: d, conn: conn}
	select {
	case d.slots <- struct{}{}:
		defer func() { <-d.slots }()
	default:
		return errors.Join(ErrBusy, s.write(frame{kind: busyFrame}))
	}
	if err = s.answer(ctx, first); err != nil {
		reason := []byte(err.Error())
		_ = s.write(frame{kind: refusalFrame, body: reason[:min(len(reason), maxTextSize)]}) // if anyone listens
	}
	return err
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

// A sender is one transfer, on the donor.
type sender struct {
	*Donor
	conn net.Conn

	mu     sync.Mutex
	broken error
	frames atomic.Int64
	bytes  atomic.Int64
}

func (s *sender) answer(ctx context.Context, first frame) error {
	asked, err := decode[request](first, requestFrame)
	if err != nil {
		return err
	}
	if asked.Version != protocolVersion {
		return fmt.Errorf("the receiver speaks snapshot protocol %d, and the donor %d", asked.Version, protocolVersion)
	}
	ctx, cancel := context.WithCancel(ctx)
	var reassuring sync.WaitGroup
	defer reassuring.Wait()
	defer cancel()
	reassuring.Go(func() {
		defer cancel()
		s.reassure(ctx)
	})
	return s.sendFile(ctx, asked.MinIndex)
}

func (s *sender) sendFile(ctx context.Context, minIndex uint64) error {
	began := time.Now()
	if err := s.opts.Ready(ctx, minIndex); err != nil {
		return err
	}
	image, err := s.opts.Backend.Checkpoint(ctx)
	if err != nil {
		return err
	}
	defer image.Release()
	if image.Mark().Index < minIndex {
		return fmt.Errorf("the donor's file is at index %d, before %d", image.Mark().Index, minIndex)
	}
	if err := s.write(encode(offerFrame, offer{Mark: image.Mark(), DonorTerm: s.opts.Term(), Size: image.Size()})); err != nil {
		return err
	}
	if err := s.sendPieces(ctx, image); err != nil {
		return err
	}
	if err := s.write(frame{kind: endFrame}); err != nil {
		return err
	}
	s.opts.Logger.Info("swap: send", "index", image.Mark().Index, "bytes", image.Size(),
		"duration", time.Since(began), "wire_bytes", s.bytes.Load())
	return nil
}

func (s *sender) sendPieces(ctx context.Context, image *backend.Checkpoint) error {
	read := func(ctx context.Context, pass func(frame) error) error {
		return image.Pieces(ctx, func(offset int64, piece []byte) error {
			return pass(frame{kind: rawFrame, offset: offset, body: piece})
		})
	}
	return relay{source: read, convert: pack, sink: s.write}.run(ctx)
}

// reassure tells the receiver that the donor is alive whenever it has nothing
// else to say. It returns when ctx ends or the receiver is gone.
func (s *sender) reassure(ctx context.Context) {
	for {
		before := s.frames.Load()
		if !wait.Sleep(ctx, s.patience.silence/5) {
			return
		}
		if s.frames.Load() == before && s.write(frame{kind: waitFrame}) != nil {
			return
		}
	}
}

func (s *sender) write(f frame) error {
	s.frames.Add(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.broken == nil { // else part of a frame may be on the wire
		s.broken = writeFrame(s.conn, f, s.patience.send)
		s.bytes.Add(int64(headerSize + len(f.body)))
		s.sentBytes.Add(float64(headerSize + len(f.body)))
	}
	return s.broken
}
