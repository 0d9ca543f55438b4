package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/revert"
)

type revertCommand struct {
	connection
	Prefix     string `xor:"keys" help:"Put back the keys that start with this."`
	Everything bool   `xor:"keys" help:"Put back every key."`
	To         string `required:"" placeholder:"WHEN" help:"How long ago (10m), a time (2027-01-06T15:04:05Z) or a revision (1234)."`
	Seen       int64  `placeholder:"REVISION" help:"Leave alone the keys that have changed after this revision (default: the present one)."`
	Yes        bool   `help:"Write the changes. Without it, they are only shown."`
}

var (
	actionNames = map[revert.Action]string{revert.Restore: "restore", revert.Recreate: "recreate", revert.Delete: "delete"}
	skipReasons = map[revert.Skip]string{
		revert.ChangedMeanwhile: "it changed meanwhile", revert.LeaseEnded: "its lease has ended", revert.TooLarge: "it is over --max-request-bytes",
		revert.OverQuota: "its prefix is at its quota",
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
	return 0, admin.Moment{}, fmt.Errorf("--to %q is not a duration such as 10m, a time such as 2027-01-06T15:04:05Z, or a revision", text)
}

func (c *revertCommand) Run(ctx context.Context) error {
	if c.Prefix == "" && !c.Everything {
		return errors.New("give a --prefix that is not empty, or --everything")
	}
	revision, moment, err := parseWhen(c.To)
	if err != nil {
		return err
	}
	if revision == 0 {
		found, err := ask(ctx, &c.connection, admin.RevisionAt, moment)
		if err != nil {
			return fmt.Errorf("cannot find the revision for --to %s: %w", c.To, err)
		}
		revision = found.Revision
		fmt.Printf("At %s the store had revision %d.\n", found.Time.Local().Format(time.RFC3339), revision)
	}
	client, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	return c.explain(c.revertTo(ctx, client.ActiveConnection(), revision))
}

func (c *revertCommand) revertTo(ctx context.Context, conn grpc.ClientConnInterface, revision int64) error {
	asking, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	present, err := revert.Present(asking, conn, []byte(c.Prefix))
	if err != nil {
		return err
	}
	plan := revert.Plan{Prefix: []byte(c.Prefix), To: revision, Seen: c.Seen, Write: c.Yes}
	if plan.Seen == 0 {
		plan.Seen = present
	}
	if plan.To > present {
		return fmt.Errorf("--to %d is still to come: the store is at revision %d", plan.To, present)
	} else if plan.Seen < plan.To || plan.Seen > present {
		return fmt.Errorf("--seen must be from %d to %d", plan.To, present)
	}

	out := bufio.NewWriter(os.Stdout)
	var done, skipped int
	err = plan.Run(ctx, conn, func(change revert.Change) (err error) {
		if key := admin.Printable(change.Key()); change.Skip == revert.NotSkipped {
			done++
			_, err = fmt.Fprintf(out, "%-8s  %s\n", actionNames[change.Action()], key)
		} else {
			skipped++
			_, err = fmt.Fprintf(out, "%-8s  %s  (%s)\n", "skip", key, skipReasons[change.Skip])
		}
		return err
	})
	again := fmt.Sprintf("--to %d --seen %d --yes", plan.To, plan.Seen)
	switch {
	case err != nil && c.Yes && (done > 0 || !errors.Is(err, revert.ErrCompacted)):
		fmt.Fprintf(out, "Stopped, perhaps part-way. To finish, run it again with %s.\n", again)
	case err != nil:
	case done+skipped == 0:
		fmt.Fprintf(out, "Nothing differs between revisions %d and %d.\n", plan.To, plan.Seen)
	case c.Yes:
		fmt.Fprintf(out, "Put back as at revision %d: %d. Skipped: %d. To undo this, revert --to %d.\n", plan.To, done, skipped, present)
	default:
		fmt.Fprintf(out, "Would put back: %d. Would skip: %d. To do just this, run it again with %s.\n", done, skipped, again)
	}
	if flushed := out.Flush(); err == nil {
		err = flushed
	}
	return err
}
