package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/swapline/swapline/internal/bucket"
	"github.com/swapline/swapline/internal/node/archive"
	"github.com/swapline/swapline/internal/node/backup"
)

var errOnlyForAFile = errors.New("--skip-hash-check, --allow-missing-writes and --last-state-of are for a file, not an archive")

// outliveTerminal has SIGHUP end a context and not the process, so that what was decrypted can be deleted.
// Under nohup it changes nothing.
func outliveTerminal(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

func (f snapshotFile) isArchive() bool {
	info, err := os.Stat(f.File)
	return err == nil && info.IsDir() || bucket.IsURL(f.File)
}

func (c *snapshotRestoreCommand) restoreArchive(ctx context.Context, dataDir string, opts backup.Options) (err error) {
	ctx, stopListening := outliveTerminal(ctx)
	defer stopListening()
	if c.SkipHashCheck || c.AllowMissingWrites || c.LastStateOf != "" {
		return errOnlyForAFile
	}
	var target archive.Target
	if c.Until != nil {
		if target, err = archive.ParseTarget(*c.Until); err != nil {
			return fmt.Errorf("--until: %w", err)
		}
	}
	if c.Cluster != nil {
		cluster, err := strconv.ParseUint(*c.Cluster, 16, 64)
		if err != nil || cluster == 0 {
			return fmt.Errorf("--cluster: %q is no ID as `swapline snapshot status` prints them", *c.Cluster)
		}
		target = target.In(cluster)
	}
	source, release, err := c.openArchive(c.File)
	if err != nil {
		return err
	}
	defer release()
	var progress archive.Progress
	stop := showProgress(ctx, progress.String)
	restored, err := archive.Restore(ctx, source, dataDir, target, opts, &progress)
	if stop(); err != nil {
		return err
	}
	fmt.Printf("Restored %v into %s. The cluster forms once every member has been started with `swapline serve`.\n",
		restored.Point, dataDir)
	fmt.Printf("The data is that of cluster %x.\n", restored.Cluster)
	c.explain()
	return nil
}

func (c *snapshotStatusCommand) describeArchive(ctx context.Context) error {
	ctx, stopListening := outliveTerminal(ctx)
	defer stopListening()
	if c.SkipHashCheck || c.LastStateOf != "" {
		return errOnlyForAFile
	}
	source, release, err := c.openArchive(c.File)
	if err != nil {
		return err
	}
	defer release()
	var progress archive.Progress
	stop := showProgress(ctx, progress.String)
	s, err := archive.Inspect(ctx, source, &progress)
	stop()
	if c.WriteOut == "json" && (err == nil || len(s.Spans)+len(s.Damaged) > 0) {
		return errors.Join(json.NewEncoder(os.Stdout).Encode(s), err)
	}
	for i, span := range s.Spans {
		switch {
		case i == 0 || span.Cluster != s.Spans[i-1].Cluster:
			fmt.Println("cluster    ", span.Cluster)
		case s.Spans[i-1].To.Revision < span.From.Revision:
			fmt.Printf("gap         after revision %d, before %d\n", s.Spans[i-1].To.Revision, span.From.Revision)
		}
		fmt.Printf("restorable  %v to %v, in era %d\n", span.From, span.To, span.Era)
		if span.InJob {
			fmt.Println("            A large write was under way at its start, and a restore to there finishes it.")
		}
	}
	for _, doubt := range s.Doubts {
		fmt.Printf("unclear     %v, as the archiver's clock was set back: restore those by revision\n", doubt)
	}
	if !s.Complete.IsZero() {
		fmt.Printf("complete    up to %s, which is %v ago\n", s.Complete.Format(time.RFC3339), time.Since(s.Complete).Round(time.Second))
	}
	for _, report := range s.Damaged {
		fmt.Println("damaged    ", report)
	}
	return err
}
