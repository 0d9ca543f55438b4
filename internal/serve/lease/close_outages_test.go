package lease

import (
	"errors"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// Each outage alone would keep the lease for 14 s of service.
func TestOutagesThatOutlastTheServiceBetweenThemAddUpNoGrace(t *testing.T) {
	const ttl, down, up = 5, 10 * time.Second, 5 * time.Second
	withTimers(t, func(f *fixture) {
		f.grant(1, ttl)
		time.Sleep(time.Second)
		for range 10 {
			f.outage(down)
			time.Sleep(up)
		}
		var fault error
		if f.leases() > 0 {
			fault = errors.New("an abandoned lease has outlived 50 s of service")
		}
		knownbug.Fails(f.t, fault)
	})
}
