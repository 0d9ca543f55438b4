package watch

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
)

// dependents finds the streams whose permissions come from a user or a role, so that
// a change to one costs nothing for the rest.
type dependents map[auth.Subject]map[*Stream]struct{}

// set gives a stream its permissions.
func (d dependents) set(s *Stream, rights auth.Summary) {
	if s.rights.Equal(rights) {
		return
	}
	for source := range s.rights.Sources {
		if delete(d[source], s); len(d[source]) == 0 {
			delete(d, source)
		}
	}
	s.rights = rights
	for source := range rights.Sources {
		if d[source] == nil {
			d[source] = map[*Stream]struct{}{}
		}
		d[source][s] = struct{}{}
	}
}

// lists reports whether a change to any source of these permissions would find the stream.
func (d dependents) lists(s *Stream, rights auth.Summary) bool {
	for source := range rights.Sources {
		if _, listed := d[source][s]; !listed {
			return false
		}
	}
	return true
}

// A permit says whether a credential may have a new watcher.
type permit struct {
	credential state.Credential
	denial     error
	index      uint64 // of the state that decided, or a later one
}

// judge decides on a new watcher by the credential as it is now, so a stream does not outlive its token.
func (s *Stream) judge(ctx context.Context, create *pb.WatchCreateRequest) permit {
	c := s.out.sink.Credential()
	// A client that resumes after the reply's header must not be set back by a replica that lags.
	fresh := create.StartRevision-1 > s.hub.opts.Revision() && !s.out.sink.Resumes()
	// A file may not have heard of a token's end yet, and that would not end the watch afterwards.
	fresh = fresh || c.Token != "" && time.Since(s.tokenLiveAt) > tokenTrust
	denial := s.hub.opts.MayRead(ctx, c, keyOf(create), create.RangeEnd, fresh)
	if fresh && denial == nil {
		s.tokenLiveAt = time.Now()
	}
	return permit{c, denial, s.hub.opts.Index()}
}

// authorize ties a new watcher to the permissions in the file, so that it ends with them.
// It is not sure if the file is older than the hub's checkpoint, or too old to have the grant,
// or if the stream's caller has gained a role.
func (s *Stream) authorize(judged permit, w *watcher) (sure bool, _ error) {
	view := s.hub.opts.Pin()
	defer view.Release()
	found, err := auth.PermissionsOf(view, judged.credential)
	if err == nil {
		err = w.permitted(found)
	}
	rights := found.Summary()
	s.grantedBy = max(s.grantedBy, judged.index)
	index := view.Mark().Index
	if index < s.hub.checked.Index || err != nil && index < s.grantedBy {
		rights = auth.SummaryOf(judged.credential)
	} else if sure = true; err != nil {
		return false, err
	}
	if len(s.watchers) == 0 { // else the others may still await a check for a role that is gone by now
		s.hub.dependents.set(s, rights)
	} else if sure && !s.hub.dependents.lists(s, rights) {
		sure, s.hub.unsettled = false, true // a check of the whole stream lists it under its new role
	}
	return sure, nil
}

func (w *watcher) keyRange() keyRange {
	switch {
	case w.oneKey:
		return keyRange{Key: []byte(w.start)}
	case w.end == "":
		return keyRange{[]byte(w.start), []byte{0}}
	}
	return keyRange{[]byte(w.start), []byte(w.end)}
}

func (w *watcher) permitted(rights auth.Permissions) error {
	watched := w.keyRange()
	return rights.MayRead(watched.Key, watched.End)
}

// refuse answers a create that has failed.
func (s *Stream) refuse(w *watcher, response *pb.WatchResponse, why error) {
	if s.out.sink.HearsOnlyCompaction() {
		response.WatchId = s.freeID()
		end := newResponse(response.WatchId, response.Header.Revision)
		// Whoever watches again from this revision misses nothing, and hears nothing twice.
		end.Canceled, end.CancelReason, end.CompactRevision = true, why.Error(), max(w.next, 1)
		response.Header.Revision = min(response.Header.Revision, end.CompactRevision-1)
		s.reply(response)
		s.reply(end)
		return
	}
	if errors.Is(why, rpctypes.ErrGRPCInvalidAuthToken) && !s.rights.Equal(auth.Summary{}) && s.out.sink.LogsInAgain() {
		// The token has expired since the stream opened. The client logs in again for a new stream, and repeats the create there.
		s.move()
		return
	}
	response.Canceled, response.CancelReason = true, why.Error()
	if s.out.sink.HearsRefusals() || errors.Is(why, errDuplicateID) {
		s.reply(response)
		return
	}
	s.tellWhereToResume(why)
	s.reply(response)
	s.finish(why)
}

// recheckAfter checks the streams that a batch's changes to users and roles concern.
func (h *Hub) recheckAfter(b batch) {
	if b.view.Mark().Index > h.checked.Index {
		h.checked = checkpointOf(b.view)
		h.recheck(h.concerned(b.recheck))
	}
}

// concerned returns the streams whose permissions come from any of these users and roles.
func (h *Hub) concerned(subjects []auth.Subject) map[*Stream]struct{} {
	if slices.Contains(subjects, auth.Subject{}) {
		return h.streams
	}
	streams := map[*Stream]struct{}{}
	for _, subject := range subjects {
		maps.Copy(streams, h.dependents[subject])
	}
	return streams
}

// recheckPermissions checks every stream, unless users and roles are as they were, or a peer has had newer ones.
func (h *Hub) recheckPermissions() {
	view := h.opts.Pin()
	defer view.Release()
	if now := checkpointOf(view); now.Index >= h.checked.Index && (now.AuthRevision != h.checked.AuthRevision || now.AuthRevision == unknownAuth) {
		h.checked = now
		h.recheck(h.streams)
	}
}

// recheck ends each stream that has a watcher without permission. To cancel only
// that watcher would be kinder, but etcd's clients for Go and Python pass over such
// a cancellation in silence. A client that resumes gets its other watches back,
// and is refused that one with the reason.
//
// Of a crowd, most are only doubted here, and are checked between other watchers' events.
func (h *Hub) recheck(streams map[*Stream]struct{}) {
	view := h.opts.Pin() // the newest, since a watcher may have been created by permissions that the batch lacks
	defer view.Release()
	checks := checksAtOnce
	for s := range streams {
		if checks > 0 {
			checks -= len(s.watchers)
			s.check(view)
		} else {
			h.doubt(s)
			h.unsettled = true
		}
	}
}

func (s *Stream) losePermissions(why error) {
	if s.out.sink.Resumes() || s.out.sink.HearsOnlyCompaction() { // a proxy resumes too
		s.move()
	} else {
		s.tellWhereToResume(why)
		s.finish(why)
	}
}

// check decides on all of a stream's watchers by the file.
func (s *Stream) check(r backend.Reader) {
	if len(s.watchers) == 0 {
		return
	}
	rights, err := auth.PermissionsOf(r, s.rights.Lasting())
	for _, w := range s.watchers {
		if err != nil {
			break
		}
		err = w.permitted(rights)
	}
	s.hub.decide(s, r.Mark().Index, rights.Summary(), err)
}
