package clientwire

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrTokenEnded has the code after which clients open a stream again, with the JWT that they have by then.
// Unlike others with that code, it is no reason to leave the replica.
var ErrTokenEnded = status.Error(codes.Unavailable, "swapline: the JWT of this call is not valid any more")

// Greet is the admin call with which a client gets an anchor, and learns of the other replicas. Any user may make it.
// As in all admin calls, each message is a google.protobuf.BytesValue that holds JSON.
const (
	Greet     = "Greet"
	GreetPath = "/swapline.Admin/" + Greet
)

// ClusterHeader is on the reply to gRPC's health check, which needs no login. It has the cluster's ID in decimal.
const ClusterHeader = "swapline-cluster"

// RevisionHeader comes before the first piece of a streamed list, with the [ClusterHeader]. It has the revision of the
// last piece's header, in decimal.
const RevisionHeader = "swapline-revision"

// DisownsCertificate is the header of a JSON gateway. A replica that gets it takes no user from the certificate.
const DisownsCertificate = "grpcgateway-accept"

// GuestHeader marks a call whose caller has only a token, and came in by a proxy's certificate.
// From cluster version 7, such a call gets [ErrGuest] if authentication is off in the state that would carry it out.
const GuestHeader = "swapline-guest"

// ErrGuest refuses a call with the [GuestHeader].
var ErrGuest = status.Error(codes.PermissionDenied,
	"swapline: authentication is off, so no token counts, and the proxy lends its certificate only on a Unix socket")

// A Greeting is the request of [Greet].
type Greeting struct {
	// Discover asks for replicas, with those of Zone first.
	Discover bool   `json:"discover,omitempty"`
	Zone     string `json:"zone,omitempty"`
}

// A Welcome is the reply.
type Welcome struct {
	// Anchor is zero while the cluster takes no IDs: below cluster version 6, and before a migration's cut.
	Anchor   Anchor    `json:"anchor,omitzero"`
	Replicas []Replica `json:"replicas,omitempty"`
	// AuthOn is set if the replica's own state has authentication on. Release 6 never sets it.
	AuthOn bool `json:"authOn,omitempty"`
}

// A Replica is a fit voter, or a fit read replica that holds all the keys and is neither an archiver nor a spare.
type Replica struct {
	// Cluster is the ID that it must show in its [ClusterHeader], since its address may pass to another's replica.
	Cluster uint64 `json:"cluster,string"`

	URLs        []string `json:"urls"`
	Zone        string   `json:"zone,omitempty"`
	ReadReplica bool     `json:"readReplica,omitempty"`
}
