package proxy

// A replica takes the proxy's certificate for a user's, and any process on the machine can reach a TCP port.
// So the certificate is lent only over a Unix socket, to the proxy's own user. Every other caller acts by its token.

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/client"
)

// authTrust is how long the proxy believes that authentication is on, before it asks again.
const authTrust = time.Second

// disownsCertificate is the header of a JSON gateway. A replica that gets it takes no user from the certificate.
const disownsCertificate = "grpcgateway-accept"

var passedHeaders = [...]string{
	rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger,
	rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataClientAPIVersionKey,
}

var errAuthOff = status.Error(codes.PermissionDenied,
	"swapline: authentication is off, so no token counts, and the proxy lends its certificate only on a Unix socket")

type door struct {
	conn  *client.Conn
	lends bool
	// authSeen is when the cluster was last asked and had authentication on.
	authSeen atomic.Pointer[time.Time]
}

// admit returns the context with which a call goes on, or why it may not.
func (d *door) admit(ctx context.Context, method string, incoming headers) (context.Context, error) {
	outgoing := metadata.MD{}
	for _, name := range passedHeaders {
		if value := incoming.Metadata(name); value != "" {
			outgoing[name] = []string{value}
		}
	}
	if !d.lends || isOwner(ctx) {
		return metadata.NewOutgoingContext(ctx, outgoing), nil
	}
	outgoing[disownsCertificate] = []string{"application/grpc"}
	ctx = metadata.NewOutgoingContext(ctx, outgoing)
	switch {
	case method == pb.Auth_Authenticate_FullMethodName:
		return ctx, nil
	case cmp.Or(incoming.Metadata(rpctypes.TokenFieldNameGRPC), incoming.Metadata(rpctypes.TokenFieldNameSwagger)) == "":
		return nil, rpctypes.ErrGRPCUserEmpty
	}
	return ctx, d.requireAuth(ctx)
}

// requireAuth is needed because a cluster with authentication off accepts any token.
// The certificate is then all that guards it.
func (d *door) requireAuth(ctx context.Context) error {
	if seen := d.authSeen.Load(); seen != nil && time.Since(*seen) < authTrust {
		return nil
	}
	asked := time.Now()
	reply, err := pb.NewAuthClient(d.conn).AuthStatus(ctx, new(pb.AuthStatusRequest))
	if err != nil {
		return err
	}
	if !reply.Enabled {
		return errAuthOff
	}
	d.authSeen.Store(&asked)
	return nil
}

// ownerAddress is the remote address of a connection that an ownerListener has accepted.
type ownerAddress struct{ net.Addr }

func isOwner(ctx context.Context) bool {
	caller, ok := peer.FromContext(ctx)
	if ok {
		_, ok = caller.Addr.(ownerAddress)
	}
	return ok
}

// ListenUnix listens on a socket that only this process's user, and root, may use.
func ListenUnix(path string) (net.Listener, error) {
	removeIfDead(path)
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(path, "@") { // an abstract socket has no file
		if err := os.Chmod(path, 0o600); err != nil {
			return nil, errors.Join(err, listener.Close())
		}
	}
	return ownerListener{listener, uint32(os.Geteuid())}, nil
}

// removeIfDead deletes a socket that an earlier run has left.
func removeIfDead(path string) {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != fs.ModeSocket {
		return
	}
	conn, err := net.Dial("unix", path)
	if err == nil {
		_ = conn.Close()
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		_ = os.Remove(path) // listening says so if it is still there
	}
}

// An ownerListener asks the kernel who each caller is. The file's mode alone leaves a moment after its creation.
type ownerListener struct {
	*net.UnixListener
	owner uint32
}

func (l ownerListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.AcceptUnix()
		if err != nil {
			return nil, err
		}
		if user, err := userOf(conn); err == nil && (user == l.owner || user == 0) {
			return ownerConn{conn}, nil
		}
		_ = conn.Close()
	}
}

func userOf(conn *net.UnixConn) (user uint32, _ error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var caller *syscall.Ucred
	controlErr := raw.Control(func(fd uintptr) {
		caller, err = syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED)
	})
	if err := cmp.Or(controlErr, err); err != nil {
		return 0, err
	}
	return caller.Uid, nil
}

type ownerConn struct{ net.Conn }

func (c ownerConn) RemoteAddr() net.Addr { return ownerAddress{c.Conn.RemoteAddr()} }
