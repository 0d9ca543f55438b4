package admin

import (
	"fmt"
	"io"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/swapline/swapline/internal/activity"
)

var measures = map[string]activity.Measure{
	"requests": activity.Requests, "bytes": activity.Bytes, "watches": activity.Watches, "time": activity.RangeTime,
}

// A Summary adds up the replies of several replicas. The zero Summary is empty.
type Summary struct {
	replicas                   map[string]bool
	total                      activity.Usage
	users, addresses, prefixes activity.Tally
}

// Add counts a reply, unless that replica has answered at another URL.
func (s *Summary) Add(reply TopReply) {
	if s.replicas == nil {
		s.replicas = map[string]bool{}
	} else if s.replicas[reply.Replica] {
		return
	}
	s.replicas[reply.Replica] = true
	s.total.Add(reply.Total)
	for tally, rows := range map[*activity.Tally][]activity.Row{&s.users: reply.Users, &s.addresses: reply.Addresses, &s.prefixes: reply.Prefixes} {
		for _, row := range rows {
			tally.Add(row.Name, row.Usage)
		}
	}
}

// Write prints so many rows of each table, sorted by "requests", "bytes", "watches" or "time".
func (s *Summary) Write(w io.Writer, sampled time.Duration, by string, rows int) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	line := func(name string, u activity.Usage) {
		fmt.Fprintf(table, "%s\t%.1f\t%s\t%d\t%.1f\n", name, float64(u[activity.Requests])/sampled.Seconds(),
			humanize.IBytes(uint64(float64(u[activity.Bytes])/sampled.Seconds())), u[activity.Watches],
			float64(u[activity.RangeTime])/1000/sampled.Seconds())
	}
	const columns = "\tREQUESTS/S\tBYTES/S\tWATCHES\tRANGE MS/S\n"
	fmt.Fprint(table, "REPLICAS", columns)
	line(strconv.Itoa(len(s.replicas)), s.total)
	for i, tally := range []*activity.Tally{&s.users, &s.addresses, &s.prefixes} {
		fmt.Fprint(table, "\n", []string{"USER", "ADDRESS", "PREFIX"}[i], columns)
		all := tally.Rows(measures[by])
		for _, row := range all[:min(rows, len(all))] {
			line(Printable(row.Name), row.Usage)
		}
	}
	return table.Flush()
}
