package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/swapline/swapline/internal/lab/testbed"
)

// profile saves, in the background, CPU profiles of the leader and the victim.
func (r *run) profile(ctx context.Context, stretch string, length time.Duration) {
	if r.victim == nil {
		return
	}
	r.profileOne(ctx, stretch+"-leader", r.leader, length)
	if r.victim != r.leader {
		r.profileOne(ctx, stretch+"-victim", r.victim, length)
	}
}

func (r *run) profileOne(ctx context.Context, name string, replica *testbed.Replica, length time.Duration) {
	if r.Profiles == "" || r.Copy != 0 {
		return
	}
	r.background.Go(func() {
		profile, err := replica.Profile(context.WithoutCancel(ctx), length)
		if err == nil {
			err = os.WriteFile(r.profilePath(name), profile, 0o644)
		}
		if err != nil {
			fmt.Fprintf(os.Stderr, "no profile %s: %v\n", name, err)
		}
	})
}

func (o Options) profilePath(name string) string {
	return filepath.Join(o.Profiles, fmt.Sprintf("%s-%d-%s.pprof", o.Scene, o.Machines, name))
}
