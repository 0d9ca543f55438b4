package state

import (
	"crypto/rand"
	"encoding/json"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/quota"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// A Command is one log entry, and the wire form of a forwarded request. It is three
// bytes (the cluster version that brought its kind, the kind, and flags); the
// token, the common name and a random secret, each after its length; the body; and perhaps a [Stamp].
type Command []byte

const (
	commandPrefix = 3

	flagGrows   = 1 << 0
	flagServer  = 1 << 1
	flagExpands = 1 << 2 // only a hint, which the first release neither sets nor reads
	flagWide    = 1 << 3 // likewise, for the first two
	flagJob     = 1 << 4 // means nothing before JobsSince
	flagID      = 1 << 5 // means nothing before IDsSince
	flagStamped = 1 << 7
)

// An envelope is a Command taken apart. Its slices point into the command.
type envelope struct {
	kind       kind
	grows      bool
	expands    bool
	wide       bool
	bounded    bool // a kindTxn that came as kindBoundedTxn
	manyOps    bool // and one that came as kindManyOpsTxn
	extended   bool // and one that came as kindExtendedTxn
	beginsJob  bool
	hasID      bool // in the place of its secret
	credential Credential
	secret     []byte
	body       []byte
	// rewrite is in place of the body of a kindTxn that came as kindRewrite.
	rewrite []byte
}

// seal encodes all of e but the body, leaving room for that.
func (e envelope) seal(bodySize int) Command {
	const lengths = 8
	c := e.credential
	var flags byte
	if e.grows {
		flags |= flagGrows
	}
	if e.expands {
		flags |= flagExpands
	}
	if e.wide {
		flags |= flagWide
	}
	if c.IsServer() {
		flags |= flagServer
	}
	b := make([]byte, 0, commandPrefix+lengths+len(c.Token)+len(c.CommonName)+len(e.secret)+bodySize)
	b = append(b, byte(e.kind.since()), byte(e.kind), flags)
	return schema.AppendBytes(schema.AppendBytes(schema.AppendBytes(b, c.Token), c.CommonName), e.secret)
}

func (c Command) kind() kind {
	if len(c) < commandPrefix {
		return kindNone
	}
	return kind(c[1])
}

// Compacts reports whether the command may raise the floor.
func (c Command) Compacts() bool {
	kind := c.kind()
	return kind == kindCompact || kind == kindSpendRevision || kind == kindSkipRevisions || kind == kindChoose
}

// known reports whether this build can apply c, which must have its prefix.
func (c Command) known() bool {
	return kind(c[1]).known() && (c[0] == byte(kind(c[1]).since()) || c.HasID())
}

func (c Command) open() (envelope, error) { return c.unseal(true) }

// openBody is open without the credential, which takes an allocation.
func (c Command) openBody() (envelope, error) { return c.unseal(false) }

func (c Command) unseal(withCredential bool) (envelope, error) {
	if len(c) < commandPrefix {
		return envelope{}, schema.ErrMalformed
	}
	if !c.known() {
		// Refusing it would let this replica drift from those that understand it.
		return envelope{}, fmt.Errorf("%w: command of version %d and kind %d", vfs.ErrVersion, c[0], c[1])
	}
	d := schema.Decoder{Rest: c[commandPrefix : len(c)-c.stampBytes()]}
	e := envelope{kind: kind(c[1]), grows: c.Grows(), hasID: c.HasID()}
	if e.kind == kindBoundedTxn || e.kind == kindManyOpsTxn || e.kind == kindExtendedTxn {
		e.extended = e.kind == kindExtendedTxn
		e.manyOps = e.kind != kindBoundedTxn
		e.kind, e.bounded = kindTxn, true
	}
	if token, name := d.Bytes(), d.Bytes(); withCredential {
		e.credential = Credential{Token: string(token), CommonName: string(name)}
	}
	if c[2]&flagServer != 0 {
		e.credential = Server
	}
	e.secret = d.Bytes()
	if e.kind == kindRewrite {
		e.kind, e.rewrite = kindTxn, d.Rest
	} else {
		e.body = d.Rest
	}
	if d.Bad {
		return envelope{}, schema.ErrMalformed
	}
	return e, nil
}

func (e envelope) request() (proto.Message, error) {
	req := e.kind.newRequest()
	if req == nil || e.rewrite != nil || proto.Unmarshal(e.body, req) != nil {
		return nil, schema.ErrMalformed
	}
	return req, nil
}

// Request encodes a client's request for [Apply] or, once decoded, [Query].
//
// The password of a new user or of a password change is replaced by its bcrypt
// hash here, which takes tens of milliseconds. req itself is left as it is.
func Request(c Credential, req proto.Message) (Command, error) {
	e := envelope{kind: requestKind(req), credential: c, grows: grows(req), expands: expands(req), wide: wide(req)}
	if e.kind == kindNone {
		return nil, schema.ErrUnknownRequest
	}
	if opsOf(req) > MaxTxnOps {
		e.kind = kindManyOpsTxn
	}
	if e.kind == kindAuthEnable {
		e.secret = []byte(rand.Text())
	}
	req, err := auth.HashPassword(req)
	if err != nil {
		return nil, err
	}
	return e.sealWith(req)
}

func (e envelope) sealWith(req proto.Message) (Command, error) {
	cmd, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(e.seal(proto.Size(req)), req)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return cmd, nil
}

// Internal encodes a request of the server's own, which needs no permission.
func Internal(req proto.Message) (Command, error) { return Request(Server, req) }

func grows(req proto.Message) bool {
	switch req := req.(type) {
	case *pb.PutRequest, *pb.LeaseGrantRequest:
		return true
	case *pb.TxnRequest:
		return hasPut(req)
	}
	return false
}

// ChangeMembers encodes a change of membership.
func ChangeMembers(c Credential, change MemberChange) Command {
	body := encodeJSON(change)
	return append(envelope{kind: kindMembers, credential: c}.seal(len(body)), body...)
}

func encodeJSON[T MemberChange | []Member | Regions | Lineage | quota.Change | quota.Report](v T) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		panic(err) // these types hold only strings, integers and booleans
	}
	return b
}

// Decode is the inverse of [Request].
func (c Command) Decode() (Credential, proto.Message, error) {
	e, err := c.open()
	if err != nil {
		return Credential{}, nil, err
	}
	req, err := e.request()
	return e.credential, req, err
}

// Credential returns that of a request, without decoding the rest.
func (c Command) Credential() (Credential, error) {
	e, err := c.open()
	return e.credential, err
}

// Grows reports whether the command is refused when space has run out.
func (c Command) Grows() bool { return len(c) >= commandPrefix && c[2]&flagGrows != 0 }

// Audit encodes a marker at which every replica hashes its state. It changes nothing.
func Audit() Command { return envelope{kind: kindAudit, credential: Server}.seal(0) }

// IsAudit reports whether the command was made by [Audit].
func (c Command) IsAudit() bool { return len(c) >= commandPrefix && kind(c[1]) == kindAudit }

// KeepsLeases reports whether the command was made by [KeepAlives], [Renew], [StampLeases] or [Expire].
func (c Command) KeepsLeases() bool {
	k := c.kind()
	return k == kindKeepAlives || k == kindRenew || k == kindStampLeases || k == kindExpire
}

// MemberChange is the inverse of [ChangeMembers].
func (c Command) MemberChange() (change MemberChange, err error) {
	e, err := c.open()
	if err != nil || e.kind != kindMembers || json.Unmarshal(e.body, &change) != nil {
		return change, schema.ErrMalformed
	}
	return change, nil
}
