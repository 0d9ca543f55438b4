package watch

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
)

// A Sink is the transport of one stream.
type Sink interface {
	// Offer sends as many of the responses as it can at once, from the first on, and returns how many.
	// It never blocks, keeps nothing, and sends none that might need fragments.
	Offer(responses []Response) (sent int)
	// AwaitSent returns once all that it has taken has left.
	// A response that Offer refuses even then is given to Send or Begin.
	AwaitSent()
	// Send may block, and is never called concurrently. The response's header has only its
	// revision set. Its encoding is to be followed by events, which other streams share.
	Send(response *pb.WatchResponse, events [][]byte) error
	// Begin is Send for size bytes of events, which must all follow through SendPart.
	Begin(response *pb.WatchResponse, size int) error
	// SendPart may keep the events only after an error.
	SendPart(events [][]byte) error
	// End ends the stream with a gRPC status, or with io.EOF for success. It fails any blocked Send, and must not block.
	End(error)
	// Resumes reports whether the client would reopen its watches after ErrResume.
	Resumes() bool
	// MayResume is Resumes for a client that cannot be told from one that does.
	MayResume() bool
	// LogsInAgain reports whether a client that resumes may also get a new token for that.
	LogsInAgain() bool
	// HearsEnd reports whether the client's program would learn that the stream has ended.
	HearsEnd() bool
	// HearsRefusals reports whether the client would notice a refused create, and go on with its other watches.
	HearsRefusals() bool
	// HearsOnlyCompaction reports whether the client is a proxy that tells its own clients of no other end of a watch.
	HearsOnlyCompaction() bool
	// Credential returns the stream's credential as it stands now, which counts as a use of its token.
	Credential() state.Credential
	// AccountIn returns the account that all streams of the client's connection share.
	AccountIn(*memory.Pool) *memory.Account
}

// A Response is Control if that is not nil. Otherwise it is encoded events for one watcher, with a header at Revision.
type Response struct {
	Control           *pb.WatchResponse
	WatchID, Revision int64
	Events            [][]byte
}
