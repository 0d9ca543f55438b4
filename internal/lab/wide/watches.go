package wide

import (
	"cmp"
	"context"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/dataset"
)

// replayTo starts watchers at the beginning of history. Each wants all of it
// or, if they are narrow, only one machine's keys.
func replayTo(watchers int, narrow bool) func(context.Context, *session) (Outcome, error) {
	return func(ctx context.Context, s *session) (Outcome, error) {
		data, err := s.load(ctx, s.scaled(100_000))
		if err != nil {
			return Outcome{}, err
		}
		span := data.Groups
		if narrow {
			span = 1
		}
		t, err := s.parallel(ctx, watchers, watchers, func(ctx context.Context, c *clientv3.Client, i int) error {
			return replay(ctx, c, data, i*data.Groups/watchers/span*span, span)
		})
		return Outcome{What: describe("%s watchers each replay %s of %s events", watchers, span*slots, data.Keys()), Time: t.elapsed}, err
	}
}

// replay waits for one event for each key of some machines, in order of revision.
func replay(ctx context.Context, c *clientv3.Client, data dataset.Dataset, first, machines int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	key, end := data.Span(first, machines)
	seen, left := make([]bool, machines*slots), machines*slots
	var revision int64
	for reply := range c.Watch(ctx, string(key), clientv3.WithRange(string(end)), clientv3.WithRev(1)) {
		if err := reply.Err(); err != nil {
			return err
		}
		for _, event := range reply.Events {
			stamp, err := dataset.Check(event.Kv.Value)
			place := stamp.Key - first*slots
			fresh := place >= 0 && place < len(seen) && !seen[place] && event.Kv.ModRevision >= revision
			if err := errors.Join(err, expect("an event is new, in order and in range", fresh, true)); err != nil {
				return err
			}
			seen[place], revision = true, event.Kv.ModRevision
		}
		if left -= len(reply.Events); left == 0 {
			return nil
		}
	}
	return cmp.Or(ctx.Err(), errWatchEnded)
}

var errWatchEnded = errors.New("a watch ended early")
