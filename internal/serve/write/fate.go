package write

// A forwarded batch is stamped with an ID and with the one term in which it may be
// proposed. If its reply is lost, the log decides (see apply/ledger.go): a command
// that is there gets its result, and one that never can be is sent again.
//
// Only the replica that stamped a command does that. Those that relay it tell that
// replica what they know, and never change the stamp.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/apply"
)

const (
	// fateWait is how long a peer that is asked for a fate waits for a later term.
	fateWait = 100 * time.Millisecond
	// askLimit, plus a round trip, gives up on a peer that is asked.
	askLimit = 3 * fateWait
	// doubtPause is the time between two looks at a batch of which there is no news.
	doubtPause = 20 * time.Millisecond
	// steadyTimeouts is how many election timeouts a leader must outlast a lost reply
	// before no later term is expected. By then one that had failed would be gone.
	steadyTimeouts = 2
)

// Fates is how a Path learns what became of its batches.
type Fates struct {
	Ledger *apply.Ledger
	// Stamps reports whether the cluster's version allows them.
	Stamps func() bool
	// Committed returns an index that has been committed.
	Committed func() uint64
	// Following reports whether this replica has caught up, and so needs no witness.
	Following func() bool
	// Ask has one peer after another call [Path.ReportFate].
	Ask func(ctx context.Context, try int, question []byte) (reply []byte, err error)
}

// A Payload is the commands of one call.
type Payload struct {
	commands []state.Command
	// stamp is for the commands that have none, unless its term is zero.
	stamp state.Stamp
}

// AppendTo encodes the payload for [Path.Serve]. The commands themselves stay as
// they are: one that was proposed here earlier may still be on its way to a follower.
func (p Payload) AppendTo(b []byte) []byte {
	size := 0
	for _, command := range p.commands {
		size += binary.MaxVarintLen32 + len(command) + state.StampBytes
	}
	b = slices.Grow(b, size)
	for place, command := range p.commands {
		if _, stamped := command.Stamp(); stamped || p.stamp.Term == 0 {
			b = protowire.AppendBytes(b, command)
		} else {
			p.stamp.Place = uint32(place)
			b = command.AppendStamped(protowire.AppendVarint(b, uint64(len(command)+state.StampBytes)), p.stamp)
		}
	}
	return b
}

// watchTerms has calls abandoned as soon as a later term has a leader. A silent
// leader would keep them until its link is given up.
func (p *Path) watchTerms() {
	way, valid := p.opts.Courier.Routes.Get()
	if way.Leader != 0 {
		p.opts.Fates.Ledger.Supersede(way.Term)
	}
	context.AfterFunc(valid, p.watchTerms)
}

// returnMisdirected refuses the relayed writes that the leader at the end of a way
// cannot take. Only their sender may stamp them for another term.
func (d *delivery) returnMisdirected(way route.Route) {
	d.writes = slices.DeleteFunc(d.writes, func(w write) bool {
		misdirected := !w.command.ProposableIn(way.Term)
		if misdirected {
			d.finish(w, state.Result{Err: rpctypes.ErrGRPCNotLeader})
		}
		return misdirected
	})
}

// forwardStamped sends the commands of d's writes once, and settles each by the reply or by its fate.
func (d *delivery) forwardStamped(ctx context.Context, way route.Route, commands []state.Command) error {
	fates := d.opts.Fates
	attempt := fates.Ledger.Open(way.Term, fates.Committed(), d.cancel)
	if attempt == nil {
		return rpctypes.ErrGRPCNotLeader
	}
	defer attempt.Close()
	stamp := state.Stamp{Batch: attempt.Batch, Term: attempt.Term, Witnessed: !fates.Following()}

	results, err := d.call(ctx, way.Upstream, Payload{commands, stamp})
	switch {
	case errors.Is(err, peer.ErrNotSent) || route.Refused(err):
		return err
	case err != nil:
		results = slices.Repeat([]state.Result{{Err: route.ErrUnknown}}, len(commands))
	case !slices.ContainsFunc(results, unknown):
		return d.settle(results)
	}

	doubt := doubt{delivery: delivery{Path: d.Path, Info: d.Info}, attempt: attempt, witnessed: stamp.Witnessed}
	err = d.settle(doubt.takeFrom(d, results))
	doubt.resolve()
	err = cmp.Or(doubt.settle(doubt.results), err)
	d.writes = append(d.writes, doubt.writes...)
	return err
}

func unknown(r state.Result) bool { return r.Err != nil && errors.Is(r.Err, route.ErrUnknown) }

