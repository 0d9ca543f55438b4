package replace

// A spare only offers itself. The leader decides, since it alone has all offers and knows the voters' state.

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/wait"
)

// An offer is a spare's word that it will take the place of a voter which has been silent for After.
type offer struct {
	candidate
	After time.Duration

	// The leader sets these. unreachable says why it cannot dial the spare, if it cannot.
	came        time.Time
	unreachable string
}

// A spareState is a label of the spare's metric.
type spareState string

const (
	spareReady   spareState = "ready"
	spareBlocked spareState = "blocked"
	spareWaiting spareState = "waiting"
	spareChosen  spareState = "acting"
)

// spareStates has the nearest to acting last.
var spareStates = []spareState{spareReady, spareBlocked, spareWaiting, spareChosen}

// A verdict answers an offer.
type verdict struct {
	State spareState
	Why   string `json:",omitempty"`
}

// news has the spare's name as its subject.
func (v verdict) news() string {
	switch v.State {
	case spareReady:
		return ""
	case spareBlocked:
		return "is a spare that cannot act: " + v.Why
	default:
		return "is a spare: " + v.Why
	}
}

// IsSpare reports whether this replica offers itself.
func (a *Agent) IsSpare() bool { return a.Node == nil && a.SpareAfter > 0 }

func (a *Agent) declareSpareMetrics() {
	for _, each := range spareStates {
		labelled := prometheus.WrapRegistererWith(prometheus.Labels{"state": string(each)}, a.Metrics)
		metric.In(labelled).GaugeFunc("swapline_spare",
			"1 for a spare's state: ready, waiting for a silent voter's time to pass, acting or blocked.",
			func() float64 { return metric.Flag(a.IsSpare() && a.verdict.Load().State == each) })
	}
}

func (a *Agent) runSpare(ctx context.Context) {
	for wait.Beat(ctx, offerInterval) {
		now := a.offerSelf(ctx)
		if last := a.verdict.Swap(&now); *last != now && ctx.Err() == nil {
			a.Logger.Info("this spare has a new state", "state", now.State, "reason", now.Why)
		}
	}
}

func (a *Agent) offerSelf(ctx context.Context) verdict {
	own := offer{candidate: a.candidacy(), After: a.SpareAfter}
	if a.Store.Applier.Applied() == 0 {
		return verdict{spareBlocked, "it has no data yet"}
	}
	if why := a.obstacle(); why != "" { // the leader may then not take the call
		return verdict{spareBlocked, why}
	}
	ctx, cancel := a.limit(ctx)
	defer cancel()
	answer, err := a.sendOffer(ctx, own)
	if err != nil {
		return verdict{spareBlocked, "no leader answers: " + status.Convert(err).Message()}
	}
	return answer
}

// ServeOffer answers [peer.CallOffer].
func (a *Agent) ServeOffer(ctx context.Context, body []byte) ([]byte, error) {
	return serve(ctx, body, a.sendOffer)
}

func (a *Agent) sendOffer(ctx context.Context, spare offer) (verdict, error) {
	return atLeader(ctx, a, peer.CallOffer, spare, a.hearOffer)
}

// hearOffer dials the spare each time, so that one at a wrong address says so long before it is needed.
func (a *Agent) hearOffer(ctx context.Context, spare offer) (verdict, error) {
	if _, err := a.interview(ctx, spare.Member); err != nil {
		spare.unreachable = "the leader gets no answer from it at its peer URL"
	}
	spare.came = time.Now()
	answer := a.situation().judge(spare)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.offers[spare.ID] = spare
	if answer.State == spareChosen && time.Since(a.refusedAt) < offerLifetime {
		answer = verdict{spareBlocked, a.refusal}
	}
	return answer, nil
}

// noteLead reports whether this member leads, and drops the offers that no longer count.
func (a *Agent) noteLead() bool {
	leads := a.Leader.Leading()
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.offers, func(_ uint64, o offer) bool { return time.Since(o.came) > offerLifetime })
	if !leads {
		a.ledSince = time.Time{}
	} else if a.ledSince.IsZero() {
		a.ledSince = time.Now()
	}
	return leads
}

// collectedOffers returns none until every spare has had time to call this leader.
func (a *Agent) collectedOffers() []offer {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.ledSince) < offerWindow {
		return nil
	}
	return slices.Collect(maps.Values(a.offers))
}

// takeSpare uses the offer up, and makes sure that the spare has not died since it.
func (a *Agent) takeSpare(ctx context.Context, now situation, best choice) error {
	a.mu.Lock()
	delete(a.offers, best.spare.ID)
	a.mu.Unlock()
	if _, err := a.interview(ctx, best.spare.Member); err != nil {
		return err
	}
	err := a.begin(ctx, now, addSpare, best.old, best.spare.candidate)
	if status.Code(err) == codes.FailedPrecondition {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.refusal, a.refusedAt = strings.TrimPrefix(status.Convert(err).Message(), "swapline: "), time.Now()
	}
	return err
}
