package main

import (
	"context"
	"fmt"
	"time"

	"github.com/swapline/swapline/internal/node/datadir"
)

type resumeCommand struct {
	DataDir string        `required:"" placeholder:"DIR" help:"The data directory of a running voter that waits."`
	Timeout time.Duration `default:"5s" help:"How long the voter has to take the request."`
}

func (c resumeCommand) Help() string {
	return `After a reboot, nothing shows that a voter's volume was not reverted. So unless most voters have stayed up, the
cluster waits for all. Start the absent ones if you can. Otherwise run this on any one voter that says that it waits.
If no disk was reverted, nothing is lost. If one was, writes that only it and the absent voters had are gone.`
}

func (c resumeCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	if err := datadir.Resume(ctx, c.DataDir); err != nil {
		return err
	}
	fmt.Println("The voters that are running will now elect a leader.")
	return nil
}
