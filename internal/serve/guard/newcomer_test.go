package guard

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/statetest"
)

func TestTheTryOfALoginThatTheFileLacksEndsWithItsCall(t *testing.T) {
	s := statetest.New(t)
	s.Do(&pb.AuthUserAddRequest{Name: "root", Password: "p"}, &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"}, &pb.AuthEnableRequest{})
	view := s.Pin()
	defer view.Release()
	login, err := state.Query(t.Context(), view, state.Credential{}, auth.Login(&pb.AuthenticateRequest{Name: "root", Password: "p"}))
	storetest.Must(t, err)
	_, tokenAt := state.OpenSession(auth.ClockReading{TTL: time.Hour}, login.(*pb.AuthenticateResponse).Token, "", time.Hour)

	var ended bool
	g := New(Options{Pin: s.Pin, Index: func() uint64 { return view.Mark().Index }, Metrics: prometheus.NewRegistry()})
	g.opts.Try = func(ctx context.Context, _ state.Credential, _ proto.Message) error {
		ended = ctx.Err() != nil
		return ctx.Err()
	}
	storetest.Must(t, g.Reload(view))
	caller, read := auth.Present(tokenAt(view.Mark().Index+1), ""), &pb.RangeRequest{Key: []byte("k")}
	ctx, leave := context.WithCancel(t.Context())
	storetest.Equal(t, "suspect", g.studyRead(ctx, caller, read).suspect, false)
	leave()
	storetest.Equal(t, "suspect after leaving", g.studyRead(ctx, caller, read).suspect, true)
	storetest.Equal(t, "the try had ended", ended, true)
}
