package state

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// A token is "1.EXPIRY.NAME.SIGNATURE": a version, Unix seconds, and two fields
// in base64. No replica stores it. The signature also covers the user's stored
// password, so the token dies when that changes or the user is deleted.
const (
	tokenPrefix = "1."
	// maxTokenBytes fits the longest user name.
	maxTokenBytes = 2 * MaxKeyBytes
	// rejectedToken stands in for a token that has expired or is none of ours.
	rejectedToken = "-"
)

var (
	tokenEncoding = base64.RawURLEncoding

	// etcd has no gRPC form of this one.
	errNoPasswordUser = status.Error(codes.Unknown, "auth: authentication failed, password was given for no password user")
)

// A Credential is what a client presented. Make it with [Present]. The token
// counts if there is one, and otherwise the name in the verified certificate.
type Credential struct {
	Token, CommonName string
	server            bool
	seal              string // of the token that this stands in for: see [Rights.Lasting]
}

// Server is the credential of the server's own requests. It passes every check,
// and no client can present it.
var Server = Credential{server: true}

// Present makes the credential of a request that arrives now. This is the only
// place where a token's expiry is checked, since Apply has no clock. An expired
// token is refused later, and only if authentication is enabled.
func Present(token, commonName string, now time.Time) Credential {
	if token != "" {
		token = strings.TrimPrefix(token, "Bearer ")
		expiry, _, _ := splitToken(token)
		if seconds, err := strconv.ParseInt(expiry, 10, 64); err != nil || now.Unix() >= seconds || len(token) > maxTokenBytes {
			token = rejectedToken
		}
	}
	return Credential{Token: token, CommonName: commonName}
}

func splitToken(token string) (expiry, encodedName string, ok bool) {
	rest, ok := strings.CutPrefix(token, tokenPrefix)
	if !ok {
		return "", "", false
	}
	expiry, rest, _ = strings.Cut(rest, ".")
	encodedName, _, ok = strings.Cut(rest, ".")
	return expiry, encodedName, ok
}

func signToken(secret []byte, u *user, expiry string) string {
	claims := tokenPrefix + expiry + "." + tokenEncoding.EncodeToString(u.Name) + "."
	mac := hmac.New(sha256.New, secret)
	mac.Write(appendInt(appendBytes(appendBytes(nil, claims), u.Password), int64(u.passwordSet)))
	return claims + tokenEncoding.EncodeToString(mac.Sum(nil))
}

// sealOf digests all that ends a user's tokens when it changes.
func (a auth) sealOf(u *user) string {
	sum := sha256.Sum256(appendInt(appendBytes(appendBytes(nil, a.secret), u.Password), int64(u.passwordSet)))
	return string(sum[:])
}

// bearer returns whom a token was issued to.
func (a auth) bearer(token string) (*principal, error) {
	if p, found := bearers.get(a.epoch, token); found {
		return p, nil
	}
	expiry, encodedName, ok := splitToken(token)
	name, err := tokenEncoding.DecodeString(encodedName)
	if !ok || err != nil {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	switch u, err := findUser(a.r, string(name)); {
	case err != nil:
		return nil, err
	case u == nil || !hmac.Equal([]byte(token), []byte(signToken(a.secret, u, expiry))):
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	p, err := a.principal(string(name))
	if err == nil {
		bearers.put(a.epoch, strings.Clone(token), p)
	}
	return p, err
}

// Login makes the request with which [Query] checks a password and answers with
// an AuthenticateResponse. That can take tens of milliseconds of CPU and writes
// nothing. The view must be linearizable, or an old password could still work.
func Login(req *pb.AuthenticateRequest, expiry time.Time) proto.Message {
	return &pb.InternalAuthenticateRequest{Name: req.Name, Password: req.Password, SimpleToken: strconv.FormatInt(expiry.Unix(), 10)}
}

func (k keyspace) authenticate(req *pb.InternalAuthenticateRequest) (*pb.AuthenticateResponse, error) {
	a, err := loadAuth(k.r)
	if err != nil {
		return nil, err
	}
	if !a.enabled {
		return nil, rpctypes.ErrGRPCAuthNotEnabled
	}
	u, err := findUser(k.r, req.Name)
	switch {
	case err != nil:
		return nil, err
	case u != nil && u.Options.GetNoPassword():
		return nil, errNoPasswordUser
	case u == nil || !verified.matches(u.Password, req.Password):
		return nil, rpctypes.ErrGRPCAuthFailed
	}
	return &pb.AuthenticateResponse{Header: k.header(), Token: signToken(a.secret, u, req.SimpleToken)}, nil
}
