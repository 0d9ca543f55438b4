package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/swapline/swapline/internal/admin"
)

type clientsCommand struct {
	Match string `arg:"" optional:"" help:"List only those whose user or address has this text."`
	JSON  bool   `name:"json" help:"Print JSON instead of a table."`
	eachReplica
}

func (c *clientsCommand) Run(ctx context.Context) error {
	urls, err := c.targets(ctx)
	if err != nil {
		return err
	}
	lists := map[string]admin.ClientList{}
	var failures []error
	for _, url := range urls {
		one := c.rootClient
		one.Endpoints = []string{url}
		list, err := ask(ctx, one, admin.ListClients, c.Match)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", url, err))
			continue
		}
		lists[url] = list
	}
	if c.JSON {
		return errors.Join(append(failures, printJSON(lists))...)
	}
	return errors.Join(append(failures, printClients(urls, lists))...)
}

func printClients(urls []string, lists map[string]admin.ClientList) error {
	text := func(name string) string { return admin.Printable([]byte(name)) }
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REPLICA\tUSER\tADDRESS\tCONNECTIONS\tCALLS\tAGENT")
	for _, url := range urls {
		for _, row := range lists[url].Clients {
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%s\n",
				text(url), text(row.User), text(row.Address), row.Connections, row.Calls, text(row.Agent))
		}
		if more := lists[url].LeftOut; more > 0 {
			fmt.Fprintf(os.Stderr, "%s has %d more: give a part of a user or an address.\n", text(url), more)
		}
	}
	return table.Flush()
}
