package rpc

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/swapline/swapline/internal/metric"
)

// metrics has the grpc_server_* series under the names that dashboards know.
type metrics struct {
	started, handled, received, sent *prometheus.CounterVec
	seconds                          *metric.Durations
	receivedBytes, sentBytes         atomic.Uint64
	laps                             prometheus.Observer
	shed, refusedConns, stalledConns prometheus.Counter
}

func newMetrics(s *Server) *metrics {
	declare := metric.In(s.opts.Metrics)
	labels := []string{"grpc_type", "grpc_service", "grpc_method"}
	perMethod := func(name, help string, more ...string) *prometheus.CounterVec {
		return declare.Counters(name, help, append(more, labels...)...)
	}
	declare.GaugeFunc("grpc_server_connections", "Open client connections.", func() float64 { return float64(s.conns.used.Load()) })
	declare.GaugeFunc("grpc_server_queued_bytes", "Bytes of the memory budget that are held for clients.",
		func() float64 { return float64(s.opts.Memory.Used()) })
	return &metrics{
		started:      perMethod("grpc_server_started_total", "Calls started."),
		handled:      perMethod("grpc_server_handled_total", "Calls ended, by status.", "grpc_code"),
		received:     perMethod("grpc_server_msg_received_total", "Messages received."),
		sent:         perMethod("grpc_server_msg_sent_total", "Messages sent."),
		seconds:      declare.Durations("grpc_server_handling_seconds", "Time from a call's arrival to its end.", 0.00025, 16, labels...),
		laps:         declare.Histogram("grpc_server_lap_seconds", "Time to get round the ready sockets, which is how long a request waits to be read.", 0.00025, 16),
		shed:         declare.Counter("grpc_server_shed_total", "Calls refused or ended because of overload."),
		refusedConns: declare.Counter("grpc_server_connections_refused_total", "Connections refused at the connection limit."),
		stalledConns: declare.Counter("grpc_server_connections_stalled_total", "Stalled connections closed to free memory."),
	}
}

// methodStats holds one method's series, so that a call looks up no labels.
// They appear with the method's first call.
type methodStats struct {
	all    *metrics
	labels []string

	once                        sync.Once
	started, ok, received, sent prometheus.Counter
	seconds                     *metric.DurationSeries
	refused                     func() prometheus.Counter // overload must not make a refusal dearer than an answer
}

func (m *metrics) forMethod(service, name string, stream *grpc.StreamDesc) *methodStats {
	kind := "unary"
	switch {
	case stream == nil:
	case stream.ClientStreams && stream.ServerStreams:
		kind = "bidi_stream"
	case stream.ClientStreams:
		kind = "client_stream"
	default:
		kind = "server_stream"
	}
	return &methodStats{all: m, labels: []string{kind, service, name}}
}

func (m *methodStats) appear() {
	m.started = m.all.started.WithLabelValues(m.labels...)
	m.ok = m.handled(codes.OK)
	m.refused = sync.OnceValue(func() prometheus.Counter { return m.handled(codes.ResourceExhausted) })
	m.received = m.all.received.WithLabelValues(m.labels...)
	m.sent = m.all.sent.WithLabelValues(m.labels...)
	m.seconds = m.all.seconds.NewSeries(m.labels...)
}

func (m *methodStats) add(t *tally) {
	m.once.Do(m.appear)
	if t.started > 0 {
		m.started.Add(float64(t.started))
	}
	if t.received > 0 {
		m.received.Add(float64(t.received))
		m.all.receivedBytes.Add(t.receivedBytes)
	}
	if t.sent > 0 {
		m.sent.Add(float64(t.sent))
		m.all.sentBytes.Add(t.sentBytes)
	}
	if t.ok > 0 {
		m.ok.Add(float64(t.ok))
		m.seconds.Observe(time.Since(t.arrived), uint64(t.ok))
	}
}

func (m *methodStats) addFailure(code codes.Code, took time.Duration) {
	if m.once.Do(m.appear); code == codes.ResourceExhausted {
		m.refused().Inc()
	} else {
		m.handled(code).Inc()
	}
	m.seconds.Observe(took, 1)
}

func (m *methodStats) handled(code codes.Code) prometheus.Counter {
	return m.all.handled.WithLabelValues(append([]string{code.String()}, m.labels...)...)
}
