package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

type resumeCommand struct {
	DataDir string        `required:"" placeholder:"DIR" help:"The data directory of a running voter that waits."`
	Timeout time.Duration `default:"5s" help:"How long the voter has to take the request."`
	DryRun  bool          `help:"Only say what the command would give up."`
}

func (c resumeCommand) Help() string {
	return `After a reboot, nothing shows that a voter's volume was not rolled back. So unless most voters have stayed up,
the cluster waits for all. Start the absent ones if you can. Otherwise run this on any one voter that says it waits.
If no disk was rolled back, nothing is lost. If one was, writes that only it and the absent voters had are gone.

If replicas have different histories, they all refuse clients. Run this on one voter of the history to keep.
It says which others it gives up.`
}

func (c resumeCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	id, err := datadir.IdentityIn(c.DataDir)
	if err != nil {
		return err
	}
	if len(id.Marks) > 0 {
		return c.choose(ctx, id)
	}
	if c.DryRun {
		fmt.Println("This replica knows of no other history. " +
			"If it waits for absent voters, the command would go on without them.")
		return nil
	}
	if err := datadir.EndWait(ctx, c.DataDir); err != nil {
		return err
	}
	fmt.Println("The voters that are running will now elect a leader.")
	return nil
}

func (c resumeCommand) choose(ctx context.Context, id datadir.Identity) error {
	if id.ReadReplica {
		return errors.New("this is a read replica: run the command on a voter of the history to keep, " +
			"or use `swapline accept` to keep this one")
	}
	fmt.Printf("This keeps the history in %s, and gives up %s.\n", c.DataDir, datadir.DescribeForeign(id.Marks))
	fmt.Println("Acknowledged writes that only the other history has are lost to the store. " +
		"Its replicas keep their disks in kept/, and rejoin.")
	fmt.Println("The revision jumps ahead, all earlier revisions are compacted, and every watcher must read afresh.")
	fmt.Println("If this history's voters wait for absent ones, they go on without whatever only those have.")
	if id.Version < state.ChoicesSince {
		fmt.Println("The cluster's version rises to 6, so it cannot go back to release 5. " +
			"First upgrade or stop every member that runs that.")
	}
	if c.DryRun {
		return nil
	}
	if err := datadir.Choose(ctx, c.DataDir, id.Marks); err != nil {
		return err
	}
	fmt.Println("The history is chosen, and its replicas serve clients again.")
	return nil
}
