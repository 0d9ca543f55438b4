package admin

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/swapline/swapline/internal/state/quota"
)

// A Listing is a [quota.Report] as an operator sees it: in rows, the fullest first.
type Listing struct {
	Prefixes []PrefixRow `json:"prefixes"`
	Users    []UserRow   `json:"users"`
}

// A PrefixRow is one allowance. A quota with a * that no key fits has one row, with no prefix.
type PrefixRow struct {
	Quota  string `json:"quota"`
	Prefix string `json:"prefix"`
	Bytes  Gauge  `json:"bytes"`
	Keys   Gauge  `json:"keys"`
}

// A UserRow is one user under a cap. Watches are counted by each replica, so only their limit is here.
type UserRow struct {
	Cap        string `json:"cap"`
	User       string `json:"user"`
	Leases     Gauge  `json:"leases"`
	WatchLimit int64  `json:"watchLimit"`
}

// A Gauge is a use and its limit, which may be [quota.Unlimited].
type Gauge struct {
	Used  int64 `json:"used"`
	Limit int64 `json:"limit"`
}

func (g Gauge) fullness() float64 {
	switch g.Limit {
	case quota.Unlimited:
		return 0
	case 0:
		return 1
	}
	return float64(g.Used) / float64(g.Limit)
}

func (r PrefixRow) fullness() float64 { return max(r.Bytes.fullness(), r.Keys.fullness()) }

// NewListing sorts a report. With a filter it keeps only the rows whose prefix or quota starts with that.
func NewListing(report quota.Report, filter string) Listing {
	l := Listing{Prefixes: []PrefixRow{}, Users: []UserRow{}}
	for _, q := range report.Quotas {
		if len(q.Prefixes) == 0 {
			q.Prefixes = []quota.PrefixUse{{}}
		}
		pattern := string(q.Pattern)
		for _, p := range q.Prefixes {
			if strings.HasPrefix(pattern, filter) || bytes.HasPrefix(p.Prefix, []byte(filter)) {
				l.Prefixes = append(l.Prefixes, PrefixRow{pattern, string(p.Prefix), Gauge{p.Bytes, q.Bytes}, Gauge{p.Keys, q.Keys}})
			}
		}
	}
	for _, c := range report.Caps {
		if filter == "" {
			l.Users = append(l.Users, UserRow{c.User, c.Holder, Gauge{c.Held, c.Leases}, c.Watches})
		}
	}
	slices.SortStableFunc(l.Prefixes, func(a, b PrefixRow) int { return cmp.Compare(b.fullness(), a.fullness()) })
	slices.SortStableFunc(l.Users, func(a, b UserRow) int { return cmp.Compare(b.Leases.fullness(), a.Leases.fullness()) })
	return l
}

// WriteTable prints the prefixes, and then the users if there are any.
func (l Listing) WriteTable(w io.Writer) error {
	buffered := bufio.NewWriter(w)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PREFIX\tQUOTA\tFULL\tBYTES\tOF\tKEYS\tOF")
	for _, r := range l.Prefixes {
		fmt.Fprintf(table, "%s\t%s\t%.0f%%\t%s\t%s\t%d\t%s\n", plain(r.Prefix), plain(r.Quota), 100*r.fullness(),
			size(r.Bytes.Used), limit(r.Bytes.Limit, size), r.Keys.Used, limit(r.Keys.Limit, count))
	}
	if len(l.Users) > 0 {
		fmt.Fprintln(table, "\nUSER\tCAP\tLEASES\tOF\tWATCHES ALLOWED")
	}
	for _, r := range l.Users {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\n", plain(r.User), plain(r.Cap), r.Leases.Used, limit(r.Leases.Limit, count), limit(r.WatchLimit, count))
	}
	return cmp.Or(table.Flush(), buffered.Flush())
}

// A RateListing has the rate limits of a [quota.Report].
type RateListing []RateRow

// A RateRow has either a prefix or a user. A limit may be [quota.Unlimited].
type RateRow struct {
	Prefix string `json:"prefix,omitempty"`
	User   string `json:"user,omitempty"`
	Writes int64  `json:"writes"`
	Reads  int64  `json:"reads"`
}

// NewRateListing puts the prefixes first.
func NewRateListing(report quota.Report) RateListing {
	l := RateListing{}
	for _, r := range report.Rates {
		l = append(l, RateRow{string(r.Pattern), r.User, r.Writes, r.Reads})
	}
	return l
}

// WriteTable prints a line for each.
func (l RateListing) WriteTable(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PREFIX\tUSER\tWRITES/S\tREADS/S")
	for _, r := range l {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", plain(r.Prefix), plain(r.User), limit(r.Writes, count), limit(r.Reads, count))
	}
	return table.Flush()
}

func size(n int64) string  { return humanize.IBytes(uint64(n)) }
func count(n int64) string { return strconv.FormatInt(n, 10) }

func limit(n int64, format func(int64) string) string {
	if n == quota.Unlimited {
		return "-"
	}
	return format(n)
}

// plain is Printable for a cell that may be empty.
func plain(text string) string {
	if text == "" {
		return "-"
	}
	return Printable([]byte(text))
}
