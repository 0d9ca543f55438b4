package proxy

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"strings"
	"syscall"

	"google.golang.org/grpc/peer"
)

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
