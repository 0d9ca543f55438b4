package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// instrumented wraps each method as it is registered, to count its calls and to
// honour require-leader. Unlike an interceptor it allocates nothing and looks
// nothing up for a call, and works on any gRPC server.
type instrumented struct {
	inner            grpc.ServiceRegistrar
	hasLeader        func() bool
	started, handled *prometheus.CounterVec
	seconds          *prometheus.HistogramVec
}

func newInstrumented(inner grpc.ServiceRegistrar, hasLeader func() bool, registry prometheus.Registerer) instrumented {
	factory := promauto.With(registry)
	labels := []string{"grpc_type", "grpc_service", "grpc_method"}
	return instrumented{
		inner: inner, hasLeader: hasLeader,
		started: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "grpc_server_started_total", Help: "Calls started.",
		}, labels),
		handled: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "grpc_server_handled_total", Help: "Calls ended, by status code.",
		}, append(labels, "grpc_code")),
		seconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "grpc_server_handling_seconds", Help: "Time spent in a call's handler.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
		}, labels),
	}
}

func (in instrumented) RegisterService(desc *grpc.ServiceDesc, service any) {
	wrapped := *desc
	wrapped.Methods, wrapped.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i, method := range desc.Methods {
		wrapped.Methods[i].Handler = in.unary(method.Handler, in.meter("unary", desc.ServiceName, method.MethodName))
	}
	for i, stream := range desc.Streams {
		kind := "server_stream"
		if stream.ClientStreams {
			kind = "bidi_stream"
		}
		wrapped.Streams[i].Handler = in.stream(stream.Handler, in.meter(kind, desc.ServiceName, stream.StreamName))
	}
	in.inner.RegisterService(&wrapped, service)
}

func (in instrumented) unary(handler grpc.MethodHandler, meter func() *meter) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (reply any, err error) {
		began := meter().start()
		if err = in.checkLeader(ctx); err == nil {
			reply, err = handler(service, ctx, decode, interceptor)
		}
		meter().finish(began, err)
		return reply, err
	}
}

func (in instrumented) stream(handler grpc.StreamHandler, meter func() *meter) grpc.StreamHandler {
	return func(service any, stream grpc.ServerStream) (err error) {
		began := meter().start()
		if err = in.checkLeader(stream.Context()); err == nil {
			err = handler(service, stream)
		}
		meter().finish(began, err)
		return err
	}
}

func (in instrumented) checkLeader(ctx context.Context) error {
	if !in.hasLeader() && requiresLeader(ctx) {
		return rpctypes.ErrGRPCNoLeader
	}
	return nil
}

// A meter holds the series of one method.
type meter struct {
	started, succeeded prometheus.Counter
	failed             func(codes.Code) prometheus.Counter
	seconds            prometheus.Observer
}

// meter makes a method's series at its first call.
func (in instrumented) meter(kind, service, method string) func() *meter {
	return sync.OnceValue(func() *meter {
		handled := func(code codes.Code) prometheus.Counter {
			return in.handled.WithLabelValues(kind, service, method, code.String())
		}
		return &meter{
			started:   in.started.WithLabelValues(kind, service, method),
			succeeded: handled(codes.OK),
			failed:    handled,
			seconds:   in.seconds.WithLabelValues(kind, service, method),
		}
	})
}

func (m *meter) start() time.Time {
	m.started.Inc()
	return time.Now()
}

func (m *meter) finish(began time.Time, err error) {
	m.seconds.Observe(time.Since(began).Seconds())
	if err == nil {
		m.succeeded.Inc()
	} else {
		m.failed(status.Code(err)).Inc()
	}
}
