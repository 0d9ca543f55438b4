package watch

import (
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A bundle has up to bundledRequests, whose keys after the first have at most bundledKeyBytes.
const bundledRequests, bundledKeyBytes = 64, 512

// A bundle is the requests that one stream has made while the first waited for the hub. They
// take one turn there, and their replies one write. So a busy hub does less for each.
type bundle struct {
	mu       sync.Mutex
	requests []judgedRequest // nil once the hub has them
}

type judgedRequest struct {
	*pb.WatchRequest
	permit
}

// Handle takes one request. Until ctx ends, it blocks while the client is not
// reading its responses, and while a new watcher's permissions cannot be established.
func (s *Stream) Handle(ctx context.Context, request *pb.WatchRequest) {
	if !s.out.admitRequest(ctx) {
		return
	}
	r := judgedRequest{WatchRequest: request}
	if create := request.GetCreateRequest(); create != nil {
		r.permit = s.judge(ctx, create)
	}
	if s.bundle != nil && s.bundle.join(r) {
		return
	}
	b := &bundle{requests: []judgedRequest{r}}
	s.bundle = b
	s.hub.inbox.postWhenRoom(func() { s.answer(b.take()) })
}

// join refuses a request for progress, which must follow the events of every write before it.
func (b *bundle) join(r judgedRequest) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	create := r.GetCreateRequest()
	if b.requests == nil || len(b.requests) == bundledRequests || r.GetProgressRequest() != nil ||
		len(create.GetKey())+len(create.GetRangeEnd())+len(create.GetFilters()) > bundledKeyBytes {
		return false
	}
	b.requests = append(b.requests, r)
	return true
}

func (b *bundle) take() (requests []judgedRequest) {
	b.mu.Lock()
	defer b.mu.Unlock()
	requests, b.requests = b.requests, nil
	return requests
}

func (s *Stream) answer(requests []judgedRequest) {
	s.replies = newMessages()
	for _, r := range requests {
		switch {
		case s.leaving || s.out.closed.Load():
		case r.GetCreateRequest() != nil:
			s.create(r.permit, r.GetCreateRequest())
		case r.GetCancelRequest() != nil:
			if w := s.watchers[r.GetCancelRequest().WatchId]; w != nil {
				w.cancel(newResponse(w.id, s.hub.head()))
			}
		case r.GetProgressRequest() != nil:
			s.reportProgress()
		}
		s.push(message{rare: answered})
	}
	s.sendReplies()
}

// sendReplies queues what the stream has gathered since its replies were set.
func (s *Stream) sendReplies() {
	s.out.pushAll(s.replies, true)
	s.replies = nil
}

// push queues a message that has no events.
func (s *Stream) push(m message) {
	if s.replies != nil {
		*s.replies = append(*s.replies, m)
		return
	}
	alone := newMessages()
	*alone = append(*alone, m)
	s.out.pushAll(alone, true)
}
