package api

// This file serves `swapline clients`. Unlike top, it also shows those that are idle.

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/rpc"
)

// These keep a list under a few megabytes.
const mostListedClients, mostListedBytes = 10_000, 200

func (s *sampler) listClients(ctx context.Context, match string) (list admin.ClientList, _ error) {
	clip := func(text string) string { return text[:min(len(text), mostListedBytes)] }
	places := map[admin.ClientName]int{}
	turn := cores.Turn{Rank: cores.Deferrable}
	s.front.EachClient(func(last *rpc.Stream, calls int) {
		turn.Step()
		user, address := s.observer.provenUser(last), string(appendHost(nil, last.Client()))
		if !strings.Contains(user, match) && !strings.Contains(address, match) {
			return
		}
		name := admin.ClientName{User: clip(user), Address: address, Agent: clip(last.Metadata("user-agent"))}
		place, known := places[name]
		if !known {
			place = len(list.Clients)
			places[name] = place
			list.Clients = append(list.Clients, admin.Clients{ClientName: name})
		}
		list.Clients[place].Connections++
		list.Clients[place].Calls += calls
	})
	slices.SortFunc(list.Clients, func(a, b admin.Clients) int {
		return cmp.Or(b.Connections-a.Connections, b.Calls-a.Calls, cmp.Compare(a.Address, b.Address))
	})
	list.LeftOut = max(len(list.Clients)-mostListedClients, 0)
	list.Clients = list.Clients[:len(list.Clients)-list.LeftOut]
	return list, ctx.Err()
}
