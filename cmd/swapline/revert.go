package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/revert"
)

type revertCommand struct {
	rootClient
	Prefix     string  `xor:"keys" help:"Put back the keys that start with this."`
	Everything bool    `xor:"keys" help:"Put back every key."`
	To         string  `required:"" placeholder:"WHEN" help:"How long ago (10m), a time (2027-01-06T15:04:05Z) or a revision (1234)."`
	Seen       *string `placeholder:"WHEN" help:"Leave alone the keys that have changed after this (default: now)."`
	Yes        bool    `help:"Write the changes. Without it, they are only shown."`

	RecreateAnyway bool `help:"Also recreate the keys of which a compaction may hide a later deletion."`
}

var (
	actionNames = map[revert.Action]string{revert.Restore: "restore", revert.Recreate: "recreate", revert.Delete: "delete"}
	skipReasons = map[revert.Skip]string{
		revert.ChangedMeanwhile: "it changed meanwhile", revert.LeaseEnded: "its lease has ended", revert.TooLarge: "it is over --max-request-bytes",
		revert.OverQuota: "its prefix is at its quota", revert.Untraceable: "a compaction hides whether it was deleted again",
	}
)

// parseWhen returns a revision, or else a moment.
func parseWhen(text string) (int64, admin.Moment, error) {
	if revision, err := strconv.ParseInt(text, 10, 64); err == nil && revision > 0 {
		return revision, admin.Moment{}, nil
	}
	if ago, err := time.ParseDuration(text); err == nil && ago > 0 {
		return 0, admin.Moment{Ago: ago}, nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02T15:04:05", "2006-01-02 15:04"} {
		if at, err := time.ParseInLocation(layout, text, time.Local); err == nil && !at.IsZero() {
			return 0, admin.Moment{Time: at}, nil
		}
	}
	return 0, admin.Moment{}, fmt.Errorf("%q is not a duration such as 10m, a time such as 2027-01-06T15:04:05Z, or a revision", text)
}

// clockSlack is how far a replica's clock may be from this machine's. A time is only met to a second anyway.
const clockSlack = time.Second

var errUnsteadyTimes = errors.New("that replica runs release 6, whose times are wrong if any member's clock " +
	"has been set: give only upgraded replicas in --endpoints, or give a revision")

// findRevision refuses a time that the replica would read by a clock which disagrees with this machine's.
func findRevision(ctx context.Context, c rootClient, moment admin.Moment) (admin.RevisionSample, error) {
	asked := time.Now()
	found, err := ask(ctx, c, admin.RevisionAt, moment)
	switch {
	case err != nil:
		return found, err
	case found.Clock.IsZero():
		return found, errUnsteadyTimes
	case moment.Time.IsZero():
		return found, nil
	}
	return found, requireSameClock(found.Clock, asked, time.Now())
}

// requireSameClock takes a replica's reading, which is zero if it gave none, and this machine's from before and after.
func requireSameClock(theirs, before, after time.Time) error {
	if apart := max(before.Sub(theirs), theirs.Sub(after)); apart > clockSlack && !theirs.IsZero() {
		return fmt.Errorf("the replica's clock and this machine's are %v apart: correct them, or give a revision",
			apart.Round(time.Second))
	}
	return nil
}

// revisionAt returns the revision that a flag's text stands for.
func (c *revertCommand) revisionAt(ctx context.Context, text string) (int64, error) {
	revision, moment, err := parseWhen(text)
	if err != nil || revision != 0 {
		return revision, err
	}
	found, err := findRevision(ctx, c.rootClient, moment)
	if err == nil {
		fmt.Printf("At %s the store had revision %d.\n", found.Time.Local().Format(time.RFC3339), found.Revision)
	}
	return found.Revision, err
}

