package peer

import (
	"strconv"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/metric"
)

// maxLabels bounds the series that read replicas can create as they come and go,
// with a new ID each time. Later ones share the label "other".
const maxLabels = 128

// metrics uses etcd's names and labels, so that its dashboard and alerts work.
type metrics struct {
	sent, received, sendFailures, receiveFailures *prometheus.CounterVec
	roundTrip                                     *prometheus.HistogramVec

	// members always get labels of their own.
	members *Directory

	mu     sync.Mutex
	labels map[uint64]string
}

// traffic holds the series of one remote member.
type traffic struct {
	sent, received, sendFailures, receiveFailures prometheus.Counter
	roundTrip                                     prometheus.Observer
}

func newMetrics(registry prometheus.Registerer, members *Directory) *metrics {
	declare := metric.In(registry)
	return &metrics{
		sent:            declare.Counters("etcd_network_peer_sent_bytes_total", "Bytes sent to a peer.", "To"),
		received:        declare.Counters("etcd_network_peer_received_bytes_total", "Bytes received from a peer.", "From"),
		sendFailures:    declare.Counters("etcd_network_peer_sent_failures_total", "Failed dials, failed writes and dropped frames.", "To"),
		receiveFailures: declare.Counters("etcd_network_peer_received_failures_total", "Broken reads and bad frames.", "From"),
		roundTrip:       declare.Histograms("etcd_network_peer_round_trip_time_seconds", "Round trips of handshakes and pings.", 0.0001, 16, "To"),
		members:         members,
		labels:          map[uint64]string{},
	}
}

// with returns the series of a connection. Feeds share theirs: every read replica
// asks every voter for room, and they would leave no label for a later member.
func (m *metrics) with(member uint64, s Service) traffic {
	label := "feeds"
	if s != Feed {
		label = m.label(member)
	}
	return traffic{
		sent:            m.sent.WithLabelValues(label),
		received:        m.received.WithLabelValues(label),
		sendFailures:    m.sendFailures.WithLabelValues(label),
		receiveFailures: m.receiveFailures.WithLabelValues(label),
		roundTrip:       m.roundTrip.WithLabelValues(label),
	}
}

func (m *metrics) label(member uint64) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, known := m.labels[member]; !known {
		if len(m.labels) >= maxLabels && !m.members.has(member) {
			return "other"
		}
		m.labels[member] = strconv.FormatUint(member, 16)
	}
	return m.labels[member]
}
