package main

import (
	"context"
	"fmt"
	"time"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/cluster/replace"
	"github.com/swapline/swapline/internal/wait"
)

const replacePoll = 200 * time.Millisecond

type replaceCommand struct {
	Old string `arg:"" help:"The name, ID or peer URL of the voter. It may be running, or lost."`
	New string `arg:"" help:"The name or peer URL of a running read replica."`
	rootClient
	Wait time.Duration `default:"10m" help:"How long to wait for the new voter."`
}

func (c *replaceCommand) Help() string {
	return `The read replica becomes a voter with the data that it has. The old voter goes on as a read replica,
now or when it returns. No settings need to change, except for a later restore.

The command is safe to repeat. If it is interrupted, the cluster finishes what it has begun.`
}

func (c *replaceCommand) Run(ctx context.Context) error {
	order := replace.Order{Old: c.Old, New: c.New}
	told := ""
	for deadline := time.Now().Add(c.Wait); ; {
		progress, err := ask(ctx, c.rootClient, admin.Replace, order)
		if err != nil && order.OnlyAsk {
			return fmt.Errorf("after the replacement had begun, which does not need this command to finish: %w", err)
		}
		if err != nil {
			return err
		}
		if progress.Done {
			fmt.Printf("%s is a voter, in place of %s.\n", c.New, c.Old)
			return nil
		}
		order.OnlyAsk = progress.Begun
		if progress.WaitsFor != "" && progress.WaitsFor != told {
			told = progress.WaitsFor
			fmt.Printf("Waiting: %s.\n", told)
		}
		if time.Now().Before(deadline) && wait.Sleep(ctx, replacePoll) {
			continue
		}
		if progress.Begun {
			return fmt.Errorf("%s is no voter yet, and the cluster goes on trying: run the command again to wait for it", c.New)
		}
		return fmt.Errorf("nothing has changed: %s", told)
	}
}
