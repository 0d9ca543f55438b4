package follow

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/peer"
)

// levelSample is how many replicas of one level of the tree a search asks
// before it goes down a level. It covers all the voters.
const levelSample = 7

// search is one walk down the tree, from the top, for a replica with room.
type search struct {
	network *peer.Network
	request request
	// maxPath, if not zero, is the longest path that an upstream may have.
	maxPath int
	// patience, if not zero, replaces handshakeTimeout.
	patience time.Duration

	asked []string
	// tooOld is set if some replica's log did not reach back far enough.
	tooOld bool
	// busy is set if some replica would have to finish sending a file first.
	busy bool
	// turn is the longest wait that any asked for.
	turn time.Duration
	// ownVoters and strangers count who answered at the top of the tree: voters
	// of this replica's cluster, and replicas of another.
	ownVoters, strangers int
}

// foundedAgain reports whether another cluster has taken this one's place. One
// stranger proves nothing beside voters: its address may just have been reused.
// Nor does a hasty search, which may not have waited for the voters.
func (s *search) foundedAgain() bool { return s.patience == 0 && s.strangers > s.ownVoters }

// run returns a feed from the highest replica that accepts, or nil.
func (s *search) run(ctx context.Context, level []string) *feed {
	for depth := 1; len(level) > 0 && (s.maxPath == 0 || depth <= s.maxPath); depth++ {
		var below []string
		for answers := 0; len(level) > 0 && answers < levelSample && ctx.Err() == nil; {
			pick := rand.IntN(len(level))
			url := level[pick]
			if level = slices.Delete(level, pick, pick+1); slices.Contains(s.asked, url) {
				continue
			}
			s.asked = append(s.asked, url)
			f, err := s.ask(ctx, url)
			if err != nil {
				if depth == 1 && errors.Is(err, peer.ErrOtherCluster) {
					s.strangers++
				}
				continue
			}
			if f.answer.Accepted && (s.maxPath == 0 || len(f.answer.Beat.Path) <= s.maxPath) {
				return f
			}
			_ = f.conn.Close()
			if answers++; len(f.answer.Beside) > 0 {
				s.ownVoters++
			}
			s.tooOld, s.busy = s.tooOld || f.answer.TooOld, s.busy || f.answer.Busy
			s.turn = max(s.turn, min(f.answer.Turn, maxTurn))
			level, below = append(level, f.answer.Beside...), append(below, f.answer.Below...)
		}
		level = below
	}
	return nil
}

func (s *search) ask(ctx context.Context, url string) (*feed, error) {
	began, patience := time.Now(), cmp.Or(s.patience, handshakeTimeout)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := s.network.Dial(ctx, peer.Address{URL: url}, peer.Feed)
	if err != nil {
		return nil, err
	}
	f := &feed{conn: conn, address: peer.Address{URL: url, Member: conn.Remote.Member}}
	_ = conn.SetDeadline(time.Now().Add(patience))
	if err = peer.WriteJSON(conn, s.request); err == nil {
		f.answer, err = peer.ReadJSON[answer](conn)
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	_ = conn.SetDeadline(time.Time{})
	f.took = time.Since(began)
	return f, nil
}
