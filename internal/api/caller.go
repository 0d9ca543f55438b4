package api

// This file names the caller in a line of the log. What needs the file is left to the log's own goroutine.

import (
	"log/slog"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state/auth"
)

func (w observer) callerOf(call rpc.Call, succeeded bool) slog.Attr {
	switch {
	case call.Method == pb.Auth_Authenticate_FullMethodName:
		return slog.Any("by", loginName{w, string(activity.LoginName(call.Head))})
	case succeeded || call.Stream == nil || tokenOf(call.Stream) == "":
		return clipped("by", w.userOf(call.Stream))
	}
	presented := auth.Present(tokenOf(call.Stream), "", time.Now())
	return slog.Any("", bearer{w, presented, clipped("claimed", w.userOf(call.Stream))})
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
	if rights, err := auth.RightsOf(view, b.credential); err == nil {
		if name, _ := rights.Holder(); name != "" {
			return slog.GroupValue(clipped("by", name))
		}
	}
	return slog.GroupValue(slog.String("by", ""), b.claimed)
}
