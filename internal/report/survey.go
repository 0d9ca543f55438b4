package report

import (
	"context"
	"encoding/json"
	"strconv"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/census"
	"github.com/swapline/swapline/internal/cluster/members"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/status"
)

// mostSurveyed bounds the read replicas that one survey asks, since anybody may start one. The rest are only named.
const mostSurveyed = 128

// A Surveyor collects the accounts of all replicas.
type Surveyor struct {
	Own    *Account
	Store  *store.Store
	Peers  members.Peers
	Census *census.Census
}

// Members asks every member for its account of itself. It needs no leader.
func (s *Surveyor) Members(ctx context.Context) status.Cluster {
	var cluster status.Cluster
	if id := s.Store.Identity().Cluster; id != 0 {
		cluster.ID = strconv.FormatUint(id, 16)
	}
	if id := s.Store.FileStoreID(); id != 0 {
		cluster.Store = id.String()
	}
	founding := s.Store.Identity().Seed != nil
	for _, a := range s.Peers.AskOthers(ctx, peer.CallReport) {
		if a.Err != nil && founding {
			continue // the file lists the members of the cluster that is being replaced, and those are meant to be gone
		}
		cluster.Add(reportIn(a))
	}
	cluster.Add(s.Own.report())
	return cluster
}

func reportIn(a *members.Answer) (report status.Replica) {
	if a.Err != nil || json.Unmarshal(a.Reply, &report) != nil {
		return status.Replica{ID: strconv.FormatUint(a.From.ID, 16), Name: a.From.Name, Role: status.Unreachable}
	}
	return report
}

// Standby asks each registered replica of the standby. One that does not answer from within this cluster counts as unreachable.
func (s *Surveyor) Standby(ctx context.Context) (reports []status.Replica, _ error) {
	view := s.Store.Backend.Pin()
	regions, err := state.RegionsOf(view)
	view.Release()
	for _, a := range s.Peers.AskEach(ctx, regions.Standby.Replicas, peer.CallReport) {
		reports = append(reports, reportIn(a))
	}
	return reports, err
}

// All is Members with the read replicas.
func (s *Surveyor) All(ctx context.Context) status.Cluster {
	others := make(chan []status.Replica, 1)
	go func() { others <- s.readReplicas(ctx) }()
	cluster := s.Members(ctx)
	cluster.Add(<-others...)
	cluster.Absent = s.absent(cluster.Replicas)
	return cluster
}

// absent goes by name, so that a read replica which has come back with another disk or address does not count.
func (s *Surveyor) absent(present []status.Replica) (names []string) {
	view := s.Store.Backend.Pin()
	defer view.Release()
	listed, _ := state.ReadReplicas(view) // a file that cannot be read stops the replica
	seen := map[string]bool{}
	for _, r := range present {
		seen[r.Name] = true
	}
	for _, r := range listed {
		if !seen[r.Name] && time.Since(r.Enrolled) < state.ListingLife {
			seen[r.Name] = true
			names = append(names, r.Name)
		}
	}
	return names
}

func (s *Surveyor) readReplicas(ctx context.Context) []status.Replica {
	cards, err := s.Census.All(ctx)
	if err != nil {
		cards = s.Census.Branch()
	}
	var calls sync.WaitGroup
	reports := make([]status.Replica, 0, len(cards))
	for _, card := range cards[1:] {
		if !card.ReadReplica {
			continue
		}
		reports = append(reports, status.Replica{
			ID: strconv.FormatUint(card.ID, 16), Name: card.Name, Role: status.ReadReplica, Zone: card.Zone, Partial: len(card.Prefixes) > 0, Unasked: true,
		})
		if named := &reports[len(reports)-1]; len(reports) <= mostSurveyed && len(card.PeerURLs) > 0 {
			calls.Go(func() {
				var report status.Replica
				reply, err := s.Peers.Ask(ctx, state.Member{ID: card.ID, PeerURLs: card.PeerURLs}, peer.CallReport, nil)
				if err == nil && json.Unmarshal(reply, &report) == nil {
					*named = report
				}
			})
		}
	}
	calls.Wait()
	return reports
}
