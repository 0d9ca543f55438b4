package client

// This file keeps the list of replicas, and says in which order they are dialled.

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/clientwire/rules"
)

// A place is where a replica listens.
type place struct {
	network, address string
	secure           bool
	// ip is set if the address has a name for several machines, and picks one.
	ip netip.Addr
}

func parsePlace(url string, haveTLS bool) (place, error) {
	scheme, address, hasScheme := strings.Cut(url, "://")
	if !hasScheme {
		scheme, address = "", url
	}
	switch scheme {
	case "unix", "unixs":
		if address != "" {
			return place{network: "unix", address: address, secure: scheme == "unixs"}, nil
		}
	case "", "http", "https":
		address = strings.TrimSuffix(address, "/")
		if _, port, err := net.SplitHostPort(address); err == nil && port != "" && !strings.Contains(address, "/") {
			return place{network: "tcp", address: address, secure: scheme == "https" || scheme == "" && haveTLS}, nil
		}
	}
	return place{}, fmt.Errorf("swapline: %q is not an endpoint: write http://HOST:PORT or https://HOST:PORT", url)
}

// An endpoint is a place and what is known of it. The pool's lock guards all but the place.
type endpoint struct {
	place
	given bool // in the configuration
	// lot orders endpoints of one rank. Each client draws its own, which spreads a fleet.
	lot    uint32
	failed time.Time
	// answered is set once a dial has succeeded. A replica that was only discovered may be out of this machine's reach.
	answered bool
	// replica is set once some replica has described it.
	replica *clientwire.Replica
	// quickestDial needs no lock.
	quickestDial atomic.Pointer[time.Duration]
}

func newEndpoint(at place, given bool) *endpoint {
	return &endpoint{place: at, given: given, lot: rand.Uint32()}
}

// A rank says how much an endpoint is liked. Lower is better.
type rank int

const (
	nearReadReplica rank = iota
	nearVoter
	configured
	far // it may be in another region, or out of this machine's reach
)

// rank needs p.mu.
func (p *pool) rank(e *endpoint) rank {
	zone := p.config.Zone
	near := e.replica != nil && e.replica.Zone == zone
	switch {
	case near && e.replica.ReadReplica && p.nearReadReplicasFit:
		return nearReadReplica
	case near && zone != "":
		return nearVoter
	case e.given:
		return configured
	}
	return far
}

// A candidate is an endpoint as it was when a round of dials began.
type candidate struct {
	*endpoint
	zone string
	// proven is set if it was given, or has answered. suspect is set if it is in use, or should be dialled last.
	proven, suspect bool
}

func (e *endpoint) proven() bool { return e.given || e.answered }

// outOfReach reports whether it has been tried, and has never answered.
func (e *endpoint) outOfReach() bool { return !e.proven() && !e.failed.IsZero() }

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// candidates returns the endpoints, best first. The one in use comes last. p.mu must be held.
func (p *pool) candidates() []candidate {
	sorted := slices.SortedFunc(slices.Values(p.endpoints), func(a, b *endpoint) int {
		return cmp.Or(
			falseFirst(p.uses(a), p.uses(b)),
			rules.ShunnedSince(a.failed).Compare(rules.ShunnedSince(b.failed)),
			falseFirst(a.outOfReach(), b.outOfReach()),
			cmp.Compare(p.rank(a), p.rank(b)),
			cmp.Compare(a.lot, b.lot),
		)
	})
	all := make([]candidate, len(sorted))
	for i, e := range sorted {
		suspect := p.uses(e) || e.outOfReach() || !rules.ShunnedSince(e.failed).IsZero()
		all[i] = candidate{endpoint: e, proven: e.proven(), suspect: suspect}
		if e.replica != nil {
			all[i].zone = e.replica.Zone
		}
	}
	return all
}

func (p *pool) uses(e *endpoint) bool { return p.current != nil && p.current.endpoint.place == e.place }

// expects reports whether a replica that names a cluster may be used at an endpoint. An address that was
// only discovered can pass to another cluster's replica. Which cluster is at a given one is the caller's business.
func (p *pool) expects(e *endpoint, named []string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return e.given || slices.Contains(named, strconv.FormatUint(e.replica.Cluster, 10))
}

// shareOfReadReplicas is the part of a zone's clients that its read replicas are to take.
// While they are fewer than its voters, each takes as many as one voter would have had.
func shareOfReadReplicas(replicas []clientwire.Replica, zone string) float64 {
	var readReplicas, voters float64
	for _, r := range replicas {
		switch {
		case r.Zone != zone:
		case r.ReadReplica:
			readReplicas++
		default:
			voters++
		}
	}
	return readReplicas / max(voters, 1)
}

// learn replaces the discovered endpoints.
func (p *pool) learn(replicas []clientwire.Replica) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.nearReadReplicasFit = p.lot < shareOfReadReplicas(replicas, p.config.Zone)
	old := p.endpoints
	p.endpoints = slices.DeleteFunc(slices.Clone(old), func(e *endpoint) bool { return !e.given })
	secure := p.given[0].secure
	for i := range replicas {
		for _, url := range replicas[i].URLs {
			at, err := parsePlace(url, false)
			if err != nil || at.secure != secure || at.network != "tcp" { // a replica's socket is on its own machine
				continue
			}
			e := newEndpoint(at, false)
			if known := slices.IndexFunc(old, func(e *endpoint) bool { return e.place == at }); known >= 0 {
				e = old[known]
			}
			e.replica = &replicas[i]
			if !p.config.NoDiscovery && !slices.Contains(p.endpoints, e) {
				p.endpoints = append(p.endpoints, e)
			}
		}
	}
}
