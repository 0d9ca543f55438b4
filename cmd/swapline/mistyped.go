package main

import (
	"context"
	"slices"
	"strings"

	"github.com/swapline/swapline/internal/config"
	"github.com/swapline/swapline/internal/node/backup"
)

// reserveForMistyped marks the data directory of a restore whose command line cannot be parsed, as every other
// failed restore does. Or else a script that goes on would start an empty store there.
func reserveForMistyped(ctx context.Context, arguments []string) {
	if len(arguments) <= 2 || !slices.Equal(arguments[:2], []string{"snapshot", "restore"}) {
		return
	}
	founder := config.Founder{Name: "default"}
	places := map[string]*string{"--name": &founder.Name, "--data-dir": &founder.DataDir}
	for i, argument := range arguments {
		flag, value, joined := strings.Cut(argument, "=")
		if !joined && i+1 < len(arguments) && !strings.HasPrefix(arguments[i+1], "-") {
			value = arguments[i+1]
		}
		if place := places[flag]; place != nil {
			*place = value
		}
	}
	if dataDir, _, _ := founder.Resolve(); dataDir != "" {
		_ = backup.Reserve(ctx, dataDir) // the mistake on the command line is the one to report
	}
}
