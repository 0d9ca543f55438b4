package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/swapline/swapline/internal/config"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/storage/vfs"
)

type acceptCommand struct {
	DataDir string `required:"" placeholder:"DIR" help:"The stopped member's data directory."`
	revisionChoice
	WaitFor            config.URLs `placeholder:"URLS" help:"Peer URLs of read replicas to wait for, besides those that the disk lists."`
	GiveUp             []string    `placeholder:"NAME" help:"Names or peer URLs of members and read replicas to go on without, with any writes that only they have."`
	GiveUpReadReplicas bool        `help:"Give up every read replica that the disk lists."`
}

func (c acceptCommand) Help() string {
	return `Use this only when half or more of the voters' disks are lost, or cannot be trusted. Writes that were only
on those disks are gone.

Stop every replica. Run this on each voter's data directory, the empty ones too. Then start the read replicas,
and start the voters with one --initial-cluster.

The voters wait for every member and read replica that their disks list, except those in --give-up. They then
start a new cluster from the most advanced disk. All the disks must come from one cluster.`
}

func (c acceptCommand) Run(ctx context.Context) error {
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	disk, err := seed.Accept(ctx, c.DataDir, seed.AcceptOptions{
		KeepRevision: c.KeepRevision,
		Absentees:    datadir.Absentees{WaitFor: c.WaitFor.Strings(), GiveUp: c.GiveUp, GiveUpReadReplicas: c.GiveUpReadReplicas},
	}, logger)
	if errors.Is(err, vfs.ErrLocked) {
		return fmt.Errorf("%w: stop the replica first", err)
	} else if err != nil {
		return err
	}
	switch {
	case disk.ReadReplica && disk.Incomplete:
		fmt.Printf("%s is a read replica's, and cannot bootstrap a cluster. Its storage file is at revision %d.\n",
			c.DataDir, disk.Revision)
	case disk.ReadReplica:
		fmt.Printf("%s is a read replica's, and cannot bootstrap a cluster. Its storage file now has all of its log, "+
			"up to revision %d.\n", c.DataDir, disk.Revision)
	case disk.Index == 0:
		fmt.Printf("Accepted %s as empty: it will take the other members' data.\n", c.DataDir)
	default:
		fmt.Printf("Accepted %s at revision %d (cluster %x, term %d, index %d).\n", c.DataDir, disk.Revision, disk.Cluster, disk.Term, disk.Index)
		c.explain()
	}
	if disk.Incomplete {
		fmt.Println("Its log is damaged or missing, so it may lack later writes that this replica had. Use another replica's disk too, if one is left.")
	}
	for _, path := range disk.Kept {
		fmt.Printf("%s is kept until you delete it.\n", path)
	}
	return nil
}
