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

// RollCall takes every replica's [lease.Presence] to the leader.
type RollCall struct {
	lease.Attendance
	peers        members.Peers
	readReplicas func(context.Context) []census.Card
}

// Serve answers [peer.CallPresence].
func (r *RollCall) Serve(context.Context, []byte) ([]byte, error) {
	own := r.Ping()
	reply := schema.AppendInt(nil, int64(own.Unnamed))
	for _, client := range own.Clients {
		reply = schema.AppendInt(reply, int64(client))
	}
	return reply, nil
}

// take leaves out the replicas that do not answer, so their connections count as gone.
func (r *RollCall) take(ctx context.Context) lease.Presence {
	var (
		asking    sync.WaitGroup
		all       lease.Presence
		ofMembers []*members.Answer
		readers   []state.Member
	)
	asking.Go(func() { all = r.Ping() })
	asking.Go(func() { ofMembers = r.peers.AskOthers(ctx, peer.CallPresence) })
	for _, card := range r.readReplicas(ctx) {
		readers = append(readers, state.Member{ID: card.ID, PeerURLs: card.PeerURLs})
	}
	ofReaders := r.peers.AskEach(ctx, readers, peer.CallPresence)
	asking.Wait()
	for _, answer := range append(ofReaders, ofMembers...) {
		d := schema.Decoder{Rest: answer.Reply}
		unnamed, clients := int(d.Int()), all.Clients
		for len(d.Rest) > 0 && !d.Bad {
			clients = append(clients, uint32(d.Int()))
		}
		if answer.Err == nil && !d.Bad {
			all = lease.Presence{Clients: clients, Unnamed: all.Unnamed + unnamed}
		}
	}
	return all
}
