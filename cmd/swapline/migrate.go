package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/internal/api"
	"github.com/swapline/swapline/internal/migrate"
	"github.com/swapline/swapline/internal/wait"
)

const (
	migratePoll        = 500 * time.Millisecond
	migrateStatusLimit = 10 * time.Second
)

type migrateCommand struct {
	Status migrateStatusCommand `cmd:"" help:"Show how far the copy has got, and how far it lags."`
	Check  migrateCheckCommand  `cmd:"" help:"Compare both stores and look for etcd's other clients, as the cut will. It changes nothing."`
	Cut    migrateCutCommand    `cmd:"" help:"Make those checks, fence etcd and take over."`
}

func (c *migrateCommand) Help() string {
	return `Start a new cluster with --migrate-from. It copies etcd and follows it, and passes its clients' writes on to it.
Move the clients over, and then cut. docs/operate/moving-from-etcd.md has the steps.`
}

// migrateTarget has the flags that all the subcommands share.
type migrateTarget struct {
	Endpoints []string `default:"localhost:2379" env:"SWAPLINE_ENDPOINTS" help:"Client URLs of Swapline's replicas."`
	JSON      bool     `name:"json" help:"Print the report as JSON."`
}

type migrateStatusCommand struct {
	migrateTarget
	clientTLS
	Wait bool `help:"Show the progress until clients can move over."`
}

func (c *migrateStatusCommand) Run(ctx context.Context) error {
	for told, answered := "", time.Now(); ; {
		report, err := c.order(ctx, rootLogin{clientTLS: c.clientTLS}, migrate.Order{Verb: migrate.Status}, migrateStatusLimit)
		if err != nil {
			if c.Wait && time.Since(answered) < migrateStatusLimit && wait.Sleep(ctx, migratePoll) { // replicas may be starting, or electing
				continue
			}
			return err
		}
		answered = time.Now()
		if text := c.describe(report); text != told {
			fmt.Print(text)
			told = text
		}
		if c.Wait && report.Diverged() {
			return errors.New("clients cannot move to this cluster")
		}
		if !c.Wait || report.Serves() || !wait.Sleep(ctx, migratePoll) {
			return ctx.Err()
		}
	}
}

type migrateChecks struct {
	migrateTarget
	rootLogin
	IgnoreClients bool          `help:"Go on though etcd has other clients, or cannot say. Their writes will fail, and they will read old data until etcd stops."`
	Timeout       time.Duration `default:"30m" help:"How long comparing the stores may take."`
}

type migrateCheckCommand struct{ migrateChecks }

func (c *migrateCheckCommand) Run(ctx context.Context) error {
	return c.carryOut(ctx, migrate.Order{Verb: migrate.Check})
}

type migrateCutCommand struct {
	migrateChecks
	MaxPause time.Duration `default:"1s" help:"Give up, and lift the fence, once writes have waited this long. At most 5s."`
}

func (c *migrateCutCommand) Run(ctx context.Context) error {
	return c.carryOut(ctx, migrate.Order{Verb: migrate.Cut, MaxPause: c.MaxPause})
}

func (c migrateChecks) carryOut(ctx context.Context, order migrate.Order) error {
	// An endpoint that is wrong should not take the whole timeout to say so.
	if _, err := c.order(ctx, rootLogin{clientTLS: c.clientTLS}, migrate.Order{Verb: migrate.Status}, migrateStatusLimit); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "Comparing both stores.")
	order.IgnoreClients = c.IgnoreClients
	report, err := c.order(ctx, c.rootLogin, order, c.Timeout)
	if err != nil && order.Verb == migrate.Cut {
		fmt.Fprintln(os.Stderr, "Leave etcd running. It is safe to run this command again.")
	} else if err == nil {
		fmt.Print(c.describe(report))
	}
	return err
}

func (c migrateTarget) order(ctx context.Context, login rootLogin, order migrate.Order, limit time.Duration) (report migrate.Report, _ error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	client, err := login.connect(ctx, c.Endpoints)
	if err == nil {
		defer client.Close()
		report, err = sendOrder(ctx, client.ActiveConnection(), order)
	}
	switch err = forOperator(err); {
	case errors.Is(err, errEarlierRelease):
		return report, errors.New("etcd or an earlier release answered: give the new cluster's client URLs in --endpoints")
	case err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded):
		return report, fmt.Errorf("no answer came from --endpoints within %v", limit)
	}
	return report, err
}

func sendOrder(ctx context.Context, conn grpc.ClientConnInterface, order migrate.Order) (report migrate.Report, _ error) {
	encoded, _ := json.Marshal(order) // it always encodes
	var reply wrapperspb.BytesValue
	err := conn.Invoke(ctx, api.OrderMigration, wrapperspb.Bytes(encoded), &reply)
	if err == nil {
		err = json.Unmarshal(reply.Value, &report)
	}
	return report, err
}

func (c migrateTarget) describe(r migrate.Report) string {
	var text strings.Builder
	if c.JSON {
		_ = json.NewEncoder(&text).Encode(r) // it was decoded from JSON
		return text.String()
	}
	if same := r.Compared; same != nil {
		fmt.Fprintf(&text, "Both have the same keys (%d), leases (%d), users (%d) and roles (%d).\n", same.Keys, same.Leases, same.Users, same.Roles)
	}
	if r.Pause > 0 {
		fmt.Fprintf(&text, "Writes paused for %v.\n", r.Pause.Round(time.Millisecond))
	}
	switch {
	case r.Done():
		fmt.Fprintf(&text, "Swapline took over at revision %d. Stop every member of etcd: it is fenced, but still answers reads and keep-alives.\n", r.Revision)
	case r.Diverged():
		text.WriteString("The migration has failed, and this cluster refuses all clients.\n")
	case r.Cutting():
		fmt.Fprintf(&text, "A cut is under way, at revision %d.\n", r.Revision)
	case r.Serves() && len(r.Problems) > 0 && r.Revision < r.EtcdRevision:
		fmt.Fprintf(&text, "Held up at revision %d, %d behind etcd.\n", r.Revision, r.EtcdRevision-r.Revision)
	case r.Serves():
		fmt.Fprintf(&text, "Following etcd at revision %d, %d behind. Clients can move over.\n", r.Revision, r.EtcdRevision-r.Revision)
	case r.FetchedBytes < r.SnapshotBytes:
		fmt.Fprintf(&text, "Fetching a snapshot: %s of %s.\n", humanize.Bytes(uint64(r.FetchedBytes)), humanize.Bytes(uint64(r.SnapshotBytes)))
	case r.SnapshotBytes > 0:
		fmt.Fprintf(&text, "Copying: at revision %d of %d.\n", r.Revision, r.EtcdRevision)
	default:
		text.WriteString("Waiting for a snapshot of etcd.\n")
	}
	for _, problem := range r.Problems {
		fmt.Fprintf(&text, "  Trouble with %s\n", problem)
	}
	return text.String()
}
