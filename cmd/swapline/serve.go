package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/config"
	"github.com/swapline/swapline/internal/server"
)

type serveCommand struct {
	config.Settings `embed:""`

	Check    bool   `help:"Check the settings, certificates, ports and data directory, print what would be used, and exit."`
	Snapshot string `placeholder:"FILE" help:"With --check: also check that this snapshot can be imported, and served with these settings."`

	wholeFiles bool
}

func (c *serveCommand) Run(ctx context.Context, command *kong.Context) error {
	if c.Snapshot != "" && !c.Check {
		return errors.New("--snapshot goes with --check: to start from a snapshot, use `swapline snapshot restore`")
	}
	var logger *slog.Logger
	output := activity.NewOutput(os.Stderr, func(lines int) { logger.Warn("lost lines while nothing read the log", "lines", lines) })
	defer output.Flush(time.Second)
	logger = c.Logger(output)
	if names := config.IgnoredVariables(command); len(names) > 0 {
		logger.Warn("ignoring variables that name no setting", "variables", strings.Join(names, ","))
	}
	for _, notice := range c.Notices {
		logger.Info("ignoring a setting of etcd that has no meaning here", "setting", notice.Setting, "reason", notice.Reason)
	}
	certificates, err := c.OpenCertificates(logger)
	if err != nil {
		return err
	}
	s := server.Server{Settings: &c.Settings, Certificates: certificates, Logger: logger, Version: buildVersion(), WholeFiles: c.wholeFiles}
	if c.Check {
		_, err := fmt.Print(config.Describe(command.Selected().Flags))
		return errors.Join(err, s.Check(ctx, c.Snapshot))
	}
	return s.Run(ctx)
}
