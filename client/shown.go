package client

// The client never shows an older state than it has shown. Neither does a replica, but the next may be behind the last.

import (
	"math"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/clientwire/rules"
)

var errBehind = status.Error(codes.Unavailable, "swapline: the replica is behind what the client has seen")

const unknownRevision = math.MaxInt64

// shown is the newest state that any caller has been shown.
type shown struct {
	// rights counts the changes of rights and the denials among that. They have no revision of their own.
	rights atomic.Int64

	mu     sync.Mutex
	latest present
}

// A present is what had been shown at some moment. What callers ask for later must not be older.
type present struct {
	cluster  uint64
	revision int64
	// rightsBy is a revision that no replica reaches without those rights.
	rightsBy int64
}

// note takes the header of a reply that is about to reach a caller. It may be nil.
func (s *shown) note(header *pb.ResponseHeader) {
	if header.GetClusterId() == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if header.ClusterId != s.latest.cluster {
		s.latest.cluster, s.latest.revision = header.ClusterId, 0
	}
	s.latest.revision = max(s.latest.revision, header.Revision)
}

// noteRights takes a change of rights, or a denial.
func (s *shown) noteRights() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rights.Add(1)
	s.latest.rightsBy = unknownRevision
}

// dateRights takes the header of a call that needed a majority, and began when rights had that count.
// The next revision comes after all of those. So does the header's own, if the call has made that.
func (s *shown) dateRights(rights int64, header *pb.ResponseHeader, madeRevision bool) {
	if rights == 0 || header.GetRevision() == 0 {
		return
	}
	by := header.Revision + 1
	if madeRevision {
		by = header.Revision
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if rights == s.rights.Load() {
		s.latest.rightsBy = min(s.latest.rightsBy, by)
	}
}

func (s *shown) present() present {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.latest
}

func (p present) isAfter(header *pb.ResponseHeader) bool {
	return header.GetClusterId() == p.cluster && header.GetRevision() < p.revision
}

// A staleRead is a serializable request. One linearizable read makes a link level: its replica then has all that the
// client saw elsewhere. Until then such requests are sent as linearizable ones, unless there seems to be no majority.
type staleRead struct {
	present
	// behindAt is the link whose answer was too old.
	behindAt atomic.Pointer[link]
}

// staleRead returns nil unless the request is serializable.
func (s *shown) staleRead(request proto.Message) *staleRead {
	if !serializable(request) {
		return nil
	}
	read := &staleRead{present: s.present()}
	if _, ofMembers := request.(*pb.MemberListRequest); ofMembers { // whose changes have no revision either
		read.rightsBy = unknownRevision
	}
	return read
}

// mayAsk reports whether a link is to get the request as it is.
func (r *staleRead) mayAsk(l *link) bool {
	return r.behindAt.Load() != l && (l.level.Load() || l.pool.failing.Load() && r.rightsBy != unknownRevision)
}

// vet takes the answer to that, and whether the link was level beforehand. It returns errBehind in place of an old one.
func (r *staleRead) vet(l *link, level bool, header *pb.ResponseHeader, err error) error {
	switch {
	case err != nil && (level || rules.Transient(err)):
		return err
	case err == nil && !r.isAfter(header) && (level || header.GetRevision() >= r.rightsBy):
		return nil
	}
	r.behindAt.Store(l)
	return errBehind
}
