package proxy

// A replica takes the proxy's certificate for a user's, and any process on the machine can reach a TCP port.
// So the certificate is lent only over a Unix socket, to the proxy's own user. Every other caller acts by its token.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// lookEvery is how often the open streams of guests look whether authentication is still on.
	lookEvery = time.Second
	// majorityPatience is how long a serializable read waits to hear that from a majority.
	majorityPatience = 200 * time.Millisecond
	// mostTokens are remembered. Forgetting one costs its next call a round trip.
	mostTokens = 4096
)

var passedHeaders = [...]string{
	rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger,
	rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataClientAPIVersionKey,
}

type door struct {
	conn  *client.Conn
	lends bool

	awaitsMajority atomic.Bool

	// looking is held by the stream that asks on behalf of all, and authOff is what it was told at looked.
	looking sync.Mutex
	looked  time.Time
	authOff bool

	mu sync.Mutex
	// genuine has the hashes of tokens that a replica took while authentication was on.
	genuine map[[sha256.Size]byte]struct{}
}

// isGuest reports whether a caller must be kept from the certificate.
func (d *door) isGuest(ctx context.Context) bool { return d.lends && !isOwner(ctx) }

// outgoing returns the context with which a call goes on.
func (d *door) outgoing(ctx context.Context, incoming headers) context.Context {
	outgoing := metadata.MD{}
	for _, name := range passedHeaders {
		if value := incoming.Metadata(name); value != "" {
			outgoing[name] = []string{value}
		}
	}
	if d.isGuest(ctx) {
		outgoing[clientwire.DisownsCertificate] = []string{"application/grpc"}
		outgoing[clientwire.GuestHeader] = []string{"1"}
	}
	return metadata.NewOutgoingContext(ctx, outgoing)
}

// admit returns why a request may not go on now, or nil. ctx is from [door.outgoing].
//
// A cluster with authentication off accepts any token, and the certificate is then all that guards it. From cluster
// version 7 the replicas refuse a guest themselves. For etcd and earlier versions, the proxy asks for each request.
// Authentication could still be turned off just afterwards, so a token must also have been seen to be genuine.
func (d *door) admit(ctx context.Context, method string, request proto.Message) error {
	if !d.isGuest(ctx) || method == pb.Auth_Authenticate_FullMethodName {
		return nil
	}
	sent, _ := metadata.FromOutgoingContext(ctx)
	token := cmp.Or(headers(sent).Metadata(rpctypes.TokenFieldNameGRPC),
		headers(sent).Metadata(rpctypes.TokenFieldNameSwagger))
	if token == "" {
		return rpctypes.ErrGRPCUserEmpty
	}
	hash := sha256.Sum256([]byte(token))
	if d.knows(hash) {
		return d.requireAuthFor(ctx, request)
	}
	if _, err := pb.NewMaintenanceClient(d.conn).Status(ctx, new(pb.StatusRequest)); err != nil { // it is for any user
		return err
	}
	if err := d.requireAuthFor(ctx, request); err != nil {
		return err
	}
	d.remember(hash)
	return nil
}

func (d *door) knows(token [sha256.Size]byte) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, known := d.genuine[token]
	return known
}

func (d *door) remember(token [sha256.Size]byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.genuine == nil || len(d.genuine) >= mostTokens {
		d.genuine = map[[sha256.Size]byte]struct{}{}
	}
	d.genuine[token] = struct{}{}
}

func (d *door) requireAuth(ctx context.Context) error {
	reply, err := pb.NewAuthClient(d.conn).AuthStatus(ctx, new(pb.AuthStatusRequest))
	if err == nil && !reply.Enabled {
		return clientwire.ErrGuest
	}
	return err
}

// requireAuthFor lets a serializable read do without a majority. Authentication must then be on in the state of
// the replica that is to answer it.
func (d *door) requireAuthFor(ctx context.Context, request proto.Message) error {
	read, _ := request.(*pb.RangeRequest)
	if !read.GetSerializable() {
		return d.requireAuth(ctx)
	}
	if !d.awaitsMajority.Load() {
		brief, cancel := context.WithTimeout(ctx, majorityPatience)
		defer cancel()
		if err := d.requireAuth(brief); err == nil || brief.Err() == nil || ctx.Err() != nil {
			return err
		}
		go d.awaitMajority(context.WithoutCancel(ctx))
	}
	var reply wrapperspb.BytesValue
	if err := d.conn.Invoke(ctx, clientwire.GreetPath, wrapperspb.Bytes([]byte("{}")), &reply); err != nil {
		return err
	}
	var welcome clientwire.Welcome
	if json.Unmarshal(reply.Value, &welcome) == nil && welcome.AuthOn {
		return nil
	}
	return d.requireAuth(ctx)
}

// awaitMajority spares other reads the wait, until a majority answers or the proxy stops.
func (d *door) awaitMajority(ctx context.Context) {
	if !d.awaitsMajority.Swap(true) {
		_ = d.requireAuth(ctx) // the next read asks for itself
		d.awaitsMajority.Store(false)
	}
}

// watchOver ends a guest's stream once authentication is off.
func (d *door) watchOver(ctx context.Context, end context.CancelCauseFunc) {
	for wait.Sleep(ctx, lookEvery) {
		if d.seenOff(ctx) {
			end(clientwire.ErrGuest)
		}
	}
}

// seenOff asks once for all the streams that want to know within a while.
func (d *door) seenOff(ctx context.Context) bool {
	d.looking.Lock()
	defer d.looking.Unlock()
	if time.Since(d.looked) > lookEvery/2 {
		ctx, cancel := context.WithTimeout(ctx, lookEvery)
		defer cancel()
		d.authOff = errors.Is(d.requireAuth(ctx), clientwire.ErrGuest)
		d.looked = time.Now()
	}
	return d.authOff
}