func (c *revertCommand) Run(ctx context.Context) (err error) {
	if c.Prefix == "" && !c.Everything {
		return errors.New("give a --prefix that is not empty, or --everything")
	}
	plan := revert.Plan{Prefix: []byte(c.Prefix), Write: c.Yes, Anyway: c.RecreateAnyway}
	if plan.To, err = c.revisionAt(ctx, c.To); err != nil {
		return fmt.Errorf("--to: %w", err)
	}
	if c.Seen != nil {
		if plan.Seen, err = c.revisionAt(ctx, *c.Seen); err != nil {
			return fmt.Errorf("--seen: %w", err)
		}
	}

	conn, disconnect, err := c.connectFor(ctx, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		plan.Present, err = revert.Present(ctx, conn, plan.Prefix)
		return err
	})
	if err != nil {
		return err
	}
	defer disconnect()
	plan.Seen = cmp.Or(plan.Seen, plan.Present)
	switch {
	case plan.To > plan.Present:
		return fmt.Errorf("--to %d is still to come: the store is at revision %d", plan.To, plan.Present)
	case plan.Seen < plan.To || plan.Seen > plan.Present:
		return fmt.Errorf("--seen must be from %d to %d", plan.To, plan.Present)
	}
	if plan.Write {
		plan.Saved, err = savePlan(ctx, conn, plan)
		if err != nil {
			return forOperator(err)
		}
	}
	return forOperator(runRevert(ctx, conn, plan))
}

// savePlan returns no path on a machine that has no room for the file, where the revert must still work.
func savePlan(ctx context.Context, conn grpc.ClientConnInterface, plan revert.Plan) (path string, _ error) {
	cache, err := os.UserCacheDir()
	if err == nil {
		stop := showProgress(ctx, func() string { return "saving the old values" })
		path, err = plan.Save(ctx, conn, filepath.Join(cache, "swapline"))
		stop()
		if !errors.Is(err, revert.ErrCannotSave) {
			return path, err
		}
	}
	fmt.Fprintf(os.Stderr, "If this stops, it can be finished only until revision %d is compacted: %v.\n", plan.To, err)
	return "", nil
}

// runRevert prints a line for each key, and then what to do next.
func runRevert(ctx context.Context, conn grpc.ClientConnInterface, plan revert.Plan) error {
	var settled atomic.Int64
	var skipped int64
	skips := map[revert.Skip]bool{}
	stop := showProgress(ctx, func() string { return fmt.Sprint(settled.Load(), " keys so far") })
	err := plan.Run(ctx, conn, func(change revert.Change) (err error) {
		settled.Add(1)
		if key := admin.Printable(change.Key()); change.Skip == revert.NotSkipped {
			_, err = fmt.Printf("%-8s  %s\n", actionNames[change.Action()], key)
		} else {
			skipped++
			skips[change.Skip] = true
			_, err = fmt.Printf("%-8s  %s  (%s)\n", "skip", key, skipReasons[change.Skip])
		}
		return err
	})
	stop()
	switch done, again := settled.Load()-skipped, fmt.Sprintf("--to %d --seen %d --yes", plan.To, plan.Seen); {
	case skips[revert.Untraceable] && errors.Is(err, revert.ErrCompacted) && plan.Saved != "":
		fmt.Printf("To recreate the keys that a compaction has left in doubt, run it again with %s --recreate-anyway.\n",
			again)
	case errors.Is(err, revert.ErrCompacted): // a second run would fail too
		if plan.Write && done > 0 {
			fmt.Printf("Not all could be put back. To undo this, revert --to %d.\n", plan.Present)
		}
	case err != nil && plan.Write:
		fmt.Printf("Stopped, perhaps part-way. To finish, run it again with %s.\n", again)
	case err != nil:
	case done+skipped == 0:
		fmt.Printf("Nothing differs between revisions %d and %d.\n", plan.To, plan.Seen)
	case plan.Write:
		fmt.Printf("Put back as at revision %d: %d. Skipped: %d. To undo this, revert --to %d.\n", plan.To, done, skipped, plan.Present)
	default:
		fmt.Printf("Would put back: %d. Would skip: %d. To do just this, run it again with %s.\n", done, skipped, again)
	}
	if plan.Saved == "" {
		return err
	} else if err == nil && !skips[revert.OverQuota] && !skips[revert.TooLarge] {
		return os.Remove(plan.Saved)
	}
	// After a compaction, the file is the only copy of what has not been put back.
	fmt.Printf("%s keeps the old values for another run, as this user on this machine. Delete it if none is to come.\n",
		plan.Saved)
	return err
}
