package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/config"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/state"
)

// snapshotCommand works on the files that `etcdctl snapshot save` writes, whether
// from Swapline or from etcd. Its flags are etcdutl's.
type snapshotCommand struct {
	Restore snapshotRestoreCommand `cmd:"" help:"Make a new cluster's data directory from a backup, an archive or a snapshot of etcd."`
	Status  snapshotStatusCommand  `cmd:"" help:"Check a backup, an archive or a snapshot of etcd, and describe it."`
	Export  snapshotExportCommand  `cmd:"" help:"Turn a backup into a snapshot that etcd, or an earlier release of Swapline, can restore."`
}

type snapshotFile struct {
	File          string `arg:"" help:"A file from etcdctl snapshot save. Restore and status also take an archive."`
	SkipHashCheck bool   `help:"Accept a file without a right checksum at its end, such as one copied from a data directory."`
}

func (f snapshotFile) refuseURL() error { return config.RefuseURL("the backup or archive", f.File) }

// lastState is for the commands that take a snapshot of etcd.
type lastState struct {
	LastStateOf string `placeholder:"DIR" help:"Fail unless the file has the last state of the stopped etcd member with this data directory."`
}

func (c lastState) explainConfirmed() {
	if c.LastStateOf != "" {
		fmt.Fprintf(os.Stderr, "It has the last state of the member in %s.\n", c.LastStateOf)
	}
}

// missingWrites is for the commands that take a replica's storage file.
type missingWrites struct {
	AllowMissingWrites bool `help:"Accept a storage file that was copied without its log, and so may lack the last writes."`
}

// beforeTheCut is for the commands that make a store of a backup.
type beforeTheCut struct {
	EtcdIsGone bool `help:"Accept data from before a migration's cut. Every member of that etcd must have stopped for good."`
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
	lastState
	missingWrites
	beforeTheCut
	archiveReader
	Until         *string `placeholder:"POINT" help:"For an archive: a revision, a time such as 2027-01-06T15:04:05Z, or the name of the last file to restore (default: its newest point)."`
	Cluster       *string `placeholder:"ID" help:"For an archive that several clusters have shipped to: whose data."`
	BumpRevision  uint64  `placeholder:"N" xor:"revision" help:"Raise the revision by at least N. Needs --mark-compacted."`
	MarkCompacted bool    `help:"Compact at the raised revision, so that clients' watches end and their caches reload."`
	AheadOfClock  bool    `help:"Let --bump-revision pass the time in microseconds. Each later restore then needs a bump above this cluster's revisions."`
	HoldLeases    bool    `help:"Let no lease expire until swapline leases release. For a copy that is served to be read."`

	StoreID state.StoreID `placeholder:"ID" help:"Make the data another store's, under this ID (default: the ID in the backup)."`
}

func (c *snapshotRestoreCommand) Run(ctx context.Context) error {
	dataDir, founders, err := c.Resolve()
	if dataDir != "" { // first, or a script that goes on after any failure below would start an empty store
		err = errors.Join(err, backup.Reserve(ctx, dataDir))
	}
	if err != nil {
		return err
	}
	if err := c.refuseURL(); err != nil && !c.isArchive() {
		return err
	}
	if c.MarkCompacted != (c.BumpRevision > 0) {
		return errors.New("--bump-revision and --mark-compacted go together: give both, or neither")
	}
	opts := backup.Options{
		SkipHashCheck: c.SkipHashCheck, AllowMissingWrites: c.AllowMissingWrites, EtcdIsGone: c.EtcdIsGone, Founders: founders, Store: c.StoreID,
		BumpRevision: c.BumpRevision, AheadOfClock: c.AheadOfClock, KeepRevision: c.KeepRevision, LastStateOf: c.LastStateOf, HoldLeases: c.HoldLeases,
	}
	opts.NoteRise = func(version compat.Version) {
		fmt.Fprintf(os.Stderr, "The data has cluster version %d and no hold, so voters of this build start at version %d. "+
			"To keep the way back open, restore and start with the earlier release.\n", version, compat.Newest)
	}
	if c.isArchive() || c.Until != nil || c.Cluster != nil {
		return c.restoreArchive(ctx, dataDir, opts)
	}
	mark, err := backup.Restore(ctx, c.File, dataDir, opts)
	if err != nil {
		return err
	}
	fmt.Printf("Restored revision %d into %s. The cluster forms once every member has been started with `swapline serve`.\n", mark.Revision, dataDir)
	if lead := time.Until(time.UnixMicro(mark.Revision)); !c.AheadOfClock && lead > 0 && lead.Microseconds() < int64(c.BumpRevision) {
		fmt.Printf("The voters will wait %v for the clock to pass that revision. "+
			"Without --bump-revision they start at once, and as safely.\n", lead.Round(time.Second))
	}
	c.explain()
	c.explainConfirmed()
	return nil
}

type snapshotExportCommand struct {
	snapshotFile
	missingWrites
	beforeTheCut
	Target string `arg:"" help:"The snapshot to write, which must not exist."`
}

func (c *snapshotExportCommand) Run(ctx context.Context) error {
	if err := errors.Join(c.refuseURL(), config.RefuseURL("the target", c.Target)); err != nil {
		return err
	}
	const etcdQuota = 2 << 30 // by default
	var limits int
	mark, size, err := backup.Export(ctx, c.File, c.Target, backup.Options{
		SkipHashCheck: c.SkipHashCheck, AllowMissingWrites: c.AllowMissingWrites, EtcdIsGone: c.EtcdIsGone, NoteLimits: func(count int) { limits = count },
	})
	if err != nil {
		return fmt.Errorf("cannot export %s: %w", c.File, err)
	}
	fmt.Printf("Exported revision %d to %s, in %d bytes.\n", mark.Revision, c.Target, size)
	if limits > 0 {
		fmt.Fprintf(os.Stderr, "It lacks the store's quotas, caps and rate limits (%d), since etcd has none. Set them again if you import it into Swapline.\n", limits)
	}
	if size > etcdQuota*3/4 {
		fmt.Fprintln(os.Stderr, "Start etcd with a --quota-backend-bytes well above that size, or it will refuse writes. Its default is 2 GiB.")
	}
	return nil
}

type snapshotStatusCommand struct {
	snapshotFile
	lastState
	archiveReader
	WriteOut string `short:"w" default:"table" enum:"table,simple,json" help:"One of table, simple and json."`
}

func (c *snapshotStatusCommand) Run(ctx context.Context) error {
	if err := c.refuseURL(); err != nil && !c.isArchive() {
		return err
	}
	if c.isArchive() {
		return c.describeArchive(ctx)
	}
	s, err := backup.Inspect(ctx, c.File, c.SkipHashCheck)
	if err == nil && c.LastStateOf != "" {
		err = backup.ConfirmLast(c.File, c.LastStateOf)
	}
	if err != nil {
		return err
	}
	c.explainConfirmed()
	if err := s.CheckRewritable(state.DefaultLimits); err != nil {
		fmt.Fprintf(os.Stderr, "Swapline can serve every key, but could not write one again: %v.\n", err)
	}
	if s.Mirror {
		fmt.Fprintln(os.Stderr, "It is from before a migration's cut, so a restore or an export needs --etcd-is-gone.")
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
