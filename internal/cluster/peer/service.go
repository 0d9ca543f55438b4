// Package peer carries all traffic between replicas, over TCP or TLS.
//
// A connection opens with a handshake that names a protocol version, a Service
// and both ends. After it come checksummed frames, or raw bytes. Three things
// always hold:
//
//  1. No service sees a connection that was meant for another member, or that
//     comes from another cluster.
//  2. Nothing is sent twice. When a connection breaks, its users decide what to
//     do, and Call tells them whether the request can have reached a handler.
//  3. Every queue and every frame has a size limit.
package peer

// Service says what a connection is for.
type Service uint8

// The numbers are part of the protocol.
const (
	Raft     Service = 1 // raft messages
	Calls    Service = 2 // requests and replies; served by this package, see Network.Call
	Snapshot Service = 3 // one snapshot transfer
	Feed     Service = 4 // the committed log, for a read replica
	Events   Service = 6 // history for the watchers of a replica that is behind

	callingBack Service = 5 // served by this package, see callback.go
	renewing    Service = 7 // the same, see renewal.go; release 6 lacks it
)

// Identity names a replica. A zero field is one that it does not know yet.
type Identity struct{ Cluster, Member uint64 }

// Address says where to find a replica and whom to expect there.
type Address struct {
	URL    string
	Member uint64 // zero accepts whoever is there
}
