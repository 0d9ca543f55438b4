package replica

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/state"
)

func (r *Replica) wireWrites() {
	r.writes = write.New(write.Options{
		Courier: r.courier, Upstream: upstream{r}, Quota: r.quota, Memory: r.memory, Spacing: r.spacing(writeLingers),
		File: writtenFile{r.store}, Ledger: r.store.Applier.Ledger(), Witnesses: witnesses{r},
		CommitTime: renewals{r}.commitTime, Speed: func() (entry, commit time.Duration) { return r.node.Speed() }, // only a leader asks
		SmallJobs: r.config.SmallJobs,
		Show:      r.reads.ShowIndex, Throttle: &r.throttle, Forwarded: r.metrics.forwardedWrites, Throttled: r.metrics.throttledWrites,
	})
	metric.In(r.config.Metrics).GaugeFunc("swapline_job_running", "1 while a large write is being applied in steps, and other writes of keys wait.",
		func() float64 { return metric.Flag(r.writes.Job() != 0) })
	r.noteJob()
}

// noteJob tells the write path of the job in the published view.
func (r *Replica) noteJob() {
	view := r.PinLocal()
	defer view.Release()
	now, err := state.MilestoneOf(view)
	if err != nil {
		r.stop(err)
	}
	r.writes.NoteJob(now.Job)
}

// lingers are the spacings of relaxed batches, as multiples of [cores.Linger]: none at
// a light load, and so many milliseconds at a heavy one. A request waits half as long on average.
// behindOwn is the leader's while its last batch is being committed, and ends with that commit.
type lingers struct{ onLeader, behindOwn, elsewhere time.Duration }

// A batch that the leader proposes costs every voter a sync and several wake-ups, so commits
// pace them. One that is passed on costs two messages. Keep-alives wait again among the
// leader's writes. journal/write-waits.md and one-sync.md have what other spacings cost.
var (
	writeLingers   = lingers{behindOwn: 3}
	renewalLingers = lingers{onLeader: 1, elsewhere: 3}
)

func (r *Replica) spacing(l lingers) batch.Spacing {
	linger := func(onLeader, elsewhere time.Duration) func() time.Duration {
		return func() time.Duration {
			if r.leading() {
				return onLeader * cores.Linger()
			}
			return elsewhere * cores.Linger()
		}
	}
	s := batch.Spacing{Prompt: cores.MostLinger, Last: r.leading, Linger: linger(l.onLeader, l.elsewhere), Behind: linger(l.behindOwn, 0)}
	if thrift := r.thrift(); thrift > 1 {
		s.Relaxed = 2 * thrift * cores.MostLinger
	}
	return s
}

// Writes takes commands to the log.
func (r *Replica) Writes() *write.Path { return r.writes }

func (r *Replica) commitAndApply(ctx context.Context, command state.Command) error {
	result := r.writes.Commit(ctx, command)
	if result.Err != nil {
		return result.Err
	}
	return AsStatus(r.store.Applier.Await(ctx, result.Index))
}

// Write commits any request that state.Apply knows, and returns its reply.
func (r *Replica) Write(ctx context.Context, c state.Credential, req proto.Message) (proto.Message, error) {
	if reply, taken, err := r.migration.Forward(ctx, c, req); taken {
		return reply, err
	}
	if _, enables := req.(*pb.AuthEnableRequest); enables {
		if err := r.mayEnableAuth(ctx); err != nil {
			return nil, err
		}
	}
	command, err := state.Request(c, req)
	if err != nil {
		return nil, err
	}
	command.Bound(r.store.Version().OrOldest())
	result := r.writes.Commit(ctx, command)
	if compact, ok := req.(*pb.CompactionRequest); ok && compact.Physical && result.Err == nil {
		if r.store.Backend.AwaitSwept(ctx, compact.Revision) != nil {
			return nil, route.ErrUnknown
		}
	}
	return result.Message(), result.Err
}

func (u upstream) Propose(ctx context.Context, commands []state.Command) ([]state.Result, error) {
	if u.store.Disputed() && !commands[0].IsAudit() && !commands[0].IsStep() { // the replies would come from this state
		return nil, raftnode.ErrNotLeader
	}
	logged, version := make([]state.Command, len(commands)), u.store.Version()
	for i, command := range commands {
		if command.Stamped() && version < state.StampsSince { // its sender has applied the raise first
			return nil, raftnode.ErrNotLeader
		}
		logged[i] = command.WithoutTokens(version)
	}
	return u.node.Propose(ctx, logged)
}

func (u upstream) Forward(ctx context.Context, to peer.Address, pace batch.Pace, payload write.Payload) ([]byte, error) {
	header := u.callHeader(pace)
	body := payload.AppendTo(append(peer.Borrow(len(header)+payload.MostBytes()), header...))
	defer peer.Return(body) // the call has copied it
	return u.callUp(ctx, to, peer.CallWrite, body)
}

func (u upstream) FetchReply(ctx context.Context, from peer.Address, body []byte) ([]byte, error) {
	return u.network.Call(ctx, from, peer.CallReply, body)
}

// witnesses implements [write.Witnesses].
type witnesses struct{ *Replica }

func (w witnesses) Committed() uint64 { return max(w.store.Applier.Applied(), w.health.Newest()) }

func (w witnesses) Trusted() bool { return w.Verdict().TrustsFile() }

func (w witnesses) AskFate(ctx context.Context, witness peer.Address, question []byte) ([]byte, error) {
	return w.network.Call(ctx, witness, peer.CallFate, question)
}
