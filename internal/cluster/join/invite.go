package join

// An empty disk cannot tell a new cluster from its own loss of memory, and its
// settings may name only other empty disks. But every surviving member keeps
// dialling its address. One that finds a stranger there sends an invitation.

import (
	"context"
	"encoding/json"
	"net/netip"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
)

func onNetwork(peerURL string) bool {
	u, err := peer.ParseURL(peerURL)
	if err != nil {
		return true
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	return u.Hostname() != "localhost" && !ip.IsLoopback()
}

// invitation tells a replica whom to ask for the place at its address.
type invitation struct {
	Members []state.Member
	Store   state.StoreID `json:",omitempty"`
}

// Invite tells whoever has taken a member's peer URLs about this cluster.
func (s *sentry) Invite(ctx context.Context, member uint64) {
	known, _ := s.roster() // the store is told of a failed read
	body, _ := json.Marshal(invitation{known.Members, s.store.StoreID()})
	for _, url := range s.othersURLs(nil, known.only(member)) {
		ctx, cancel := context.WithTimeout(ctx, s.callTimeout(url))
		_, _ = s.network.Call(ctx, peer.Address{URL: url}, peer.CallInvite, body) // the next failed dial repeats it
		cancel()
	}
}

// listener takes invitations.
type listener struct {
	period time.Duration
	// store, unless it is zero, is the only one whose invitations count.
	store state.StoreID

	mu      sync.Mutex
	since   time.Time // zero until the listening has begun
	members []state.Member
	heard   time.Time
	// mismatch is why the last caller cannot be called back, if that is its version.
	mismatch error
}

func (l *listener) start() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.since = time.Now()
}

// listening reports whether it is too early to conclude that nobody will call.
func (l *listener) listening() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.since.IsZero() || time.Since(l.since) < l.period
}

// invitation returns the members in the last invitation, and whether it is recent.
func (l *listener) invitation() (members []state.Member, recent bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.members, time.Since(l.heard) < l.period
}

func (l *listener) serve(_ context.Context, from peer.Identity, body []byte) ([]byte, error) {
	var got invitation
	if err := json.Unmarshal(body, &got); err != nil || from.Cluster == 0 || l.store != 0 && got.Store != l.store {
		return nil, err
	}
	l.hear(got.Members)
	return nil, nil
}

func (l *listener) hear(members []state.Member) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.members, l.heard, l.mismatch = members, time.Now(), nil
}

// hearIncompatible takes a member that cannot send an invitation to have sent one.
func (l *listener) hearIncompatible(member uint64, why error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.heard, l.mismatch = time.Now(), why; len(l.members) == 0 {
		l.members = []state.Member{{ID: member}}
	}
}

// obstacle says why an invitation has led to no cluster.
func (l *listener) obstacle() notYet {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.mismatch != nil {
		return notYetf("a member of a cluster is in reach, but %v", l.mismatch)
	}
	return notYetf("a member of a cluster calls this address, and cannot be called back")
}
