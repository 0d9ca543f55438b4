package peer

import (
	"errors"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/metric"
)

// rivalReminder is how often the log repeats that two clusters have met.
const rivalReminder = time.Minute

// rivals reports that a member of one cluster has dialled a fellow member's address, and
// reached another cluster. The two never mix, but their clients may reach either.
type rivals struct {
	logger    *slog.Logger
	links     prometheus.Counter
	reminders rate.Sometimes
}

func newRivals(logger *slog.Logger, registry prometheus.Registerer) *rivals {
	return &rivals{
		logger: logger, reminders: rate.Sometimes{Interval: rivalReminder},
		links: metric.In(registry).Counter("swapline_other_cluster_links_total", "Raft links, dialled or accepted, whose other end was of another cluster."),
	}
}

// notice takes the verdict on a handshake, at either end.
func (r *rivals) notice(verdict error, service Service, socket net.Conn) {
	if service != Raft || !errors.Is(verdict, ErrOtherCluster) {
		return
	}
	r.links.Inc()
	r.reminders.Do(func() {
		r.logger.Error("two clusters claim one address, and clients may reach either: stop the one that you do not want. "+
			"If one was founded on emptied disks, the other's disks have the data", "address", socket.RemoteAddr().String(), "error", verdict)
	})
}
