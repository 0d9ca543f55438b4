package main

import (
	"context"
	"errors"
	"os"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/state/quota"
)

type rateCommand struct {
	Set        setRateCommand        `cmd:"" help:"Limit the requests a second under a prefix, on each replica."`
	Remove     removeRateCommand     `cmd:"" help:"Remove a prefix's rate limits."`
	SetUser    setUserRateCommand    `cmd:"" help:"Limit a user's requests a second, on each replica."`
	RemoveUser removeUserRateCommand `cmd:"" help:"Remove a user's rate limits."`
	List       listRatesCommand      `cmd:"" help:"Show every rate limit."`
}

// rateLimits has the flags of the commands that set a rate.
type rateLimits struct {
	Writes limit `placeholder:"N" help:"The most writes a second (default: no limit)."`
	Reads  limit `placeholder:"N" help:"The most reads a second (default: no limit)."`
	rootClient
}

func (c rateLimits) set(ctx context.Context, rate quota.Rate) error {
	if !c.Writes.given && !c.Reads.given {
		return errors.New("give --writes, --reads or both")
	}
	return c.change(ctx, rate)
}

func (c rateLimits) change(ctx context.Context, rate quota.Rate) error {
	rate.Writes, rate.Reads = c.Writes.orUnlimited(), c.Reads.orUnlimited()
	return changeQuota(ctx, c.rootClient, quota.Change{Rate: &rate})
}

type setRateCommand struct {
	Prefix string `arg:"" help:"A segment that is just *, as in '/status/*/', gives each prefix that fits a rate of its own."`
	rateLimits
}

func (c *setRateCommand) Run(ctx context.Context) error {
	return c.set(ctx, quota.Rate{Pattern: []byte(c.Prefix)})
}

type setUserRateCommand struct {
	Name string `arg:"" help:"A user, or '*' for each user who has no rate of their own and lacks the root role."`
	rateLimits
}

func (c *setUserRateCommand) Run(ctx context.Context) error {
	return c.set(ctx, quota.Rate{User: c.Name})
}

type removeRateCommand struct {
	Prefix string `arg:"" help:"The prefix as it was set."`
	rootClient
}

func (c *removeRateCommand) Run(ctx context.Context) error {
	return rateLimits{rootClient: c.rootClient}.change(ctx, quota.Rate{Pattern: []byte(c.Prefix)})
}

type removeUserRateCommand struct {
	Name string `arg:"" help:"The user, or '*'."`
	rootClient
}

func (c *removeUserRateCommand) Run(ctx context.Context) error {
	return rateLimits{rootClient: c.rootClient}.change(ctx, quota.Rate{User: c.Name})
}

type listRatesCommand struct {
	JSON bool `name:"json" help:"Print JSON instead of a table."`
	rootClient
}

func (c *listRatesCommand) Run(ctx context.Context) error {
	report, err := fetchQuotas(ctx, c.rootClient)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(admin.NewRateListing(report))
	}
	return admin.NewRateListing(report).WriteTable(os.Stdout)
}
