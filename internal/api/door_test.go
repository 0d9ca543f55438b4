package api

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/rpc"
)

func TestAMethodStartsOnlyWithASoundRow(t *testing.T) {
	const name = "Admin/Example"
	sound := row{root, noRate, needsState, resent, unlogged, nil}
	inline := func(*rpc.Stream, []byte) bool { return false }
	for complaint, rows := range map[string]map[string]row{
		"":                {name: sound},
		"has no row":      {},
		"have no method":  {name: sound, "Admin/Removed": sound},
		"column is empty": {name: {callers: root}},
		"skip the check":  {name: {root, readRate, needsState, resent, unlogged, &extras{inline: inline}}},
		"another rate":    {name: {byState, noRate, needsState, resent, unlogged, &extras{inlineWrite: inline}}},
		"is not logged":   {name: {byState, writeRate, needsState, resent, logMembers, &extras{inlineWrite: inline}}},
	} {
		err := new(server).installDoors(serverWith(t, exampleService()), rows)
		if (err == nil) != (complaint == "") || err != nil && !strings.Contains(err.Error(), complaint) {
			t.Errorf("got %v, want %q", err, complaint)
		}
	}
}

func exampleService() *grpc.ServiceDesc {
	const example admin.Method[admin.None, admin.None] = "Example"
	serve := func(context.Context, admin.None) (admin.None, error) { return admin.None{}, nil }
	return admin.Service(example.Handle(serve))
}

func serverWith(t *testing.T, service *grpc.ServiceDesc) *rpc.Server {
	front, err := rpc.NewServer(rpc.Options{Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { front.Shutdown(context.Background()) })
	front.RegisterService(service, nil)
	return front
}
