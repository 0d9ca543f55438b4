package watch

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// dependents finds the streams whose rights come from a user or a role, so that
// a change to one costs nothing for the rest.
type dependents map[auth.Subject]map[*Stream]struct{}

// set gives a stream its rights.
func (d dependents) set(s *Stream, rights auth.Rights) {
	if s.rights == rights {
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

// judgePause spaces the attempts to establish a new watcher's rights.
const judgePause = 100 * time.Millisecond

// A verdict says whether a credential may have a new watcher.
type verdict struct {
	credential state.Credential
	denial     error
}

// judge decides on a new watcher by the credential as it is now, so a stream does not outlive
// its token. Open watchers are checked against the file, so a grant is waited for until it is there.
func (h *Hub) judge(ctx context.Context, c state.Credential, key, end []byte) verdict {
	for {
		if decided, denial := h.opts.MayRead(ctx, c, key, end); decided && (denial != nil || h.fileAllows(c, key, end) == nil) {
			return verdict{c, denial}
		}
		if !wait.Sleep(ctx, judgePause) {
			return verdict{c, ctx.Err()}
		}
	}
}

func (h *Hub) fileAllows(c state.Credential, key, end []byte) error {
	view := h.opts.Pin()
	defer view.Release()
	rights, err := auth.RightsOf(view, c)
	if err != nil {
		return err
	}
	return rights.MayRead(key, end)
}

// authorize ties a new watcher to the rights in the file, so that it ends with them.
func (s *Stream) authorize(credential state.Credential, w *watcher) error {
	view := s.hub.opts.Pin()
	defer view.Release()
	rights, err := auth.RightsOf(view, credential)
	if err != nil {
		return err
	}
	if len(s.watchers) == 0 { // else the others may still await a check for a role that is gone by now
		s.hub.dependents.set(s, rights)
	}
	return w.permitted(rights)
}

func (w *watcher) permitted(rights auth.Rights) error {
	rangeEnd := w.end
	if w.oneKey {
		rangeEnd = nil
	} else if w.end == nil {
		rangeEnd = []byte{0}
	}
	return rights.MayRead(w.start, rangeEnd)
}

// refuse answers a create that has failed.
func (s *Stream) refuse(response *pb.WatchResponse, why error) {
	if errors.Is(why, rpctypes.ErrGRPCInvalidAuthToken) && s.rights != (auth.Rights{}) && s.out.sink.Resumes() {
		// The token has expired since the stream opened. The client logs in again for a new stream, and repeats the create there.
		s.move()
		return
	}
	response.Canceled, response.CancelReason = true, why.Error()
	s.reply(response)
	if !s.out.sink.HearsRefusals() && !errors.Is(why, errDuplicateID) {
		s.finish(why)
	}
}

// recheckAfter checks the streams that a batch's changes to users and roles concern.
func (h *Hub) recheckAfter(b batch) {
	h.checkedAuth = authRevision(b.view)
	if slices.Contains(b.recheck, auth.Subject{}) {
		h.recheck(h.streams)
		return
	}
	concerned := map[*Stream]struct{}{}
	for _, subject := range b.recheck {
		for s := range h.dependents[subject] {
			concerned[s] = struct{}{}
		}
	}
	h.recheck(concerned)
}

// recheckPermissions checks every stream, unless users and roles are as they were.
func (h *Hub) recheckPermissions() {
	view := h.opts.Pin()
	defer view.Release()
	if now := authRevision(view); now != h.checkedAuth || now == unknownAuth {
		h.checkedAuth = now
		h.recheck(h.streams)
	}
}

// recheck ends each stream that has a watcher without permission. To cancel only
// that watcher would be kinder, but etcd's clients for Go and Python pass over such
// a cancellation in silence. A client that resumes gets its other watches back,
// and is refused that one with the reason.
func (h *Hub) recheck(streams map[*Stream]struct{}) {
	view := h.opts.Pin() // the newest, since a watcher may have been created by rights that the batch lacks
	defer view.Release()
	for s := range streams {
		if err := s.stillPermitted(view); err != nil {
			s.loseRights(err)
		}
	}
}

func (s *Stream) loseRights(why error) {
	if s.out.sink.Resumes() {
		s.move()
	} else {
		s.finish(why)
	}
}

func (s *Stream) stillPermitted(r backend.Reader) error {
	if len(s.watchers) == 0 {
		return nil
	}
	rights, err := auth.RightsOf(r, s.rights.Lasting)
	if err != nil {
		return err
	}
	s.hub.dependents.set(s, rights)
	for _, w := range s.watchers {
		if err := w.permitted(rights); err != nil {
			return err
		}
	}
	return nil
}
