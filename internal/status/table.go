package status

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/swapline/swapline/internal/compat"
)

// WriteTable prints a line for each replica, and then any problems.
func (c Cluster) WriteTable(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	zoned := slices.ContainsFunc(c.Replicas, func(r Replica) bool { return r.Zone != "" })
	zoneCell := func(text string) string {
		if !zoned {
			return ""
		}
		return printable(text) + "\t"
	}
	fmt.Fprintln(table, "NAME\tID\tROLE\t"+zoneCell("ZONE")+"TERM\tAPPLIED\tLAG\tREVISION\tFILE\tIN USE\tSWAP")
	var problems strings.Builder
	for _, r := range c.Replicas {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s", printable(r.Name), printable(r.ID), printable(r.describeRole()), zoneCell(r.Zone))
		if !r.answered() {
			fmt.Fprintln(table, "-\t-\t-\t-\t-\t-\t-")
			continue
		}
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%s\t%s\t%s\n",
			r.Term, r.Applied, r.Lag, r.Revision, size(r.FileBytes), size(r.InUseBytes), r.describeSwap(c.Time))
		for _, problem := range r.Problems {
			fmt.Fprintf(&problems, "%s: %s\n", printable(r.Name), printable(problem))
		}
	}
	c.describeHolds(&problems)
	c.describeBuilds(&problems)
	c.describeArchives(&problems)
	c.describeAbsent(&problems)
	if zone := c.crowdedZone(); zone != "" {
		fmt.Fprintf(&problems, "Zone %s has so many voters that the cluster would not outlast its loss.\n", printable(zone))
	}
	if c.Store != "" {
		fmt.Fprintf(table, "\nStore ID: %s\n", printable(c.Store))
	}
	c.describeSyncs(table)
	if problems.Len() > 0 {
		fmt.Fprint(table, "\n", problems.String())
	}
	return table.Flush()
}

func (r Replica) describeRole() string {
	if r.Partial {
		return "partial replica"
	}
	if r.Spare {
		return "spare"
	}
	return string(r.Role)
}

// crowdedZone returns a zone without whose voters there is no majority, if there is one.
func (c Cluster) crowdedZone() string {
	voters, byZone := 0, map[string]int{}
	for _, r := range c.Replicas {
		if r.Role != ReadReplica && r.Role != Learner {
			voters++
			byZone[r.Zone]++
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(byZone)) {
		if zone != "" && 2*byZone[zone] >= voters {
			return zone
		}
	}
	return ""
}

func (c Cluster) describeHolds(w io.Writer) {
	if i := slices.IndexFunc(c.Replicas, func(r Replica) bool { return r.LeaseHoldSeconds > 0 }); i >= 0 {
		if silent := c.Replicas[i].SilentMachines; silent > 0 {
			fmt.Fprintf(w, "%d machines stopped renewing together. ", silent)
		}
		fmt.Fprintf(w, "No lease expires for %v, or until `swapline leases release`.\n", time.Duration(c.Replicas[i].LeaseHoldSeconds)*time.Second)
	}
	for _, hold := range []Hold{HeldByCommand, HeldByFlag} {
		if i := slices.IndexFunc(c.Replicas, func(r Replica) bool { return r.Hold == hold }); i >= 0 {
			fmt.Fprintf(w, "The cluster's version is held at %d by `%s`, until `swapline upgrade finish`.\n", c.Replicas[i].ClusterVersion, hold)
		}
	}
}

func (c Cluster) describeAbsent(w io.Writer) {
	var names []string
	for _, name := range c.Absent {
		names = append(names, printable(name))
	}
	if len(names) > 0 {
		fmt.Fprintf(w, "These read replicas ran in the last days, and are absent: %s.\n", strings.Join(names, ", "))
	}
}

// describeBuilds names the replicas that an upgrade has yet to reach.
func (c Cluster) describeBuilds(w io.Writer) {
	var newest compat.Version
	for _, r := range c.Replicas {
		newest = max(newest, r.NewestClusterVersion)
	}
	var older []string
	for _, r := range c.Replicas {
		if r.answered() && r.NewestClusterVersion < newest {
			older = append(older, printable(r.Name))
		}
	}
	if len(older) > 0 {
		fmt.Fprintf(w, "These replicas run an older build than the others: %s.\n", strings.Join(older, ", "))
	}
}

func (r Replica) describeSwap(now time.Time) string {
	switch t := r.Transfer; {
	case t != nil && t.TotalBytes > 0:
		return fmt.Sprintf("%s, %d%% of %s", printable(t.Phase), 100*t.ReceivedBytes/t.TotalBytes, size(t.TotalBytes))
	case t != nil:
		return printable(t.Phase)
	case len(r.Swaps) > 0:
		last := r.Swaps[len(r.Swaps)-1]
		return fmt.Sprintf("done %v ago, in %v",
			max(0, now.Sub(last.Published)).Round(time.Second), last.Published.Sub(last.Started).Round(time.Millisecond))
	}
	return "-"
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }

// printable quotes text that could move the cursor or break a column.
func printable(text string) string {
	if text == "" {
		return "-"
	}
	if strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}
