package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/swapline/swapline/internal/certs"
	"github.com/swapline/swapline/internal/config"
	"github.com/swapline/swapline/internal/server"
)

type serveCommand struct {
	config.Settings `embed:""`

	Check    bool   `help:"Check the settings, certificates, ports and directories, print what would be used, and exit."`
	Snapshot string `placeholder:"FILE" help:"With --check: also check that this snapshot can be restored here, and served with these settings."`
}

// serviceLog is standard error, for a process that must outlast a reader that has stalled or gone.
func serviceLog() *server.LogWriter {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return server.NewLogWriter(os.Stderr)
}

func (c *serveCommand) Run(ctx context.Context, command *kong.Context) error {
	if c.Snapshot != "" && !c.Check {
		return errors.New("--snapshot goes with --check: to start from a snapshot, use `swapline snapshot restore`")
	}
	if err := config.RefuseURL("--snapshot", c.Snapshot); err != nil {
		return err
	}
	log := serviceLog()
	defer log.Flush()
	logger := c.Logger(log)
	log.Dropped = func(lines int64) {
		logger.Warn("the log was not read for a time, and lines were dropped", "lines", lines)
	}
	if names := config.IgnoredVariables(command); len(names) > 0 {
		logger.Warn("ignoring variables that name no setting", "variables", strings.Join(names, ","))
	}
	for _, notice := range c.Notices {
		logger.Warn("ignoring a setting of etcd that has no meaning here", "setting", notice.Setting, "reason", notice.Reason)
	}
	certificates, err := c.OpenCertificates(logger)
	if err != nil {
		return err
	}
	source, err := c.OpenSource()
	if err != nil {
		return err
	}
	s := server.Server{Settings: &c.Settings, Certificates: certificates, Source: source, Logger: logger, Version: buildVersion()}
	if c.Check {
		if err := s.Check(ctx, c.Snapshot); err != nil {
			return err
		}
		_, err := fmt.Print(config.Describe(command.Selected().Flags))
		return err
	}
	if err := certificates.CheckDates(); err != nil { // a new one is loaded without a restart, and the other side may be working
		logger.Warn(certs.DatesWarning, "error", err)
	}
	return stopInTime(ctx, s.Run)
}
