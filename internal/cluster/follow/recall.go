package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
)

// Errors of Recall. After any other, nothing is known of the replicas' logs.
var (
	ErrAllTrimmed  = errors.New("no replica has them in its log")
	ErrSomeTrimmed = errors.New("some replicas lack them in their logs, and the others are silent or busy")
)

// Recall opens a second feed, from the end of a history that this replica's own log no longer reaches. It passes
// take each run of entries in order, until that returns false or the feed has no more.
func (f *Follower) Recall(ctx context.Context, history epoch.History, take func([]*raftpb.Entry) bool) error {
	urls, after := slices.Clone(f.Seeds), history.Last
	for _, m := range f.members() {
		urls = append(urls, m.PeerURLs...)
	}
	var from *feed
	var s *search
	for _, desperate := range []bool{false, true} {
		s = &search{network: f.Network, stagger: leastStagger, asked: []string{f.URL},
			request: request{URL: f.URL, After: after, Unpacks: true, Desperate: desperate, Brief: desperate, Newest: compat.Newest}}
		s.request.setHistory(history)
		if from = s.run(ctx, urls); from != nil {
			break
		}
	}
	switch {
	case from != nil:
	case s.lacking == 0:
		return fmt.Errorf("no replica can send them now (%s)", s.failures())
	case s.lacking < len(s.asked)-1: // the first is this replica
		return ErrSomeTrimmed
	default:
		return ErrAllTrimmed
	}
	defer from.conn.Close()
	defer context.AfterFunc(ctx, func() { _ = from.conn.Close() })()
	for acked, heard := time.Now(), time.Now(); ; {
		_ = from.conn.SetDeadline(heard.Add(from.conn.Stretch(downstreamSilence, 2)))
		if time.Since(acked) > ackInterval {
			acked = time.Now()
			_ = peer.WriteJSON(from.conn, ack{}) // the read meets any error again
		}
		frame, err := from.conn.ReadFrame()
		if err != nil {
			return err
		}
		_, entries, err := decodeFrame(frame)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if after++; e.GetIndex() != after {
				return fmt.Errorf("%w: entry %d is out of order", errBadFrame, e.GetIndex())
			}
		}
		if len(entries) > 0 {
			if !take(entries) {
				return nil
			}
			heard = time.Now()
		}
	}
}
