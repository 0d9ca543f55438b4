package admin

import (
	"encoding/json"
	"time"

	"github.com/swapline/swapline/internal/state/quota"
)

// Each of these needs the root role. For ListQuotas, the power to monitor will do.
const (
	ChangeQuota Method[quota.Change, None] = "ChangeQuota"
	// ListQuotas answers with a [quota.Report], which the server passes on as it got it.
	ListQuotas Method[None, json.RawMessage] = "ListQuotas"
	// HoldLeases stops the lease clock for that long from now.
	HoldLeases    Method[time.Duration, None] = "HoldLeases"
	ReleaseLeases Method[None, None]          = "ReleaseLeases"
)
