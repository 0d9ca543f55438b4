package main

import (
	"context"
	"fmt"
	"time"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/state"
)

type leasesCommand struct {
	Hold    holdCommand    `cmd:"" help:"Stop the lease clock, so that no lease expires."`
	Release releaseCommand `cmd:"" help:"End a hold now. Each lease goes on with the time that it had left."`
}

type holdCommand struct {
	For time.Duration `arg:"" name:"duration" help:"How long from now, such as 30m. It replaces any hold in force."`
	rootClient
}

func (c *holdCommand) Run(ctx context.Context) error {
	if err := state.CheckHold(c.For); err != nil {
		return err
	}
	if _, err := orderOnce(ctx, c.rootClient, admin.HoldLeases, c.For); err != nil {
		return err
	}
	fmt.Printf("No lease will expire for %v, or until `swapline leases release`.\n", c.For)
	return nil
}

type releaseCommand struct{ rootClient }

func (c *releaseCommand) Run(ctx context.Context) error {
	if _, err := orderOnce(ctx, c.rootClient, admin.ReleaseLeases, admin.None{}); err != nil {
		return err
	}
	fmt.Println("Leases age again.")
	return nil
}
