package host

import (
	"context"
	"log/slog"
	"strings"
	"testing"
)

func TestALayoutThatMovesAURLOrAVoterIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*Layout)
		refusal string
	}{
		"the same":           {func(*Layout) {}, ""},
		"renamed hosts":      {func(l *Layout) { l.Hosts[0] = "another" }, ""},
		"no read replicas":   {func(l *Layout) { l.ReadReplicas = 0 }, ""},
		"more read replicas": {func(l *Layout) { l.ReadReplicas = 2 }, "has served cluster 1"},
		"more clusters":      {func(l *Layout) { l.Clusters = 3 }, "has served cluster 1"},
		"shifted ports":      {func(l *Layout) { l.BasePort += 2 }, "has served cluster 1"},
		"more hosts":         {func(l *Layout) { l.Hosts = hosts(6) }, "moves the voter c1-v1"},
	} {
		t.Run(name, func(t *testing.T) {
			share := Share{
				Layout: Layout{Hosts: hosts(5), Clusters: 2, ReadReplicas: 1, BasePort: 2379, Scheme: "http"},
				Index:  1, Dir: t.TempDir(), Command: []string{"true"}, Logger: slog.New(slog.DiscardHandler),
			}
			stopped, stop := context.WithCancel(t.Context())
			stop()
			if err := share.Run(stopped); err != nil {
				t.Fatal(err)
			}
			c.change(&share.Layout)
			err := share.Run(stopped)
			if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("got %v, want %q", err, c.refusal)
			}
		})
	}
}
