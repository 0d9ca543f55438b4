package upkeep

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestASmallStoreIsAuditedEveryMinuteByDefault(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	audit := NewAudit(Replica{Store: disk.Store, Leading: func() bool { return true }, Metrics: prometheus.NewRegistry()},
		AuditOptions{AnyDisputed: func() bool { return false }})
	storetest.Equal(t, "due at once", audit.due(), false)
	audit.started = audit.started.Add(-time.Minute)
	storetest.Equal(t, "due after a minute", audit.due(), true)
	audit.Interval = time.Hour
	storetest.Equal(t, "due before the interval that was set", audit.due(), false)

	storetest.Equal(t, "the pace at 300 MiB", auditPace(300<<20), 5*time.Minute)
	storetest.Equal(t, "the pace at 100 GiB", auditPace(100<<30), 10*time.Minute)
}
