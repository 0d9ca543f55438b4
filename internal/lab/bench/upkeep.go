package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/dataset"
)

const (
	// Ageing goes in rounds that each overwrite this fraction of the keys.
	ageingRound = 0.1
	// A file has settled once it has grown by less than settledGrowth in settledRounds.
	settledRounds = 3
	settledGrowth = 0.02
	cleaningPoll  = 250 * time.Millisecond
)

// Aged is what ageing did.
type Aged struct {
	Times   float64       `json:"times"` // the overwrites, as a multiple of the data
	Settled bool          `json:"settled"`
	Took    time.Duration `json:"took_ns"`
}

// age overwrites and compacts, so that the file is laid out as after long use.
func (r *run) age(ctx context.Context) error {
	if r.Age == 0 {
		return nil
	}
	r.enter(Ageing)
	data, random := r.dataset(), rand.New(rand.NewPCG(r.Seed, 0))
	began, aged := time.Now(), &r.result.Setup.Ageing
	var sizes []float64
	for aged.goesOn(r.Age) {
		if err := data.Overwrite(ctx, r.bed.Admin, int(ageingRound*float64(data.Keys()))+1, random); err != nil {
			return err
		}
		status, err := r.bed.Replicas[0].Status(ctx)
		if err != nil {
			return err
		}
		if err := r.compactAndClean(ctx, status.Header.GetRevision()); err != nil {
			return err
		}
		sizes = append(sizes, float64(status.DbSize))
		last := len(sizes) - 1
		aged.Times += ageingRound
		aged.Settled = last >= settledRounds && sizes[last] < sizes[last-settledRounds]*(1+settledGrowth)
	}
	aged.Took = time.Since(began)
	return nil
}

// dropHistory compacts all that has been written.
func (r *run) dropHistory(ctx context.Context) error {
	now, err := r.bed.Admin.Get(ctx, dataset.Prefix)
	if err != nil {
		return err
	}
	return r.compactAndClean(ctx, now.Header.Revision)
}

func (r *run) compactAndClean(ctx context.Context, revision int64) error {
	_, err := r.bed.Admin.Compact(ctx, revision, clientv3.WithCompactPhysical())
	if err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
		return fmt.Errorf("compact before the traffic: %w", err)
	}
	r.awaitCleaning(ctx)
	return nil
}

// goesOn reports whether another round is needed. A size that has settled counts only after one whole rewrite.
func (a *Aged) goesOn(most float64) bool {
	done := a.Times + ageingRound/2
	return done < max(most, ageingRound) && (done < 1 || !a.Settled)
}

// replayHistory gives an aged file the history that the traffic would have left by now. A run is shorter than that.
func (r *run) replayHistory(ctx context.Context) error {
	if r.Age == 0 || r.CompactEvery <= 0 {
		return nil
	}
	r.enter(Replaying)
	err := r.dataset().Replay(ctx, r.bed.Admin, r.traffic(), r.history(), rand.New(rand.NewPCG(r.Seed, 1)))
	if err != nil {
		return err
	}
	now, err := r.bed.Admin.Get(ctx, dataset.Prefix)
	if err == nil {
		r.replayedTo = now.Header.Revision
	}
	return err
}

// awaitCleaning waits while a replica's garbage keeps falling. Ageing writes far
// faster than traffic does, and would otherwise measure a cleaner that is behind.
func (r *run) awaitCleaning(ctx context.Context) {
	for before := math.Inf(1); ctx.Err() == nil; time.Sleep(cleaningPoll) {
		metrics, _ := r.bed.Replicas[0].Metrics(ctx) // with no such metric there is no wait
		garbage := metrics["swapline_backend_garbage_bytes"]
		if garbage == 0 || garbage >= before {
			return
		}
		before = garbage
	}
}

// agedRevisions is how many revisions of replayHistory hold as many writes as that much traffic.
func (l Load) agedRevisions(traffic time.Duration) int64 {
	return int64(l.traffic().Writes() * traffic.Seconds() / float64(l.dataset().BatchKeys()))
}

// compactRegularly keeps at least the history asked for, and at most one interval more.
// The replayed history stands for the traffic before the start, so that an aged file is
// compacted from the first interval on.
func (r *run) compactRegularly(ctx context.Context) {
	if r.CompactEvery <= 0 {
		return
	}
	lag := int((r.history() + r.CompactEvery - 1) / r.CompactEvery)
	var marks []int64 // the revision at each interval
	for at := time.Duration(0); r.sleepUntil(ctx, at) == nil; at += r.CompactEvery {
		var floor int64
		if back := lag - len(marks); back <= 0 {
			floor = marks[-back]
		} else if r.Age > 0 && len(marks) > 0 {
			floor = r.replayedTo - r.agedRevisions(time.Duration(back)*r.CompactEvery)
		}
		through := r.bystander().Client
		limited, cancel := context.WithTimeout(ctx, client.CallTimeout)
		if floor > 0 {
			if _, err := through.Compact(limited, floor); err == nil {
				r.result.Compactions++
			}
		}
		if reply, err := through.Get(limited, dataset.Prefix); err == nil {
			marks = append(marks, reply.Header.Revision)
		}
		cancel()
	}
}

// defragment asks the victim once, and writes down what came of it.
func (r *run) defragment(ctx context.Context) {
	began := time.Now()
	_, err := r.victim.Client.Defragment(ctx, r.victim.Endpoint)
	switch took := Short(time.Since(began)); {
	case err == nil:
		r.result.Defragmented = "took " + took
	case ctx.Err() != nil:
		r.result.Defragmented = "was still going at the end, after " + took
	default:
		r.result.Defragmented = fmt.Sprintf("failed after %s: %v", took, err)
	}
}
