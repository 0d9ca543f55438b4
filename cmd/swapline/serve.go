package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/swapline/swapline/internal/certs"
	"github.com/swapline/swapline/internal/cluster/proof/counterfile"
	"github.com/swapline/swapline/internal/config"
	"github.com/swapline/swapline/internal/server"
	"github.com/swapline/swapline/internal/storage/datadir"
)

type serveCommand struct {
	config.Settings `embed:""`

	Check bool `help:"Check the settings and certificates, print what would be used, and exit."`
}

// serviceLog is standard error, for a process that must outlast a reader that has stalled or gone.
func serviceLog() *server.LogWriter {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return server.NewLogWriter(os.Stderr)
}

func (c *serveCommand) Run(ctx context.Context, command *kong.Context) error {
	log := serviceLog()
	defer log.Flush()
	logger := c.Logger(log)
	log.Dropped = func(lines int64) {
		logger.Warn("the log was not read for a time, and lines were dropped", "lines", lines)
	}
	for _, name := range config.IgnoredVariables(command) {
		logger.Warn("ignoring a variable: settings come from SWAPLINE_ followed by a flag's name", "variable", name)
	}
	certificates, err := c.OpenCertificates(logger)
	if err != nil {
		return err
	}
	if err := certificates.CheckDates(); err != nil && c.Check {
		return err
	} else if err != nil { // a new one is loaded without a restart, and the other side may be working
		logger.Warn(certs.DatesWarning, "error", err)
	}
	if c.Check {
		if err := c.checkDirectories(); err != nil {
			return err
		}
		_, err := fmt.Print(config.Describe(command.Selected().Flags))
		return err
	}
	return server.Server{Settings: &c.Settings, Certificates: certificates, Logger: logger, Version: buildVersion()}.Run(ctx)
}

func (c *serveCommand) checkDirectories() error {
	if c.CounterDir != "" && len(c.Follow) == 0 { // a read replica keeps no counter
		if err := counterfile.Check(c.CounterDir, datadir.LiveIn(c.DataDir).Log()); err != nil {
			return fmt.Errorf("--counter-dir: %w", err)
		}
	}
	return datadir.RefuseEtcds(c.DataDir)
}
