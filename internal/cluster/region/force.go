package region

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/state"
)

// Loss says what a forced promotion gives up.
type Loss struct {
	// Revision is the last that is kept.
	Revision int64 `json:"revision"`
	// Silence is how long ago the region last heard from a leader, or zero if its replicas have restarted since.
	Silence time.Duration `json:"silence,omitempty"`
	// Absent names its replicas that take no part. They may have more.
	Absent []string `json:"absent,omitempty"`
}

// force has the replicas of this region that answer found a cluster, unless it is a dry run. There is no loss if one has been founded.
func (o operator) force(ctx context.Context, name string, dryRun bool) (*Loss, error) {
	id := *o.Store.Identity()
	next := id.Regions
	if err := requireRegistered(next, name); err != nil {
		return nil, err
	}
	switch settled := name == next.Primary.Name && !next.Switching && !id.Promoting(); {
	case settled && o.Working():
		return nil, nil
	case settled:
		return nil, refusef("%q is the primary already: if it has lost its majority for good, promote the standby or use `swapline accept`", name)
	case name == next.Standby.Name:
		next.Primary, next.Standby = next.Standby, next.Primary
	}
	if !lists(next.Primary.Replicas, o.PeerURLs) {
		return nil, refusef("%q is not registered in %q: give only that region's replicas in --endpoints", o.Name, name)
	}
	cards := o.survey(ctx, next.Primary.Replicas, next.Standby.Replicas)
	if working := those(cards, func(c card) bool { return c.Working }); len(working) > 0 {
		return nil, refusef("%q still hears a leader, so nothing need be lost: promote without --force", working[0].Name)
	}
	takeover := state.Takeover{Cluster: id.Cluster, Region: name, At: time.Now().UnixMicro()}
	if last := len(next.Takeovers) - 1; id.Promoting() { // this order replaces that one
		takeover.Cluster, next.Takeovers = next.Takeovers[last].Cluster, next.Takeovers[:last]
	}
	next.Serial, next.Switching, next.Takeovers = next.Serial+1, false, append(slices.Clip(next.Takeovers), takeover)
	order, loss := draft(next, cards)
	switch {
	case !isMajority(len(order.Founders), next.Primary):
		return nil, refusef("most replicas of %q must take part, and %q do not answer or have no data: start them, or restore the disk of one that is left", name, loss.Absent)
	case dryRun:
		return &loss, nil
	}
	o.Logger.Warn("an operator promotes this region by force", "region", name, "revision", loss.Revision, "without", loss.Absent)
	return &loss, o.pledgeAll(context.WithoutCancel(ctx), order)
}

// draft returns the order that founds a cluster with this record.
func draft(next state.Regions, cards []card) (order seed.Promotion, loss Loss) {
	order = seed.Promotion{Regions: next, Founders: map[string][]string{}}
	replaced := next.Takeovers[len(next.Takeovers)-1].Cluster
	for _, m := range next.Primary.Replicas {
		c, _ := cardOf(m.Name, cards)
		if hasData := c.Cluster == replaced && c.Applied > 0; c.Region != next.Primary.Name || !hasData && !c.Promoting {
			loss.Absent = append(loss.Absent, m.Name)
			continue
		}
		order.Founders[m.Name], loss.Revision = m.PeerURLs, max(loss.Revision, c.Revision)
		if c.Silence != 0 {
			loss.Silence = min(cmp.Or(loss.Silence, c.Silence), c.Silence)
		}
	}
	return order, loss
}

// pledgeAll takes this replica last, since it then stops.
func (o operator) pledgeAll(ctx context.Context, order seed.Promotion) error {
	body, err := encodePromotion(order)
	if err != nil {
		return err
	}
	var calls errgroup.Group
	for name, urls := range order.Founders {
		if name == o.Name {
			continue
		}
		calls.Go(func() error {
			if _, err := o.call(ctx, urls, peer.CallPledge, body); err != nil {
				return status.Errorf(codes.Unavailable, "swapline: %q may not have taken the order, so give it again: %v", name, err)
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil || order.Founders[o.Name] == nil {
		return err
	}
	return o.pledge(order)
}

func (a *Agent) servePledge(_ context.Context, _ peer.Identity, body []byte) ([]byte, error) {
	order, err := decodePromotion(body)
	if err != nil {
		return nil, err
	}
	return nil, a.pledge(order)
}

func (a *Agent) pledge(order seed.Promotion) error {
	if a.Region == "" || order.Regions.Primary.Name != a.Region || order.Founders[a.Name] == nil {
		return refusef("the order is not for %q", a.Name)
	}
	accepted, err := seed.Pledge(a.Store, order)
	if err == nil && !accepted {
		a.role.reopen()
	}
	return err
}
