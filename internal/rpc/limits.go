package rpc

import (
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Sizes that HTTP/2 and gRPC fix.
const (
	frameHeaderSize  = 9
	maxFrameSize     = 16 << 10 // every peer accepts this, and we ask for no more
	defaultWindow    = 65535
	defaultTableSize = 4096
	maxWindow        = math.MaxInt32
	maxStreamID      = math.MaxInt32
	prefixSize       = 5 // before each message: a compression flag and a length
)

// What a client may do.
const (
	// maxConnStreams is high because a client queues calls behind it, and its
	// long-lived streams count too.
	maxConnStreams = 16384
	// maxMethodStreams bounds each streaming method apart, so that neither
	// calls nor other streams can crowd out lease renewals.
	maxMethodStreams = 1 << 18
	// maxHeaderSize bounds a header block, both encoded and decoded.
	maxHeaderSize = 64 << 10
	// headerTableSize is a quarter of the default. Clients fill the table with
	// timeouts that never recur, at 6 KiB a connection.
	headerTableSize = 1024
	// streamWindow is how far a client may run ahead of a stream's handler.
	streamWindow = 512 << 10
	// connWindow is refilled on receipt: stream windows and the budget do the limiting.
	connWindow = 16 << 20
	// maxIdleFrames is how many frames that do no work (pings, settings, empty
	// data) may arrive in one sweep period without our sending a reply.
	maxIdleFrames = 10000
)

// Memory.
const (
	// streamCost is charged for a stream that no handler has taken yet.
	streamCost = 512
	// writeSize is how much output is gathered for one write.
	writeSize = 64 << 10
	// nearlySent is the rest of a message that other streams wait for.
	nearlySent = 48 << 10
	// turnSize is how much one connection writes before others get a turn.
	turnSize = 256 << 10
	// maxUnsent is the backlog at which we stop reading a client's requests.
	maxUnsent = 256 << 10
	// kernelBacklog is how much the kernel may hold that it has not begun to send. Left
	// alone it takes megabytes for each slow client, which count against a container's memory.
	kernelBacklog = 128 << 10
	// minProgress is what a connection must move per sweep to keep its queues
	// while memory is short.
	minProgress = 64 << 10
	// spareDescriptors are kept from clients, for files and peers.
	spareDescriptors = 1024
	// probeConns of those are for HTTP-only listeners, so that probes get through a full client port.
	probeConns = 64
	// reservedConns more are for operators' commands.
	reservedConns = 64
)

var (
	errOverloaded   = status.Error(codes.Unavailable, "rpc: server is overloaded")
	errReplyDropped = status.Error(codes.Unavailable, "rpc: the call was carried out, but the server has no memory for its reply")
	errTooManyCalls = status.Error(codes.ResourceExhausted, "rpc: too many calls")
	errStreamGone   = status.Error(codes.Canceled, "rpc: stream is closed")
)
