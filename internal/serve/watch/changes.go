package watch

import (
	"context"
	"math"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	unknownAuth = math.MaxUint64
	// keptChanges is how many changed users and roles a changeLog remembers.
	keptChanges = 1 << 14
)

// authRevision changes with every user, role and permission, and is zero while authentication is off.
func authRevision(r backend.Reader) uint64 {
	reply, err := state.Query(context.Background(), r, state.Server, &pb.AuthStatusRequest{})
	if err != nil {
		return unknownAuth
	}
	if auth := reply.(*pb.AuthStatusResponse); auth.Enabled {
		return auth.AuthRevision
	}
	return 0
}

// A changeLog remembers whose permissions may have narrowed lately, so that a
// replica which borrows events need not have all its watchers checked again.
type changeLog struct {
	mu sync.Mutex
	// It has every change after the authRevision first, up to last. Zero for first means none.
	first, last uint64
	changes     []change
}

type change struct {
	authRevision uint64 // the first that is known to include it
	subject      auth.Subject
}

// restart forgets everything before the state that pin gives.
func (l *changeLog) restart(pin func() *backend.View) {
	l.mu.Lock()
	defer l.mu.Unlock()
	view := pin()
	defer view.Release()
	l.restartAt(authRevision(view))
}

func (l *changeLog) restartAt(revision uint64) {
	if revision == unknownAuth {
		revision = 0
	}
	l.first, l.last, l.changes = revision, revision, nil
}

func (l *changeLog) note(revision uint64, subjects []auth.Subject) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.first == 0 || revision == 0 || revision == unknownAuth {
		l.restartAt(revision)
		return
	}
	l.last = max(l.last, revision)
	for _, subject := range subjects {
		l.changes = append(l.changes, change{revision, subject})
	}
	if excess := len(l.changes) - keptChanges; excess > 0 {
		l.first, l.changes = max(l.first, l.changes[excess-1].authRevision), l.changes[excess:]
	}
}

// between names at least the users and roles that changed from one authRevision to another. If
// it cannot tell, it names everybody. early says that the applier has yet to report the later one.
func (l *changeLog) between(from, to uint64) (subjects []auth.Subject, early bool) {
	if from == to || to == 0 {
		return nil, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.first == 0 || from < l.first || from > to || to > l.last {
		return []auth.Subject{{}}, to > l.last
	}
	for _, c := range slices.Backward(l.changes) {
		if c.authRevision <= from {
			break
		}
		subjects = append(subjects, c.subject)
	}
	return subjects, false
}
