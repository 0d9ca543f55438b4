package replica

import (
	"context"
	"encoding/binary"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/node/snapshot"
	"github.com/swapline/swapline/internal/state"
)

// callHandler answers one kind of call from another replica.
type callHandler func(ctx context.Context, body []byte) ([]byte, error)

// servePeers registers what this replica does for others.
func (r *Replica) servePeers() {
	for method, handler := range map[peer.Method]callHandler{
		peer.CallRead:          r.reads.ServeRead,
		peer.CallReadKeys:      r.reads.ServeKeyReads,
		peer.CallScan:          r.reads.ServeScan,
		peer.CallEndScan:       r.reads.ServeEndScan,
		peer.CallOutside:       r.lendOutside,
		peer.CallReply:         r.writes.ServeReply,
		peer.CallFate:          r.writes.ServeFate,
		peer.CallTimers:        renewals{r}.lendTimers,
		peer.CallHoldersQueue:  r.holders.serve,
		peer.CallBranch:        r.census.ServeBranch,
		peer.CallCensus:        r.census.Serve,
		peer.CallTimeline:      r.Times.Serve,
		peer.CallReport:        r.serveReport,
		peer.CallExposure:      r.serveExposure,
		peer.CallRenew:         r.forLeader(renewals{r}.serveIDs),
		peer.CallKeepAlives:    r.forLeader(renewals{r}.serveKeepAlives),
		peer.CallReadIndex:     r.forLeader(r.serveReadIndex),
		peer.CallWrite:         r.forLeader(r.settling(r.writes.Serve)),
		peer.CallTimeToLive:    r.forLeader(r.serveTimeToLive),
		peer.CallEtcd:          r.forLeader(r.settling(r.migration.serveForward)),
		peer.CallEtcdIndex:     r.forLeader(r.migration.serveIndex),
		peer.CallMigrate:       r.forLeader(r.migration.serveOrder),
		peer.CallChangeMembers: r.forLeader(r.settling(r.serveChangeMembers)),
	} {
		if r.Partial() && method != peer.CallReport { // it must never pass for a replica with a whole file
			continue
		}
		r.network.HandleCall(method, func(ctx context.Context, from peer.Identity, body []byte) ([]byte, error) {
			if from.Cluster == 0 || from.Cluster != r.store.Identity().Cluster {
				return nil, raftnode.ErrNotLeader
			}
			if method != peer.CallReadIndex {
				defer r.sifter.Answered(from.Member)
			}
			return handler(ctx, body)
		})
	}
	r.donor = snapshot.NewDonor(snapshot.DonorOptions{
		Backend: r.store.Backend, Ready: r.mayDonate, Logger: r.config.Logger, Metrics: r.config.Metrics,
		Term: func() uint64 { return r.store.Log.HardState().GetTerm() },
	})
	if r.Partial() {
		return
	}
	r.network.Handle(peer.Events, r.lendEvents)
	r.network.Handle(peer.Snapshot, func(ctx context.Context, conn *peer.Conn) {
		_ = r.donor.Serve(ctx, conn) // both ends have logged it
	})
}

// mayDonate waits until this replica's file is as new as a peer needs.
func (r *Replica) mayDonate(ctx context.Context, minIndex uint64) error {
	if !r.reads.Reaches(ctx, minIndex, r.config.ElectionTimeout) {
		return errors.New("this replica is behind too")
	}
	return nil
}

func (r *Replica) forLeader(handler callHandler) callHandler {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		if len(body) == 0 || !r.takes(body[0]) {
			return nil, raftnode.ErrNotLeader
		}
		if body[0]&relaxed != 0 {
			ctx = batch.WithPace(ctx, batch.Relaxed)
		}
		return handler(ctx, body[1:])
	}
}

// serveReadIndex refuses a read replica that compared its history with an earlier run's, since
// a rollback may have given the index another meaning. Earlier releases name no run. A partial replica adds its ID.
func (r *Replica) serveReadIndex(ctx context.Context, body []byte) ([]byte, error) {
	var run uint64
	if _, err := binary.Decode(body, binary.BigEndian, &run); err == nil && run != 0 && run != r.feeds.Run {
		return nil, raftnode.ErrNotLeader
	}
	if err := r.migration.Refusal(); err != nil { // a new read replica cannot know that yet
		return nil, err
	}
	index, err := r.reads.AwaitIndex(batch.PaceOf(ctx))
	if len(body) >= 16 && err == nil {
		index, err = r.milestoneFor(ctx, binary.BigEndian.Uint64(body[8:]), index)
	}
	return r.store.History().Recent().DigestedAt(index).Append(binary.BigEndian.AppendUint64(nil, index)), err
}

func (r *Replica) serveTimeToLive(ctx context.Context, body []byte) ([]byte, error) {
	c, req, err := state.Command(body).Decode()
	if err != nil {
		return nil, err
	}
	ttl, ok := req.(*pb.LeaseTimeToLiveRequest)
	if !ok {
		return nil, errors.New("not a request for a lease's time to live")
	}
	return r.timeToLive(ctx, c, ttl).AppendBinary(nil)
}
