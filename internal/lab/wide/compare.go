package wide

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/swapline/swapline/internal/lab/bench"
)

// Compare runs each workload on the options' server and then, if there is one,
// on the rival's command. It writes a Markdown table, a row at a time. A
// rival's failure is only shown; the server's own are also returned.
func Compare(ctx context.Context, out io.Writer, chosen []Workload, options Options, rival string) error {
	other := options
	other.Servers.Server = rival
	if rival == "" {
		fmt.Fprintf(out, "| Workload | Size %g | %s |\n|---|---|---|\n", options.Size, options.Servers.System())
	} else {
		fmt.Fprintf(out, "| Workload | Size %g | %s | %s | Ratio |\n|---|---|---|---|---|\n", options.Size, options.Servers.System(), other.Servers.System())
	}
	var failures []error
	for _, w := range chosen {
		ours, err := w.Run(ctx, options)
		row := fmt.Sprintf("| %s | %s | %s |", w.Name, ours.What, cell(ours, err))
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", w.Name, err))
		}
		if rival != "" {
			theirs, theirErr := w.Run(ctx, other)
			row += fmt.Sprintf(" %s | %s |", cell(theirs, theirErr), ratio(theirs.Time, ours.Time, errors.Join(err, theirErr)))
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		fmt.Fprintln(out, row)
	}
	return errors.Join(failures...)
}

func cell(o Outcome, err error) string {
	switch {
	case err != nil:
		return fmt.Sprintf("failed: %.100q", err.Error())
	case o.Detail != "":
		return fmt.Sprintf("%s (%s)", bench.Short(o.Time), o.Detail)
	}
	return bench.Short(o.Time)
}

func ratio(theirs, ours time.Duration, err error) string {
	if err != nil || ours <= 0 {
		return "-"
	}
	return fmt.Sprintf("%.1fx", float64(theirs)/float64(ours))
}
