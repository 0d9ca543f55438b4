package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/history"
	"github.com/swapline/swapline/internal/node/archive"
)

type historyCommand struct {
	Prefix   string `arg:"" help:"List the keys that start with this. Give '' for all."`
	Archive  string `placeholder:"PLACE" help:"A directory, or s3://BUCKET/PREFIX (default: ask the cluster)."`
	Since    string `placeholder:"WHEN" help:"How long ago (10m), a time (2027-01-06T15:04:05Z) or a revision (1234)."`
	Until    string `placeholder:"WHEN" help:"Likewise, for the last change to list."`
	By       string `placeholder:"NAME" help:"List only this caller's changes."`
	Accounts bool   `default:"true" negatable:"" help:"Also list the changes of users and rights."`
	JSON     bool   `name:"json" help:"Print a JSON object on each line, with whole values."`
	archiveReader
	rootClient
}

func (c *historyCommand) Run(ctx context.Context) error {
	since, sinceErr := parseBound("--since", c.Since)
	until, untilErr := parseBound("--until", c.Until)
	if err := cmp.Or(sinceErr, untilErr); err != nil {
		return err
	}
	if until.Revision != 0 && until.Revision < since.Revision || !until.Time.IsZero() && until.Time.Before(since.Time) {
		return errors.New("--until is before --since")
	}
	filter := history.Filter{Prefix: []byte(c.Prefix), Since: since, Until: until, By: c.By, Accounts: c.Accounts}
	lines := &historyLines{Writer: bufio.NewWriter(os.Stdout)}
	lines.format = history.TextLines(lines.Writer)
	if c.JSON {
		lines.format = history.JSONLines(lines.Writer)
	}
	if c.Archive == "" {
		return c.fromCluster(ctx, filter, lines)
	}
	return c.fromArchive(ctx, filter, lines)
}

func parseBound(flag, text string) (history.Bound, error) {
	if text == "" {
		return history.Bound{}, nil
	}
	revision, moment, err := parseWhen(text)
	if err != nil {
		return history.Bound{}, fmt.Errorf("%s: %w", flag, err)
	}
	if moment.Ago > 0 {
		moment.Time = time.Now().Add(-moment.Ago)
	}
	return history.Bound{Revision: revision, Time: moment.Time}, nil
}

// historyLines is standard output, with a count of its lines.
type historyLines struct {
	*bufio.Writer
	format history.Output
	count  atomic.Int64
}

// promptLines are shown at once, since the next may be minutes away. Later ones are written in bulk.
const promptLines = 1000

func (l *historyLines) add(change *history.Change) error {
	if err := l.format(change); err != nil {
		return err
	}
	if l.count.Add(1) <= promptLines {
		return l.Flush()
	}
	return nil
}

func (c *historyCommand) fromArchive(ctx context.Context, filter history.Filter, lines *historyLines) error {
	ctx, stopListening := outliveTerminal(ctx)
	defer stopListening()
	source, release, err := c.openArchive(c.Archive)
	if err != nil {
		return err
	}
	defer release()
	outliveReader()
	var progress archive.Progress
	stop := showProgress(ctx, func() string { return fmt.Sprintf("%v, %d changes so far", &progress, lines.count.Load()) })
	walked, err := history.FromArchive(ctx, source, c.scratch(), filter, lines.add, &progress)
	stop()
	if err := cmp.Or(err, lines.Flush()); err != nil {
		return unlessReaderLeft(err)
	}
	if len(walked.Legs)+len(walked.Damaged) == 0 { // an empty list would say that nobody changed anything
		return errors.New("nothing was searched, as the archive lacks that time: `snapshot status` shows what it covers")
	}
	fmt.Fprintf(os.Stderr, "Changes listed: %d.\n", lines.count.Load())
	for i, leg := range walked.Legs {
		if before := walked.Legs[max(i-1, 0)]; before.Cluster == leg.Cluster && before.To.Revision < leg.From.Revision {
			fmt.Fprintf(os.Stderr, "The archive has a gap after revision %d, through revision %d.\n",
				before.To.Revision, leg.From.Revision)
		}
		fmt.Fprintf(os.Stderr, "Searched after %v, through %v, in era %d of cluster %s.\n",
			leg.From, leg.To, leg.Era, leg.Cluster)
	}
	fmt.Fprintln(os.Stderr, "Changes at any other time are not listed.")
	if err := walked.RequireOneClusterAtATime(); err != nil {
		return err
	}
	if len(walked.Damaged) > 0 {
		return fmt.Errorf("changes are missing, as some files could not be used: %s", strings.Join(walked.Damaged, "; "))
	}
	return nil
}

func (c *historyCommand) fromCluster(ctx context.Context, filter history.Filter, lines *historyLines) error {
	if c.By != "" {
		return errors.New("--by needs --archive, since the cluster does not keep who made a change")
	}
	before, sinceErr := c.revisionAt(ctx, filter.Since.Time)
	last, untilErr := c.revisionAt(ctx, filter.Until.Time)
	if err := cmp.Or(sinceErr, untilErr); err != nil {
		return err
	}
	var present int64
	conn, disconnect, err := c.connectFor(ctx, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		present, err = history.Present(ctx, conn, filter.Prefix)
		return err
	})
	if err != nil {
		return err
	}
	defer disconnect()
	wanted := history.Revisions{
		From:    max(filter.Since.Revision, before+1),
		Through: min(cmp.Or(filter.Until.Revision, last, present), present),
	}
	stop := showProgress(ctx, func() string { return fmt.Sprint(lines.count.Load(), " changes so far") })
	first, err := history.FromCluster(ctx, conn, filter.Prefix, wanted, lines.add)
	stop()
	if err := cmp.Or(lines.Flush(), err); err != nil {
		return forOperator(err)
	}
	fmt.Fprintf(os.Stderr, "Changes listed: %d, up to revision %d.\n", lines.count.Load(), wanted.Through)
	if first > wanted.From {
		fmt.Fprintf(os.Stderr, "Those before revision %d have been compacted, and are missing.\n", first)
	}
	fmt.Fprintln(os.Stderr, "Callers, times and the changes of users and rights are missing: only --archive has them.")
	return nil
}

// revisionAt returns the revision that the cluster had at a time, or zero for no time.
func (c *historyCommand) revisionAt(ctx context.Context, at time.Time) (int64, error) {
	if at.IsZero() {
		return 0, nil
	}
	found, err := findRevision(ctx, c.rootClient, admin.Moment{Time: at})
	if err != nil {
		return 0, fmt.Errorf("cannot find the revision at %s: %w", at.Format(time.RFC3339), err)
	}
	return found.Revision, nil
}

// outliveReader has a write fail, and not end the process, once a reader such as head has gone.
// The copy of the store can then be deleted.
func outliveReader() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

func unlessReaderLeft(err error) error {
	if errors.Is(err, syscall.EPIPE) {
		return nil
	}
	return err
}
