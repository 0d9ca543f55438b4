package follow

// A feed's acknowledgements are small. So it goes on over a link that loses full-sized packets, on which no large write gets to the upstream.

import (
	"context"
	"errors"
)

var errBlocked = errors.New("no call of full-sized packets reaches the upstream, and one reaches another: check the MTU and the firewall on the way")

// replaceBlocked returns another upstream, if this one takes no calls and that one does.
func (s *session) replaceBlocked(ctx context.Context) *feed {
	if s.quiet.Load() || !s.Network.CallsFail(s.address) || s.Network.TakesCalls(ctx, s.address) {
		return nil
	}
	look := s.newSearch()
	look.avoid(s.feed)
	look.request.Desperate = true
	return s.lookPastBlocked(ctx, look)
}

// lookPastBlocked is look for a replica that could stay where it is. It moves only to an upstream that takes calls.
func (s *session) lookPastBlocked(ctx context.Context, look *search) *feed {
	for {
		found := s.look(ctx, look)
		if found == nil || s.Network.TakesCalls(ctx, found.address) {
			return found
		}
		_ = found.conn.Close()
	}
}
