package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/cluster/region"
	"github.com/swapline/swapline/internal/wait"
)

// regionPoll lies between two looks at an order that is being carried out.
const regionPoll = 250 * time.Millisecond

type regionCommand struct {
	Status     regionStatusCommand     `cmd:"" help:"Show the primary and the standby region."`
	Register   regionRegisterCommand   `cmd:"" help:"Make read replicas of another region the standby, or change which."`
	Unregister regionUnregisterCommand `cmd:"" help:"Make the standby's replicas ordinary read replicas again."`
	Promote    regionPromoteCommand    `cmd:"" help:"Move the voters to the standby. The old primary becomes the standby."`
}

type regionClient struct {
	rootClient
}

// order sends the password with the call, since a login needs a leader.
func (c regionClient) order(ctx context.Context, order region.Order) (region.Report, error) {
	name, password, _ := strings.Cut(c.User, ":")
	request := admin.RegionOrder{Order: order, User: name, Password: []byte(cmp.Or(c.Password, password))}
	c.User, c.Password = "", ""
	if order.Verb.NeedsLeader() && !order.DryRun {
		return orderOnce(ctx, c.rootClient, admin.Region, request)
	} else if order.Verb != region.Force {
		return ask(ctx, c.rootClient, admin.Region, request)
	}
	return ask(ctx, c.rootClient, admin.ForceRegion, request)
}

// await shows progress until a report that is no older than the order's is done.
func (c regionClient) await(ctx context.Context, limit time.Duration, ordered region.Report, done func(region.Report) bool) (region.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var progress atomic.Pointer[string]
	progress.Store(new("waiting for a replica to answer"))
	defer showProgress(ctx, func() string { return *progress.Load() })()
	for wait.Sleep(ctx, regionPoll) {
		switch report, err := c.order(ctx, region.Order{Verb: region.Status}); {
		case err != nil && ctx.Err() == nil:
			progress.Store(new(err.Error()))
		case err != nil || report.Serial < ordered.Serial:
		case report.Primary.Name != ordered.Primary.Name:
			return report, fmt.Errorf("another order has made %q the primary", report.Primary.Name)
		case done(report):
			return report, nil
		default:
			progress.Store(new(describeRoles(report)))
		}
	}
	return ordered, fmt.Errorf("the order stands, but is not yet carried out (%s): see `swapline region status`", *progress.Load())
}

func describeRoles(report region.Report) string {
	var roles []string
	for _, r := range report.Replicas {
		roles = append(roles, fmt.Sprintf("%s: %s", admin.Printable([]byte(r.Name)), cmp.Or(r.Problem, string(r.Role))))
	}
	return strings.Join(roles, ", ")
}

func printRegions(report region.Report) error {
	if takeover, _ := report.LastTakeover(); takeover.Kept != 0 {
		fmt.Printf("At %s, %s was promoted by force. It kept every write up to revision %d, and any later one may be lost.\n",
			takeover.Time().UTC().Format(time.RFC3339), takeover.Region, takeover.Kept)
	}
	switch {
	case report.Standby.Name == "":
		_, err := fmt.Println("No standby is registered.")
		return err
	case report.Switching:
		fmt.Printf("The voters are moving from %s to %s.\n", report.Standby.Name, report.Primary.Name)
	default:
		fmt.Printf("The primary is %s, and the standby is %s.\n", report.Primary.Name, report.Standby.Name)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REGION\tNAME\tROLE\tCURRENT\tREVISION\tPROBLEM")
	for _, r := range report.Replicas {
		current, revision := "no", "-"
		if r.Current {
			current = "yes"
		}
		if r.Revision != 0 {
			revision = fmt.Sprint(r.Revision)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", r.Region, admin.Printable([]byte(r.Name)), r.Role, current, revision, r.Problem)
	}
	return table.Flush()
}

type regionStatusCommand struct {
	regionClient
	JSON  bool `help:"Print JSON."`
	Check bool `help:"Fail unless a standby is registered, no switch is under way, and every replica is current."`
}

func (c *regionStatusCommand) Run(ctx context.Context) error {
	report, err := c.order(ctx, region.Order{Verb: region.Status})
	switch {
	case err != nil:
	case c.JSON:
		err = json.NewEncoder(os.Stdout).Encode(report)
	default:
		err = printRegions(report)
	}
	if err == nil && c.Check && !report.Ready() {
		return errors.New("no standby is ready to be promoted")
	}
	return err
}

type regionRegisterCommand struct {
	regionClient
	Region   string   `arg:"" help:"Their --region."`
	Replicas []string `arg:"" help:"The names of the read replicas that are to vote after a switch."`
}

func (c *regionRegisterCommand) Run(ctx context.Context) error {
	report, err := c.order(ctx, region.Order{Verb: region.Register, Region: c.Region, Replicas: c.Replicas})
	if err == nil {
		report, err = c.await(ctx, c.Timeout, report, region.Report.Ready)
	}
	if err != nil {
		return err
	}
	return printRegions(report)
}

type regionUnregisterCommand struct {
	regionClient
	Region string `arg:"" help:"The standby."`
}

func (c *regionUnregisterCommand) Run(ctx context.Context) error {
	report, err := c.order(ctx, region.Order{Verb: region.Unregister, Region: c.Region})
	if err != nil {
		return err
	}
	return printRegions(report)
}

type regionPromoteCommand struct {
	regionClient
	Region string        `arg:"" help:"The standby."`
	Force  bool          `help:"Go on without a primary that is lost, and without the writes that only it has. Give only the standby's --endpoints."`
	GiveUp []string      `placeholder:"NAME" help:"With --force, go on without these replicas of the standby, and lose the writes that only they have."`
	DryRun bool          `help:"Make every check, say what would be lost, and change nothing."`
	Wait   time.Duration `default:"30m" help:"How long to show progress. The promotion goes on without this command."`
}

func (c *regionPromoteCommand) Run(ctx context.Context) error {
	order := region.Order{Verb: region.Promote, Region: c.Region, GiveUp: c.GiveUp, DryRun: c.DryRun}
	if c.Force {
		order.Verb = region.Force
	} else if len(c.GiveUp) > 0 {
		return errors.New("--give-up needs --force: for a planned switch, register the standby without those replicas")
	}
	began := time.Now()
	report, err := c.order(ctx, order)
	if err != nil && !c.Force && time.Since(began) >= c.Timeout {
		return fmt.Errorf("%w. A planned switch needs a leader: if the primary is lost, see --force", err)
	} else if err != nil {
		return err
	}
	if report.Loss != nil {
		printLoss(*report.Loss)
	}
	if c.DryRun {
		_, err := fmt.Printf("%s can be promoted. Nothing has changed.\n", c.Region)
		return err
	}
	if report, err = c.await(ctx, c.Wait, report, region.Report.Settled); err != nil {
		return err
	}
	return printRegions(report)
}

func printLoss(loss region.Loss) {
	fmt.Printf("Kept: every write up to revision %d. Any later one may be lost, including changes of leases, users and rights.\n", loss.Revision)
	if loss.Silence != 0 {
		fmt.Printf("This region last heard from a leader %v ago, and may lack what was written from about a second before that.\n", loss.Silence.Round(time.Second))
	}
	if len(loss.Absent) > 0 {
		fmt.Printf("These replicas take no part, and may have more: %q.\n", loss.Absent)
	}
	fmt.Println("The revision is raised and the history compacted, so watches end and caches reload.")
	fmt.Println("If the old primary still runs, it takes writes until the promotion is over and it can reach this region. Those are lost too.")
}
