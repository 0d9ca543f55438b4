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

	"github.com/alecthomas/kong"
)

// commandLine lists the subcommands.
type commandLine struct {
	Snapshot snapshotCommand `cmd:"" help:"Restore or inspect a backup."`
	Torture  tortureCommand  `cmd:"" help:"Check every promise under load and faults."`
	Version  versionCommand  `cmd:"" help:"Print the version of this build."`
}

func main() {
	// The first signal asks the command to stop; a second one ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	command := kong.Parse(&commandLine{},
		kong.Name("swapline"),
		kong.Description("A replicated key-value store that speaks etcd's v3 API."),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	command.FatalIfErrorf(command.Run())
}
