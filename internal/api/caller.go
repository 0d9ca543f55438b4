package api

// This file names the caller in a line of the log. What needs the file is left to the log's own goroutine.

import (
	"log/slog"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
)

func (w observer) callerOf(call rpc.Call, succeeded bool) slog.Attr {
	switch {
	case call.Method == pb.Auth_Authenticate_FullMethodName:
		return slog.Any("by", loginName{w, string(activity.LoginName(call.Head))})
	case succeeded || call.Stream == nil || !w.hasOwnToken(call.Stream):
		return activity.Clipped("by", w.userOf(call.Stream))
	}
	presented := auth.Present(tokenOf(call.Stream), "")
	return slog.Any("", bearer{w, presented, activity.Clipped("claimed", w.userOf(call.Stream))})
}

// hasOwnToken reports whether a call's name is one that only the file can confirm.
func (w observer) hasOwnToken(call *rpc.Stream) bool {
	token := tokenOf(call)
	_, isOutsider := w.outsiders.Known(call, token)
	return token != "" && !isOutsider
}

// A loginName is shown only if it is a user's. People type their passwords there by mistake.
type loginName struct {
	observer observer
	name     string
}

func (l loginName) LogValue() slog.Value {
	view := l.observer.pin()
	defer view.Release()
	if known, _ := auth.IsUser(view, l.name); !known {
		return slog.StringValue("")
	}
	return slog.StringValue(l.name)
}

// A bearer is named as the caller only if the token is signed for that user.
type bearer struct {
	observer   observer
	credential auth.Credential
	claimed    slog.Attr
}

func (b bearer) LogValue() slog.Value {
	view := b.observer.pin()
	defer view.Release()
	if name := holderOf(view, b.credential); name != "" {
		return slog.GroupValue(activity.Clipped("by", name))
	}
	return slog.GroupValue(slog.String("by", ""), b.claimed)
}

// provenUser returns the user that a call's token is signed for, or that its certificate names. It never waits for the disk.
func (w observer) provenUser(call *rpc.Stream) string {
	if !w.hasOwnToken(call) {
		return w.userOf(call)
	}
	view := w.pin()
	defer view.Release()
	return holderOf(view.InMemory(), auth.Present(tokenOf(call), ""))
}

func holderOf(r backend.Reader, c auth.Credential) (name string) {
	if rights, err := auth.PermissionsOf(r, c); err == nil {
		name, _ = rights.Holder()
	}
	return name
}
