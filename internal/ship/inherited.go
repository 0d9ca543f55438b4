package ship

// Release 6 left no word of its keys in a prefix, and an encrypted file does not show whom it is for. So a shipper
// that finds such files sends again those that the newest point needs, and counts no lag until it has.
// It overwrites none, since its own keys may be the mistake.

import (
	"context"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/node/archive"
	"github.com/swapline/swapline/internal/wait"
)

// resenders is how many files are sent again at a time.
const resenders = 8

// vouch begins to send again what the bucket needs for a backlog's head, unless that is under way.
// Then it names the keys. All later files are shipped with them.
func (s *Shipper) vouch(ctx context.Context, backlog archive.Backlog) {
	needed := s.copy.Needs(backlog)
	if len(needed) == 0 || s.vouching.Swap(true) {
		return
	}
	s.background.Go(func() {
		defer s.vouching.Store(false)
		if err := s.sendAgain(ctx, needed); err != nil {
			s.complain(ctx, fmt.Errorf("sending again what an earlier release shipped: %w", err))
			wait.Sleep(ctx, basePause)
			return
		}
		s.Logger.Info("these keys now restore the newest point, whichever an earlier release has shipped with")
		s.keysNamed.Store(true)
		s.vouched.Clear()
	})
}

func (s *Shipper) sendAgain(ctx context.Context, names []string) error {
	sends, sending := errgroup.WithContext(ctx)
	sends.SetLimit(resenders)
	for _, name := range names {
		if _, done := s.vouched.Load(name); !done {
			sends.Go(func() error { return s.sendAs(sending, name, archive.SecondCopy(name)) })
		}
	}
	if err := sends.Wait(); err != nil {
		return err
	}
	return s.To.Put(ctx, keysName(s.Keys), strings.NewReader(""), 0, s.Keys)
}
