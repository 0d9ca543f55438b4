package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"

	"github.com/dustin/go-humanize"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/state/quota"
)

type quotaCommand struct {
	Set        setQuotaCommand    `cmd:"" help:"Limit the live data under a prefix."`
	Remove     removeQuotaCommand `cmd:"" help:"Remove a prefix's quota."`
	SetUser    setCapCommand      `cmd:"" help:"Limit a user's leases and watches."`
	RemoveUser removeCapCommand   `cmd:"" help:"Remove a user's limits."`
	List       listQuotasCommand  `cmd:"" help:"Show every limit and its use, the fullest first."`
}

// limit is a flag that is either left out, or a count.
type limit struct {
	value int64
	given bool
}

func (l *limit) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 63)
	if err != nil {
		return fmt.Errorf("%q is not a whole number of 0 or more", text)
	}
	*l = limit{int64(n), true}
	return nil
}

func (l limit) orUnlimited() int64 {
	if !l.given {
		return quota.Unlimited
	}
	return l.value
}

// byteLimit is a limit that may have a unit.
type byteLimit struct{ limit }

func (l *byteLimit) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	// ParseBytes would take 1,5MB for 15 MB, and 0.5 for nothing.
	_, notBare := strconv.ParseFloat(string(text), 64)
	if err != nil || n > math.MaxInt64 || bytes.ContainsRune(text, ',') || notBare == nil && bytes.ContainsRune(text, '.') {
		return fmt.Errorf("%q is not a size such as 65536, 64KiB or 10MB", text)
	}
	l.limit = limit{int64(n), true}
	return nil
}

func changeQuota(ctx context.Context, c rootClient, change quota.Change) error {
	if err := change.Validate(); err != nil {
		return inWords(err)
	}
	_, err := orderOnce(ctx, c, admin.ChangeQuota, change)
	return err
}

type setQuotaCommand struct {
	Prefix string    `arg:"" help:"A segment that is just *, as in '/status/*/', gives each prefix that fits an allowance of its own."`
	Bytes  byteLimit `placeholder:"SIZE" help:"The most bytes of keys and values, such as 64KiB (default: no limit)."`
	Keys   limit     `placeholder:"N" help:"The most keys (default: no limit)."`
	rootClient
}

func (c *setQuotaCommand) Run(ctx context.Context) error {
	if !c.Bytes.given && !c.Keys.given {
		return errors.New("give --bytes, --keys or both")
	}
	q := quota.Quota{Pattern: []byte(c.Prefix), Bytes: c.Bytes.orUnlimited(), Keys: c.Keys.orUnlimited()}
	return changeQuota(ctx, c.rootClient, quota.Change{Quota: &q})
}

type removeQuotaCommand struct {
	Prefix string `arg:"" help:"The prefix as it was set."`
	rootClient
}

func (c *removeQuotaCommand) Run(ctx context.Context) error {
	q := quota.Quota{Pattern: []byte(c.Prefix), Bytes: quota.Unlimited, Keys: quota.Unlimited}
	return changeQuota(ctx, c.rootClient, quota.Change{Quota: &q})
}

type setCapCommand struct {
	Name    string `arg:"" help:"A user, or '*' for each user who has no limits of their own and lacks the root role."`
	Leases  limit  `placeholder:"N" help:"The most leases that the user may have been granted at one time (default: no limit)."`
	Watches limit  `placeholder:"N" help:"The most watches on each replica (default: no limit)."`
	rootClient
}

func (c *setCapCommand) Run(ctx context.Context) error {
	if !c.Leases.given && !c.Watches.given {
		return errors.New("give --leases, --watches or both")
	}
	limits := quota.Cap{User: c.Name, Leases: c.Leases.orUnlimited(), Watches: c.Watches.orUnlimited()}
	return changeQuota(ctx, c.rootClient, quota.Change{Cap: &limits})
}

type removeCapCommand struct {
	Name string `arg:"" help:"The user, or '*'."`
	rootClient
}

func (c *removeCapCommand) Run(ctx context.Context) error {
	return changeQuota(ctx, c.rootClient, quota.Change{Cap: &quota.Cap{User: c.Name, Leases: quota.Unlimited, Watches: quota.Unlimited}})
}

type listQuotasCommand struct {
	Prefix string `arg:"" optional:"" help:"Show only the prefixes that start with this."`
	JSON   bool   `name:"json" help:"Print JSON instead of a table."`
	rootClient
}

func (c *listQuotasCommand) Run(ctx context.Context) error {
	report, err := fetchQuotas(ctx, c.rootClient)
	if err != nil {
		return err
	}
	listing := admin.NewListing(report, c.Prefix)
	if !c.JSON {
		return listing.WriteTable(os.Stdout)
	}
	return printJSON(listing)
}

func fetchQuotas(ctx context.Context, c rootClient) (report quota.Report, _ error) {
	encoded, err := ask(ctx, c, admin.ListQuotas, admin.None{})
	err = cmp.Or(err, json.Unmarshal(encoded, &report))
	return report, err
}
