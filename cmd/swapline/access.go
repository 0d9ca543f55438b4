package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/alecthomas/kong"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/state/auth"
)

// accessCommand manages what etcdctl cannot. Roles themselves are added and deleted with that.
type accessCommand struct {
	Bind     bindCommand     `cmd:"" help:"Give a role to all the names that fit a pattern."`
	Unbind   bindCommand     `cmd:"" help:"Remove a role's pattern."`
	Grant    grantCommand    `cmd:"" help:"Give each holder of a role a prefix of its own."`
	Revoke   revokeCommand   `cmd:"" help:"Remove such a prefix."`
	Allow    allowCommand    `cmd:"" help:"Let a role take backups, or monitor."`
	Disallow allowCommand    `cmd:"" help:"Take that power away."`
	Block    blockCommand    `cmd:"" help:"Shut a name out, whatever its roles."`
	Unblock  blockCommand    `cmd:"" help:"Let it in again."`
	List     listRuleCommand `cmd:"" help:"Show all of these rules, or those that apply to a name."`
}

// removes reports whether the command that was typed takes its rule away.
func removes(line *kong.Context) bool {
	return slices.Contains([]string{"unbind", "revoke", "disallow", "unblock"}, line.Selected().Name)
}

func (c rootClient) changeRule(ctx context.Context, line *kong.Context, rule auth.Rule) error {
	change := auth.RuleChange{Rule: rule, Remove: removes(line)}
	if err := change.ValidateRequest(); err != nil {
		return inWords(err)
	}
	_, err := orderOnce(ctx, c, admin.ChangeRule, change)
	return err
}

type bindCommand struct {
	Role    string `arg:"" help:"A role."`
	Pattern string `arg:"" help:"Such as 'uri:spiffe://corp/machine/*', 'jwt:agent-*' or 'machine-*'."`
	rootClient
}

func (c *bindCommand) Run(ctx context.Context, line *kong.Context) error {
	return c.changeRule(ctx, line, auth.Rule{Kind: auth.Names, Role: c.Role, Text: c.Pattern})
}

type grantCommand struct {
	Role       string `arg:"" help:"A role."`
	Permission string `arg:"" enum:"read,write,readwrite" help:"One of read, write and readwrite."`
	Prefix     string `arg:"" help:"Such as '/status/{user}/'."`
	rootClient
}

func (c *grantCommand) Run(ctx context.Context, line *kong.Context) error {
	return c.changeRule(ctx, line, auth.Rule{Kind: auth.OwnPrefix, Role: c.Role, Text: c.Prefix, Permission: c.Permission})
}

type revokeCommand struct {
	Role   string `arg:"" help:"A role."`
	Prefix string `arg:"" help:"The prefix as it was granted."`
	rootClient
}

func (c *revokeCommand) Run(ctx context.Context, line *kong.Context) error {
	return c.changeRule(ctx, line, auth.Rule{Kind: auth.OwnPrefix, Role: c.Role, Text: c.Prefix})
}

type allowCommand struct {
	Role  string `arg:"" help:"A role."`
	Power string `arg:"" enum:"backup,monitor" help:"Either backup or monitor."`
	rootClient
}

func (c *allowCommand) Run(ctx context.Context, line *kong.Context) error {
	return c.changeRule(ctx, line, auth.Rule{Kind: auth.Empowered, Role: c.Role, Text: c.Power})
}

type blockCommand struct {
	Name string `arg:"" help:"A user, a common name, uri:URI or jwt:SUBJECT."`
	rootClient
}

func (c *blockCommand) Run(ctx context.Context, line *kong.Context) error {
	rule := auth.Rule{Kind: auth.Blocked, Text: c.Name}
	if removes(line) {
		return c.changeRule(ctx, line, rule)
	}
	before, unknown := ask(ctx, c.rootClient, admin.ListRules, c.Name)
	if err := c.changeRule(ctx, line, rule); err != nil {
		return err
	}
	// A misspelt name leaves the real one in, which a script must hear of too.
	if strings.Contains(c.Name, "*") {
		return errors.New("only that very name is blocked, since a block takes no pattern")
	}
	if unknown == nil && len(before.Roles)+len(before.Rules) == 0 {
		return errors.New("that name is blocked, but it held no role: does it lack uri: or jwt: at its start?")
	}
	return nil
}

type listRuleCommand struct {
	Name string `arg:"" optional:"" help:"A user, a common name, uri:URI or jwt:SUBJECT."`
	JSON bool   `name:"json" help:"Print JSON instead of a table."`
	rootClient
}

func (c *listRuleCommand) Run(ctx context.Context) error {
	list, err := ask(ctx, c.rootClient, admin.ListRules, c.Name)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(list)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ROLE\tRULE\tFOR")
	for _, role := range list.Roles {
		fmt.Fprintf(table, "%s\theld\t%s\n", admin.Printable([]byte(role)), admin.Printable([]byte(c.Name)))
	}
	for _, rule := range list.Rules {
		role, kind := admin.Printable([]byte(cmp.Or(rule.Role, "-"))), cmp.Or(rule.Permission, string(rule.Kind))
		fmt.Fprintf(table, "%s\t%s\t%s\n", role, kind, admin.Printable([]byte(rule.Text)))
	}
	return table.Flush()
}
