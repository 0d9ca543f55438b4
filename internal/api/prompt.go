package api

import (
	"hash/maphash"
	"math"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state/auth"
)

const (
	// promptPause between two prompts leaves most of one processor's hashing to other logins.
	promptPause = 250 * time.Millisecond
	// leastPromptedTTL, in seconds, leaves a client over 2 s for its login, after its own pauses.
	leastPromptedTTL = 5
	// In promptAge a stream has renewed every lease that is shorter than that.
	promptAge = 3 * time.Second
	// mostPrompted bounds what is remembered of tokens.
	mostPrompted = 1 << 17
)

var errLogInAgain = status.Error(codes.Unavailable, "swapline: open the stream again, with a new token")

// A prompter has lease holders whose tokens are from before cluster version 3 log in
// again, one at a time. Each then gets a token with a proof. Otherwise they would all
// log in at the next restart, and queue for bcrypt while their leases run out.
//
// It ends the keep-alive stream of etcd's Go client, which hides that, logs in and opens another.
type prompter struct {
	leaseService
	version func() compat.Version
	seed    maphash.Seed

	mu   sync.Mutex
	next time.Time
	// prompted has each token that has had its turn, since a client with no password comes back with the same.
	prompted map[uint64]bool
}

func newPrompter(leases leaseService) *prompter {
	return &prompter{leaseService: leases, version: leases.replica.Version, seed: maphash.MakeSeed(), prompted: map[uint64]bool{}}
}

func (p *prompter) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	call := rpc.StreamOf(stream.Context())
	if token := auth.Present(tokenOf(call), "", time.Now()).Token; token != "" && auth.ProofIn(token) == "" && fromGoClient(call) {
		stream = &unprovenStream{stream, p, maphash.String(p.seed, token), time.Now(), math.MaxInt64}
	}
	return p.leaseService.LeaseKeepAlive(stream)
}

// takeTurn reports whether a token's holder is to log in now.
func (p *prompter) takeTurn(token uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.prompted[token] || len(p.prompted) == mostPrompted || time.Now().Before(p.next) {
		return false
	}
	p.prompted[token], p.next = true, time.Now().Add(promptPause)
	return true
}

// An unprovenStream has a token without a proof. It can end only just after an answer, so while the cluster commits.
type unprovenStream struct {
	pb.Lease_LeaseKeepAliveServer
	prompter *prompter
	token    uint64
	opened   time.Time
	leastTTL int64
}

func (s *unprovenStream) Send(answer *pb.LeaseKeepAliveResponse) error {
	if err := s.Lease_LeaseKeepAliveServer.Send(answer); err != nil || answer.TTL <= 0 {
		return err
	}
	s.leastTTL = min(s.leastTTL, answer.TTL)
	if s.leastTTL >= leastPromptedTTL && time.Since(s.opened) > promptAge && s.prompter.version() >= compat.Third && s.prompter.takeTurn(s.token) {
		return errLogInAgain
	}
	return nil
}
