package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/backend"
	"github.com/swapline/swapline/internal/peer"
	"github.com/swapline/swapline/internal/state"
)

// watchLag is how far a replica with watchers may trail the leader, and how often it checks.
const watchLag = 250 * time.Millisecond

var errFeedOver = errors.New("the peer cannot feed these watchers")

type feedRequest struct {
	From         int64
	AuthRevision uint64
}

// tendWatchers feeds this replica's watchers from a peer while its file is behind.
func (r *Replica) tendWatchers(ctx context.Context) {
	for sleep(ctx, watchLag) {
		if !r.watches.Listening() || !r.trails(ctx) {
			continue
		}
		feeding, stop := context.WithCancel(ctx)
		ended := make(chan error)
		go func() { defer func() { ended <- context.Cause(feeding) }(); _ = r.pullEvents(feeding); stop() }()
		for sleep(feeding, watchLag) && r.trails(feeding) {
		}
		stop()
		<-ended
	}
}

func (r *Replica) trails(ctx context.Context) bool {
	round := r.awaitRound(true)
	ctx, cancel := context.WithTimeout(ctx, watchLag)
	defer cancel()
	return round.Err == nil && r.store.Applier.Await(ctx, round.Index) != nil
}

func (r *Replica) pullEvents(ctx context.Context) error {
	view := r.PinLocal()
	permissions, err := authRevision(view)
	view.Release()
	helper, ok := r.pickHelper(r.turn.Add(1), 0)
	if err != nil || !ok {
		return errFeedOver
	}
	conn, err := r.network.Dial(ctx, helper, peer.Events)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := binary.Write(conn, binary.BigEndian, feedRequest{r.watches.Head() + 1, permissions}); err != nil {
		return err
	}
	for {
		frame, err := conn.ReadFrame()
		if err != nil {
			return err
		}
		response := &pb.WatchResponse{}
		if proto.Unmarshal(frame, response) != nil || response.Canceled {
			return errFeedOver
		}
		r.watches.Feed(response.Events)
	}
}

func (r *Replica) serveEvents(_ context.Context, conn *peer.Conn) {
	var request feedRequest
	if binary.Read(conn, binary.BigEndian, &request) != nil {
		return
	}
	samePermissions := func(view backend.Reader) error {
		if now, err := authRevision(view); err != nil || now != request.AuthRevision {
			return errFeedOver
		}
		return nil
	}
	defer r.watches.OpenFeed(request.From, samePermissions, feedSink{conn}).Close()
	_, _ = conn.ReadFrame() // returns when either end closes
}

// authRevision changes with every user, role and permission, and is zero while auth is off.
func authRevision(view backend.Reader) (uint64, error) {
	reply, err := state.Query(context.Background(), view, state.Server, &pb.AuthStatusRequest{})
	if status, ok := reply.(*pb.AuthStatusResponse); ok && status.Enabled {
		return status.AuthRevision, nil
	}
	return 0, err
}

type feedSink struct{ conn *peer.Conn }

func (s feedSink) End(error) { _ = s.conn.Close() }

func (s feedSink) Send(response *pb.WatchResponse) error {
	frame, err := proto.Marshal(response)
	if err != nil {
		return err
	}
	return s.conn.WriteFrames(frame)
}
