package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/swapline/swapline/internal/config"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backup"
)

// snapshotCommand works on the files that `etcdctl snapshot save` writes, whether
// from Swapline or from etcd. Its flags are etcdutl's.
type snapshotCommand struct {
	Restore snapshotRestoreCommand `cmd:"" help:"Make a new cluster's data directory from a backup, an archive or a snapshot of etcd."`
	Status  snapshotStatusCommand  `cmd:"" help:"Check a backup, an archive or a snapshot of etcd, and describe it."`
	Export  snapshotExportCommand  `cmd:"" help:"Turn a backup into a snapshot that etcd, or the first release of Swapline, can restore."`
}

type snapshotFile struct {
	File          string `arg:"" help:"A file from etcdctl snapshot save, or the directory of an archive."`
	SkipHashCheck bool   `help:"Accept a file without a right checksum at its end, such as one copied from a data directory."`
	LastStateOf   string `placeholder:"DIR" help:"Fail unless the file has the last state of the stopped etcd member with this data directory."`
}

// inspect checks the file, and warns of what its replicas' settings will need.
func (f snapshotFile) inspect(ctx context.Context) (backup.Status, error) {
	s, err := backup.Inspect(ctx, f.File, f.SkipHashCheck)
	if err == nil && f.LastStateOf != "" {
		err = backup.ConfirmLast(f.File, f.LastStateOf)
	}
	if err != nil {
		return s, err
	}
	if f.LastStateOf != "" {
		fmt.Fprintf(os.Stderr, "It has the last state of the member in %s.\n", f.LastStateOf)
	}
	if s.AuthEnabled && s.FromEtcd() {
		fmt.Fprintln(os.Stderr, "Authentication is on, so replicas will refuse a peer port that clients or strangers could use. Try their settings with `swapline serve --check --snapshot FILE`.")
	}
	if s.LargestPut > state.DefaultRequestBytes {
		fmt.Fprintf(os.Stderr, "To write its largest key again, replicas need a --max-request-bytes of at least %d.\n", s.LargestPut)
	}
	return s, nil
}

// revisionChoice is for the commands that prepare a new cluster from an old one's data.
type revisionChoice struct {
	KeepRevision bool `xor:"revision" help:"Keep the revision and history, so that watches resume. Only for data that has every write that a client has seen."`
}

func (c revisionChoice) explain() {
	if !c.KeepRevision {
		fmt.Println("The cluster will start at a higher revision, with no history, so that clients read afresh. See --keep-revision.")
	}
}

type snapshotRestoreCommand struct {
	snapshotFile
	config.Founder
	revisionChoice
	Until         *string `placeholder:"POINT" help:"For an archive: a revision, or a time such as 2027-01-06T15:04:05Z (default: its newest point)."`
	BumpRevision  uint64  `placeholder:"N" xor:"revision" help:"Raise the revision by at least N. Needs --mark-compacted."`
	MarkCompacted bool    `help:"Compact at the raised revision, so that clients' watches end and their caches reload."`
}

func (c *snapshotRestoreCommand) Run(ctx context.Context) error {
	if c.MarkCompacted != (c.BumpRevision > 0) {
		return errors.New("--bump-revision and --mark-compacted go together: give both, or neither")
	}
	dataDir, founders, err := c.Resolve()
	if err != nil {
		return err
	}
	if err := backup.CheckTarget(dataDir); err != nil {
		return err
	}
	opts := backup.Options{SkipHashCheck: c.SkipHashCheck, BumpRevision: c.BumpRevision, KeepRevision: c.KeepRevision, Founders: founders}
	switch isArchive, err := c.isArchive(); {
	case err != nil:
		return err
	case isArchive:
		return c.restoreArchive(ctx, dataDir, opts)
	case c.Until != nil:
		return fmt.Errorf("--until is for the directory of an archive, and %s is a file", c.File)
	}
	s, err := c.inspect(ctx)
	if err != nil {
		return err
	}
	if s.FromEtcd() && c.KeepRevision && c.LastStateOf == "" {
		fmt.Fprintln(os.Stderr, "--keep-revision is right only if etcd changed nothing after this snapshot. --last-state-of checks that.")
	}
	mark, err := backup.Restore(ctx, c.File, dataDir, opts)
	if err != nil {
		return err
	}
	fmt.Printf("Restored revision %d into %s. The cluster forms once every member has been started with `swapline serve`.\n", mark.Revision, dataDir)
	c.explain()
	return nil
}

type snapshotExportCommand struct {
	File          string `arg:"" help:"A backup from etcdctl snapshot save."`
	Target        string `arg:"" help:"The snapshot to write, which must not exist."`
	SkipHashCheck bool   `help:"Accept a file without a right checksum at its end, such as one copied from a data directory."`
}

func (c *snapshotExportCommand) Run(ctx context.Context) error {
	if err := backup.CheckExportTarget(c.Target); err != nil {
		return err
	}
	s, err := backup.Inspect(ctx, c.File, c.SkipHashCheck)
	if err != nil {
		return err
	} else if s.FromEtcd() {
		return fmt.Errorf("%s is a snapshot of etcd already", c.File)
	}
	size, err := backup.Export(ctx, c.File, c.Target)
	if err != nil {
		return fmt.Errorf("cannot export %s: %w", c.File, err)
	}
	fmt.Printf("Exported %d keys at revision %d to %s, in %d bytes.\n", s.Keys, s.Revision, c.Target, size)
	if size > etcdQuota*3/4 {
		fmt.Fprintln(os.Stderr, "Start etcd with a --quota-backend-bytes well above that size, or it will refuse writes. Its default is 2 GiB.")
	}
	return nil
}

// etcdQuota is etcd's default.
const etcdQuota = 2 << 30

type snapshotStatusCommand struct {
	snapshotFile
	WriteOut string `short:"w" default:"table" enum:"table,simple,json" help:"One of table, simple and json."`
}

func (c *snapshotStatusCommand) Run(ctx context.Context) error {
	if isArchive, err := c.isArchive(); err != nil {
		return err
	} else if isArchive {
		return c.describeArchive(ctx)
	}
	s, err := c.inspect(ctx)
	if err != nil {
		return err
	}
	switch c.WriteOut {
	case "json":
		return json.NewEncoder(os.Stdout).Encode(s)
	case "simple":
		_, err := fmt.Printf("%08x, %d, %d, %d, %s\n", s.Hash, s.Revision, s.Keys, s.Size, s.Format)
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "HASH\tREVISION\tCOMPACTED\tKEYS\tBYTES\tFORMAT")
	fmt.Fprintf(table, "%08x\t%d\t%d\t%d\t%d\t%s\n", s.Hash, s.Revision, s.CompactRevision, s.Keys, s.Size, s.Format)
	return table.Flush()
}
