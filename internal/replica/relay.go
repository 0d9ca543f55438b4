package replica

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/watch"
)

const (
	// maxRelays bounds what a replica that is behind costs its peers: each relay
	// is a connection. Further streams are refused, and their clients try elsewhere.
	maxRelays = 256
	// relayDialLimit allows for a TLS handshake across a continent.
	relayDialLimit = time.Second
)

// WatchStream takes the requests of one client's Watch call.
type WatchStream interface {
	// Handle may block while the client is not reading.
	Handle(*pb.WatchRequest)
	Close()
}

// relays are the streams that this replica has passed on.
type relays struct {
	slots *semaphore.Weighted // maxRelays

	mu     sync.Mutex
	period context.Context
	end    context.CancelFunc
}

// current returns the context of the relays that start now.
func (all *relays) current(life context.Context) context.Context {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.period == nil {
		all.period, all.end = context.WithCancel(life)
	}
	return all.period
}

// endAll has every relayed client open its stream again.
func (all *relays) endAll() {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.period != nil {
		all.end()
		all.period = nil
	}
}

// OpenWatch starts a stream on this replica's hub or, while this replica is
// behind, on a peer's. That serves clients which know no other endpoint, as a
// kube-apiserver beside its own replica does.
func (r *Replica) OpenWatch(c state.Credential, sink watch.Sink) WatchStream {
	if !r.servesWatches() && r.watchRelays.slots.TryAcquire(1) {
		period := r.watchRelays.current(r.life)
		if conn, err := r.dialRelay(period, c); err == nil {
			go func() {
				defer r.watchRelays.slots.Release(1)
				relay{conn}.copyTo(period, sink)
			}()
			return relay{conn}
		}
		r.watchRelays.slots.Release(1)
	}
	return r.watches.Open(c, sink) // which refuses the stream, unless this replica is ready
}

// dialRelay passes on the client's credential for the peer to check. It goes
// inside a command, the one form in which credentials travel.
func (r *Replica) dialRelay(ctx context.Context, c state.Credential) (*peer.Conn, error) {
	helper, ok := r.pickHelper(r.turn.Add(1), 0)
	command, err := state.Request(c, &pb.AuthStatusRequest{})
	if !ok || err != nil {
		return nil, ErrBehind
	}
	ctx, cancel := context.WithTimeout(ctx, relayDialLimit)
	defer cancel()
	conn, err := r.network.Dial(ctx, helper, peer.Events)
	if err != nil {
		return nil, err
	}
	return conn, relay{conn}.writeFrame(command)
}

// serveRelay is the peer's end. It never relays again, so a stream makes one hop at most.
func (r *Replica) serveRelay(_ context.Context, conn *peer.Conn) {
	command, err := conn.ReadFrame()
	if err != nil || conn.Remote.Cluster != r.store.Identity().Cluster {
		return
	}
	c, _, err := state.Command(command).Decode()
	if err != nil {
		return
	}
	stream := r.watches.Open(c, relay{conn})
	defer stream.Close()
	for request := new(pb.WatchRequest); (relay{conn}).read(request); request = new(pb.WatchRequest) {
		if request.RequestUnion == nil {
			stream.Move()
		} else {
			stream.Handle(request)
		}
	}
}

// A relay is either end of the connection: a WatchStream at the client's
// replica and a watch.Sink at the peer. Any failure closes it, and the client resumes.
type relay struct{ conn *peer.Conn }

func (r relay) Send(response *pb.WatchResponse) error { return r.write(response) }
func (r relay) End(error)                             { r.Close() }
func (r relay) Close()                                { _ = r.conn.Close() }

// Handle drops an empty request, which on a relay asks the peer to move the stream.
func (r relay) Handle(request *pb.WatchRequest) {
	if request.RequestUnion != nil {
		_ = r.write(request)
	}
}

func (r relay) write(message proto.Message) error {
	frame, err := proto.Marshal(message)
	if err != nil {
		r.Close()
		return err
	}
	return r.writeFrame(frame)
}

func (r relay) writeFrame(frame []byte) error {
	err := r.conn.WriteFrames(frame)
	if err != nil {
		r.Close()
	}
	return err
}

func (r relay) read(message proto.Message) bool {
	frame, err := r.conn.ReadFrame()
	return err == nil && proto.Unmarshal(frame, message) == nil
}

// copyTo passes responses to the client until ctx ends or either end is gone.
func (r relay) copyTo(ctx context.Context, client watch.Sink) {
	end := sync.OnceFunc(func() { r.Close(); client.End(watch.ErrResume) })
	defer end()
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(watch.MoveGrace, end)
		_ = r.write(&pb.WatchRequest{})
	})()
	for {
		response := &pb.WatchResponse{}
		if !r.read(response) || response.Header == nil || client.Send(response) != nil {
			return
		}
	}
}
