// Package read decides every call that changes nothing: from this replica's file, through a peer, or not at all.
//
// A replica may be behind without knowing it, and is far behind while it fetches a snapshot. Peers then answer for it,
// so its clients see states that are newer than its own file. None of that may make an answer stale, or time go back.
//
//  1. A read pins one view and reads nothing else, and a scan reads one revision. Otherwise it could mix two files.
//  2. A linearizable read is decided at or above a read index (a committed index that a majority has confirmed) that
//     was asked for after the read arrived. An earlier one could miss a write that was acknowledged in between.
//  3. Every other call is decided at or above the replica's high-water mark: the newest state that it has shown any
//     client. While the file is older, such a call is made linearizable.
//  4. A restart forgets that mark, so the file decides nothing until a read index has found it up to date.
//  5. A denial comes only from a linearizable read, since clients take it as final.
//  6. A partial replica's file decides nothing outside its prefixes, where keys would seem not to exist. Such a call
//     is linearizable, and a peer answers it.
//
// README.md follows a read step by step.
package read

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
	"github.com/swapline/swapline/internal/workers"
)

// ErrBehind refuses a call that this replica cannot prove right. Clients retry it.
var ErrBehind = status.Error(codes.Unavailable, "swapline: this replica is catching up")

// Consistency says how new a read's answer must be.
type Consistency int

const (
	// Linearizable reads see every write acknowledged before they began.
	Linearizable Consistency = iota
	// Serializable reads see at least what this replica had shown before they began.
	Serializable
)

// Upstream is the rest of the cluster, as a voter or a read replica reaches it.
type Upstream interface {
	// ReadIndex returns an index that covers every write acknowledged before the
	// call. A round of so many reads waits for it, until ctx ends.
	ReadIndex(ctx context.Context, reads int, pace batch.Pace) (uint64, error)
	// Helper picks a replica that can answer in this one's place. Successive turns
	// spread the load, and hop counts those that have failed, below MaxHops.
	Helper(turn uint64, hop int) (peer.Address, bool)
	// Following reports whether entries arrive here about as soon as they are committed.
	Following() bool
	// RoundTrip is what one read index costs in round trips alone.
	RoundTrip() time.Duration
}

// Load is the replica's guard against overload, which reads both inform and obey.
type Load interface {
	// NoteRound takes how long a round needed to get its index, or by how much one that failed was overdue.
	NoteRound(took time.Duration, failed bool)
	// NoteDelay takes how long a round's reads then waited for their answers.
	NoteDelay(time.Duration)
	// Congested reports whether most voters find their rounds late.
	Congested() bool
	// PeersCold reports whether a read that was passed on would wait for a disk there too.
	PeersCold() bool
	// SocketDelay returns how long the reads that are taken now may have waited in their sockets.
	SocketDelay() time.Duration
	// Absence returns how much of that they may have waited for a connection that was greeted late.
	Absence() time.Duration
	// RefusalPause returns how long to keep back the refusal of reads that arrived then.
	RefusalPause(arrived time.Time) time.Duration
	// Refusal returns the error for a read that failed for want of other replicas.
	Refusal(why error, reads int) error
}

// Options connects a Reader to its replica.
type Options struct {
	Store *store.Store
	// Held, unless it is nil, has the only keys that are in the file.
	Held schema.SpanSet
	// Verdict says whether anything may be answered from the file, however new it is.
	Verdict  func() *health.Verdict
	Network  *peer.Network
	Upstream Upstream
	Load     Load
	// Memory is charged with the replies to peers.
	Memory *memory.Pool
	// ReadReplica is set if the replica's only helper is its upstream.
	ReadReplica     bool
	ElectionTimeout time.Duration
	// Thrift is how many times further apart relaxed rounds start than prompt ones.
	Thrift time.Duration
	// Forwarded counts the reads that are passed to a peer.
	Forwarded prometheus.Counter
	Metrics   prometheus.Registerer
}

// A Reader answers one replica's reads, and those that its peers forward.
type Reader struct {
	life        context.Context
	file        file
	highWater   highWater
	network     *peer.Network
	upstream    Upstream
	load        Load
	readReplica bool

	rounds *batch.Batcher[waiter]
	// local gathers serializable reads of one key, which need no round.
	local *batch.Batcher[KeyRead]
	// sharers answer the shares of large rounds.
	sharers *workers.Pool
	querier state.Querier
	memory  *memory.Pool
	pins    backend.Pins
	// copying has an element for each large value that is being read.
	copying   chan struct{}
	coldReads coldReads
	// yielding has one for each scan that is giving way.
	yielding chan struct{}
	// listers are the large lists that wait for a peer.
	listers crowd
	// rides counts the carriages that are under way.
	rides wait.Group
	// congestedAt is when a round last found the network congested, if one has.
	congestedAt atomic.Pointer[time.Time]
	remoteness  remoteness
	// turn spreads forwarded reads over the helpers.
	turn atomic.Uint64
	// forwarding counts the calls that are out with helpers.
	forwarding atomic.Int64

	roundCount, refused, forwarded prometheus.Counter
}

// New returns a Reader that works until life ends.
func New(life context.Context, o Options) *Reader {
	declare := metric.In(o.Metrics)
	r := &Reader{
		life: life, file: file{store: o.Store, held: o.Held, verdict: o.Verdict},
		network: o.Network, upstream: o.Upstream, load: o.Load, readReplica: o.ReadReplica,
		memory: o.Memory, copying: make(chan struct{}, max(cores.Most()/2, 2)),
		sharers:    workers.NewPool(),
		yielding:   make(chan struct{}, max(cores.Most()/2, 1)),
		roundCount: declare.Counter("swapline_read_rounds_total", "Read indexes asked for."),
		refused:    declare.Counter("swapline_refused_reads_total", "Reads refused for want of a leader, of a replica that is up to date or of a quick disk."),
		forwarded:  o.Forwarded,
	}
	r.remoteness.expected = o.ElectionTimeout >= slowNetworkTimeout
	r.rounds = batch.New(roundsApart(o.Thrift), r.runRound)
	r.local = batch.New(batch.Spacing{}, r.runLocal)
	return r
}

// Gather calls burst, and keeps the reads that it starts together.
func (r *Reader) Gather(burst func()) {
	r.local.Gather(func() { r.rounds.Gather(burst) })
}

// Drain returns once every read has been answered. It is for shutting down.
func (r *Reader) Drain() {
	r.local.Wait() // first, since its reads may go on to a round
	r.rounds.Wait()
	r.sharers.Close()
	r.rides.Close()
	r.pins.Close()
}
