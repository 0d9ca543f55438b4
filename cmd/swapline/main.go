// Swapline is a replicated key-value store that speaks etcd's v3 API.
//
// This package holds flags and subcommands only, one file for each subcommand.
// A subcommand is a struct of flags with a Run(context.Context) error method.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/swapline/swapline/internal/config"
)

// lastWords is how long a replica that has failed may take to say why. Nothing may be reading its log.
const lastWords = 3 * time.Second

// commandLine lists the subcommands.
type commandLine struct {
	Serve    serveCommand    `cmd:"" help:"Run one replica. With no flags it is a one-replica store on loopback."`
	Init     initCommand     `cmd:"" help:"Prepare one voter to create a new store, and print the store's ID."`
	Host     hostCommand     `cmd:"" help:"Run and supervise this host's share of a layout of many replicas."`
	Proxy    proxyCommand    `cmd:"" help:"Serve etcd's API on this machine, and ride out failures of replicas."`
	Status   statusCommand   `cmd:"" help:"Show each replica's role, lag, file size and swap."`
	Top      topCommand      `cmd:"" help:"Show the busiest users, addresses and prefixes."`
	Clients  clientsCommand  `cmd:"" help:"List who is connected."`
	Access   accessCommand   `cmd:"" help:"Give roles to names by pattern, prefixes by name, and shut names out."`
	Quota    quotaCommand    `cmd:"" help:"Limit what a prefix or a user may hold."`
	Rate     rateCommand     `cmd:"" help:"Limit the requests a second of a user, or under a prefix."`
	Leases   leasesCommand   `cmd:"" help:"Keep leases from expiring for a while."`
	Drain    drainCommand    `cmd:"" help:"Move the lead and the clients off a replica, and wait until it is safe to stop."`
	Replace  replaceCommand  `cmd:"" help:"Give a voter's place to a read replica."`
	Upgrade  upgradeCommand  `cmd:"" help:"Hold the cluster's version during an upgrade, and raise it afterwards."`
	Snapshot snapshotCommand `cmd:"" help:"Restore, inspect or export a backup."`
	Archive  archiveCommand  `cmd:"" help:"Ship an archive off its machine."`
	History  historyCommand  `cmd:"" help:"List who changed which keys, users and rights, and when."`
	Revert   revertCommand   `cmd:"" help:"Undo writes: put keys back as they were at a time or revision."`
	Migrate  migrateCommand  `cmd:"" help:"Watch a new cluster follow a running etcd, and have it take over."`
	Region   regionCommand   `cmd:"" help:"Register a standby region, and move the voters there."`
	Accept   acceptCommand   `cmd:"" help:"Start again from the disks that are left, after losing the majority."`
	Resume   resumeCommand   `cmd:"" help:"Let a majority go on that waits for absent voters after a reboot."`
	Torture  tortureCommand  `cmd:"" help:"Check every promise under load and faults."`
	Demo     demoCommand     `cmd:"" help:"Watch a replica swap in a snapshot under load, with every answer checked."`
	Dev      devCommand      `cmd:"" help:"Run five replicas on this machine until Ctrl-C."`
	Bench    benchCommand    `cmd:"" help:"Measure Swapline or etcd under a fleet's load."`
	Version  versionCommand  `cmd:"" help:"Print the version of this build."`
}

func main() {
	// The first signal asks the command to stop; a second one ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	parser := kong.Must(&commandLine{},
		kong.Name("swapline"),
		kong.Description("A replicated key-value store that speaks etcd's v3 API."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		config.Decimal(),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	arguments := os.Args[1:]
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	} else if arguments[0] == "--version" || arguments[0] == "-version" {
		arguments[0] = "version"
	}
	command, err := parser.Parse(config.Respell(parser.Model, arguments))
	if err == nil {
		err = command.Run()
	} else {
		reserveForMistyped(ctx, arguments)
	}
	if err != nil && arguments[0] == "serve" {
		time.AfterFunc(lastWords, func() { os.Exit(1) })
	}
	parser.FatalIfErrorf(err)
}