// A doubt is the writes that were stamped for one attempt, and whose outcome no reply has told.
type doubt struct {
	delivery
	attempt   *apply.Attempt
	witnessed bool

	// Each write has an entry in these.
	places  []uint32 // rising
	applied []bool
	results []state.Result
	// complete is set once applied lacks nothing.
	complete bool
}

// takeFrom moves the writes that are in doubt out of a delivery, and returns the results of the others.
func (d *doubt) takeFrom(from *delivery, results []state.Result) (others []state.Result) {
	all := from.writes
	from.writes = nil
	for place, w := range all {
		if _, relayed := w.command.Stamp(); relayed || !unknown(results[place]) {
			from.writes, others = append(from.writes, w), append(others, results[place])
		} else {
			d.writes, d.places, d.results = append(d.writes, w), append(d.places, uint32(place)), append(d.results, results[place])
		}
	}
	d.applied = make([]bool, len(d.writes))
	return others
}

// resolve replaces each result that can be learnt. A write that can never be applied gets a refusal.
// Timers decide only when to ask, and when to leave an outcome unknown.
func (d *doubt) resolve() {
	ctx, cancel, timer := d.withLimit()
	defer cancel(nil)
	defer timer.Stop()
	courier, began := d.opts.Courier, time.Now()
	for try := 0; ctx.Err() == nil; try++ {
		found, skipped, news := d.attempt.Findings()
		if d.learn(found) || skipped && !d.witnessed {
			return
		}
		way, valid := courier.Routes.Get()
		if d.witnessed && way.Leader != 0 && d.learn(d.ask(ctx, valid, try)) {
			return
		}
		if way.Leader != 0 && way.Term == d.attempt.Term && valid.Err() == nil && time.Since(began) > steadyTimeouts*courier.ElectionTimeout {
			return
		}
		select {
		case <-news:
		case <-valid.Done():
		case <-time.After(doubtPause):
		case <-ctx.Done():
		}
	}
}

// learn takes one replica's findings, and reports whether no doubt is left.
func (d *doubt) learn(found apply.Findings) (resolved bool) {
	for _, f := range found.Applied {
		if i, ok := slices.BinarySearch(d.places, f.Place); ok {
			if d.applied[i] = true; f.Result.Index != 0 {
				d.results[i] = f.Result
			}
		}
	}
	if d.complete = d.complete || found.Complete; !d.complete {
		return !slices.ContainsFunc(d.results, unknown)
	}
	for i, applied := range d.applied {
		if !applied {
			d.results[i] = state.Result{Err: rpctypes.ErrGRPCNotLeader}
		}
	}
	return true
}

// ask returns one peer's findings, or none.
func (d *doubt) ask(ctx, valid context.Context, try int) apply.Findings {
	ctx, cancel := context.WithTimeout(ctx, askLimit+d.opts.Courier.Routes.Distance())
	defer cancel()
	defer context.AfterFunc(valid, cancel)()
	question, _ := binary.Append(nil, binary.BigEndian, d.attempt.Question) // its size is fixed
	reply, err := d.opts.Fates.Ask(ctx, try, question)
	if err != nil {
		return apply.Findings{}
	}
	return decodeFindings(reply)
}

// ReportFate tells another replica what this one knows of its witnessed batch.
func (p *Path) ReportFate(ctx context.Context, body []byte) ([]byte, error) {
	var question apply.Question
	if _, err := binary.Decode(body, binary.BigEndian, &question); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, fateWait)
	defer cancel()
	return encodeFindings(p.opts.Fates.Ledger.ReportFate(ctx, question))
}

// findingsHead is followed by the place of each finding, and then by their results.
type findingsHead struct {
	Complete bool
	Count    uint32
}

func encodeFindings(found apply.Findings) ([]byte, error) {
	b, _ := binary.Append(nil, binary.BigEndian, findingsHead{found.Complete, uint32(len(found.Applied))})
	results := make([]state.Result, len(found.Applied))
	for i, f := range found.Applied {
		b, results[i] = binary.BigEndian.AppendUint32(b, f.Place), f.Result
	}
	encoded, err := encodeResults(results)
	return append(b, encoded...), err
}

// decodeFindings finds nothing in a malformed reply.
func decodeFindings(reply []byte) apply.Findings {
	var head findingsHead
	n, err := binary.Decode(reply, binary.BigEndian, &head)
	if err != nil || uint64(head.Count) > uint64(len(reply)-n)/4 {
		return apply.Findings{}
	}
	results, err := decodeResults(reply[n+4*int(head.Count):], int(head.Count))
	if err != nil {
		return apply.Findings{}
	}
	found := apply.Findings{Complete: head.Complete}
	for i, result := range results {
		found.Applied = append(found.Applied, apply.Finding{Place: binary.BigEndian.Uint32(reply[n+4*i:]), Result: result})
	}
	return found
}
