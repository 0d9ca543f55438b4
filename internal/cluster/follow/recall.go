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
)

// Recall opens a second feed, from an index that this replica's own log no longer has. It passes
// take each run of entries in order, until that returns false or the feed has no more.
func (f *Follower) Recall(ctx context.Context, after uint64, take func([]*raftpb.Entry) bool) error {
	members, _, _ := f.Store.Members() // only a hint
	var from *feed
	for _, desperate := range []bool{false, true} {
		s := &search{network: f.Network, stagger: leastStagger, asked: []string{f.URL},
			request: request{URL: f.URL, After: after, Unpacks: true, Desperate: desperate, Newest: compat.Newest}}
		if from = s.run(ctx, slices.Concat(f.Seeds, peerURLs(members))); from != nil {
			break
		}
	}
	if from == nil {
		return errors.New("no replica with room has them in its log")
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
