package leasing

import (
	"context"
	"sync"

	"github.com/swapline/swapline/internal/cluster/census"
	"github.com/swapline/swapline/internal/cluster/members"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/serve/lease"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
)

// RollCall takes every replica's [lease.Departures] to the leader.
type RollCall struct {
	lease.Attendance
	peers        members.Peers
	readReplicas func(context.Context) []census.Card
}

// Serve answers [peer.CallDepartures].
func (r *RollCall) Serve(context.Context, []byte) ([]byte, error) {
	own := r.Departures()
	reply := schema.AppendInt(nil, int64(own.Unnamed))
	for _, client := range own.Clients {
		reply = schema.AppendInt(reply, int64(client))
	}
	return reply, nil
}

// take leaves out replicas that are silent, whose connections then all count.
func (r *RollCall) take(ctx context.Context) lease.Departures {
	var (
		asking    sync.WaitGroup
		ofMembers []*members.Answer
		readers   []state.Member
	)
	asking.Go(func() { ofMembers = r.peers.AskOthers(ctx, peer.CallDepartures) })
	for _, card := range r.readReplicas(ctx) {
		readers = append(readers, state.Member{ID: card.ID, PeerURLs: card.PeerURLs})
	}
	answers, all := r.peers.AskEach(ctx, readers, peer.CallDepartures), r.Departures()
	asking.Wait()
	for _, a := range append(answers, ofMembers...) {
		d := schema.Decoder{Rest: a.Reply}
		unnamed, clients := int(d.Int()), all.Clients
		for len(d.Rest) > 0 && !d.Bad {
			clients = append(clients, uint32(d.Int()))
		}
		if a.Err == nil && !d.Bad {
			all = lease.Departures{Clients: clients, Unnamed: all.Unnamed + unnamed}
		}
	}
	return all
}
