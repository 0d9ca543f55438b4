package region

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/state"
)

// tryDiskFirst, as the body of a call for a card, asks for it only once the disk has shown that it could save an order.
const tryDiskFirst = "try the disk"

// canvass returns each replica's card, if it could save an order.
func (a *Agent) canvass(ctx context.Context, replicas []state.Member) []reply {
	return a.poll(replicas, func(m state.Member) (card, error) { return a.askForOrder(ctx, m, []byte(tryDiskFirst)) })
}

// askForOrder leaves half of the caller's time for the order itself.
func (a *Agent) askForOrder(ctx context.Context, m state.Member, request []byte) (card, error) {
	limit := pledgeTimeout
	if deadline, set := ctx.Deadline(); set {
		limit = min(limit, time.Until(deadline)/2)
	}
	return a.askWithin(ctx, limit/time.Duration(len(m.PeerURLs)), m, request)
}

// tryDisk returns when ctx ends, though the disk hangs.
func (a *Agent) tryDisk(ctx context.Context) error {
	outcome := make(chan error, 1)
	select {
	case a.diskTrials <- outcome:
	case <-ctx.Done():
	}
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// runDiskTrials saves the identity unchanged, whenever tryDisk asks.
func (a *Agent) runDiskTrials(ctx context.Context) {
	for {
		select {
		case outcome := <-a.diskTrials:
			outcome <- a.Store.UpdateIdentity(func(*datadir.Identity) {})
		case <-ctx.Done():
			return
		}
	}
}

// pledgeAll has this replica save the order first and stop last, so that a repeated order finds out about this one.
func (o operator) pledgeAll(ctx context.Context, order seed.Promotion) error {
	body, err := encodePromotion(order)
	if err != nil {
		return err
	}
	if order.Founders[o.Name] != nil {
		if accepted, err := seed.Pledge(o.Store, order); err != nil {
			return err
		} else if !accepted {
			defer o.Role.Reopen()
		}
	}
	var calls errgroup.Group
	for name, urls := range order.Founders {
		if name == o.Name {
			continue
		}
		calls.Go(func() error {
			if _, err := o.call(ctx, pledgeTimeout, urls, peer.CallPledge, body); err != nil {
				return status.Errorf(codes.Aborted, "swapline: %q may not have taken the order, so give it again: %v", name, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

func (a *Agent) servePledge(_ context.Context, _ peer.Identity, body []byte) ([]byte, error) {
	order, err := decodePromotion(body)
	if err != nil {
		return nil, err
	}
	if a.Region == "" || order.Regions.Primary.Name != a.Region || order.Founders[a.Name] == nil {
		return nil, refusef("the order is not for %q", a.Name)
	}
	accepted, err := seed.Pledge(a.Store, order)
	if err == nil && !accepted {
		a.Role.Reopen()
	}
	return nil, err
}
