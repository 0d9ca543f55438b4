package admin

import (
	"slices"
	"time"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/state/quota"
)

// usageRows is how many users, quotas and caps the status page shows.
const usageRows = 10

// Usage is what the status page shows of one replica's busiest users, and of the fullest quotas. It has no part of any key.
type Usage struct {
	Users  []UserLoad  `json:"users"`
	Quotas []PrefixRow `json:"quotas"` // the fullest prefix of each, unnamed
	Caps   []UserRow   `json:"caps"`
	// Token spares the page another login.
	Token string `json:"token,omitempty"`
}

// A UserLoad is a user's traffic in a second, and their open watches.
type UserLoad struct {
	Name     string  `json:"name"`
	Requests float64 `json:"requests"`
	Bytes    float64 `json:"bytes"`
	Watches  int64   `json:"watches"`
}

// NewUsage picks the rows.
func NewUsage(top TopReply, sampled time.Duration, report quota.Report) Usage {
	listing := NewListing(report, "")
	u := Usage{Users: []UserLoad{}, Quotas: []PrefixRow{}, Caps: listing.Users[:min(len(listing.Users), usageRows)]}
	for _, row := range top.Users[:min(len(top.Users), usageRows)] {
		rate := func(m activity.Measure) float64 { return float64(row.Usage[m]) / sampled.Seconds() }
		u.Users = append(u.Users, UserLoad{string(row.Name), rate(activity.Requests), rate(activity.Bytes), row.Usage[activity.Watches]})
	}
	for _, row := range listing.Prefixes {
		if row.Prefix = ""; len(u.Quotas) < usageRows && !slices.ContainsFunc(u.Quotas, func(fuller PrefixRow) bool { return fuller.Quota == row.Quota }) {
			u.Quotas = append(u.Quotas, row)
		}
	}
	return u
}
