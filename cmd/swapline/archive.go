package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/swapline/swapline/internal/storage/archive"
	"github.com/swapline/swapline/internal/storage/backup"
)

// isArchive reports whether the argument is a directory, for which some flags make no sense.
func (f snapshotFile) isArchive() (bool, error) {
	if info, err := os.Stat(f.File); err != nil {
		return false, fmt.Errorf("cannot read %s: %w", f.File, err)
	} else if !info.IsDir() {
		return false, nil
	}
	if f.SkipHashCheck || f.LastStateOf != "" {
		return true, fmt.Errorf("--skip-hash-check and --last-state-of are for a file, and %s is a directory", f.File)
	}
	return true, nil
}

func (c *snapshotRestoreCommand) restoreArchive(ctx context.Context, dataDir string, opts backup.Options) (err error) {
	var target archive.Target
	if c.Until != nil {
		if target, err = archive.ParseTarget(*c.Until); err != nil {
			return fmt.Errorf("--until: %w", err)
		}
	}
	point, err := archive.Restore(ctx, c.File, dataDir, target, opts)
	if err != nil {
		return err
	}
	fmt.Printf("Restored %v into %s. The cluster forms once every member has been started with `swapline serve`.\n", point, dataDir)
	c.explain()
	return nil
}

func (c *snapshotStatusCommand) describeArchive(ctx context.Context) error {
	s, err := archive.Inspect(ctx, c.File)
	if c.WriteOut == "json" && (err == nil || len(s.Spans)+len(s.Damaged) > 0) {
		return errors.Join(json.NewEncoder(os.Stdout).Encode(s), err)
	}
	for i, span := range s.Spans {
		if i > 0 && span.Cluster == s.Spans[i-1].Cluster {
			fmt.Printf("gap         after revision %d, before %d\n", s.Spans[i-1].To.Revision, span.From.Revision)
		} else {
			fmt.Println("cluster    ", span.Cluster)
		}
		fmt.Printf("restorable  %v to %v\n", span.From, span.To)
	}
	for _, report := range s.Damaged {
		fmt.Println("damaged    ", report)
	}
	return err
}
