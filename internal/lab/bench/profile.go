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
	if r.Profiles == "" || r.victim == nil || r.Copy != 0 {
		return
	}
	for role, replica := range map[string]*testbed.Replica{"leader": r.leader, "victim": r.victim} {
		r.background.Go(func() {
			profile, err := replica.Profile(context.WithoutCancel(ctx), length)
			if err == nil {
				err = os.WriteFile(r.profilePath(stretch+"-"+role), profile, 0o644)
			}
			if err != nil {
				fmt.Fprintf(os.Stderr, "no profile of the %s: %v\n", role, err)
			}
		})
	}
}

func (o Options) profilePath(name string) string {
	return filepath.Join(o.Profiles, fmt.Sprintf("%s-%d-%s.pprof", o.Scene, o.Machines, name))
}
