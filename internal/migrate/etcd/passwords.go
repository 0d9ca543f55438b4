package etcd

// Each member counts the calls that it takes, by method. Only two of them can end a user's password.

import (
	"context"
	"slices"

	dto "github.com/prometheus/client_model/go"
)

var (
	passwordMethods = []string{"UserChangePassword", "UserDelete"}
	// refusedCodes are those of calls that have changed nothing.
	refusedCodes = []string{"FailedPrecondition", "InvalidArgument", "PermissionDenied", "Unauthenticated"}
)

// PasswordCalls counts those calls in each member whose metrics can be read, by its URL.
type PasswordCalls map[string]passwordCalls

type passwordCalls struct {
	// started tells the process from another.
	started float64
	// Neither of these has the calls that were refused.
	begun, ended float64
}

// PasswordCalls asks every member.
func (c *Cluster) PasswordCalls(ctx context.Context) PasswordCalls {
	ctx, cancel := context.WithTimeout(ctx, processLimit)
	defer cancel()
	pages := make([]metrics, len(c.members))
	_ = askEach(ctx, len(c.members), func(ctx context.Context, i int) error {
		pages[i], _ = c.metricsOf(ctx, c.members[i]) // a member that is down takes no call
		return nil
	})
	calls := PasswordCalls{}
	for i, page := range pages {
		if page != nil {
			calls[c.members[i].url] = page.passwordCalls()
		}
	}
	return calls
}

func (m metrics) passwordCalls() passwordCalls {
	calls := passwordCalls{started: m.gauge("process_start_time_seconds")}
	for _, series := range m["grpc_server_started_total"].GetMetric() {
		if hasLabel(series, "grpc_method", passwordMethods) {
			calls.begun += series.Counter.GetValue()
		}
	}
	for _, series := range m["grpc_server_handled_total"].GetMetric() {
		switch {
		case !hasLabel(series, "grpc_method", passwordMethods):
		case hasLabel(series, "grpc_code", refusedCodes):
			calls.begun -= series.Counter.GetValue()
		default:
			calls.ended += series.Counter.GetValue()
		}
	}
	return calls
}

func hasLabel(series *dto.Metric, name string, values []string) bool {
	return slices.ContainsFunc(series.Label, func(pair *dto.LabelPair) bool {
		return pair.GetName() == name && slices.Contains(values, pair.GetValue())
	})
}

// Since returns how many calls had not ended at an earlier reading. A process that it lacks counts from its start.
func (now PasswordCalls) Since(earlier PasswordCalls) (count int64) {
	for url, calls := range now {
		count += int64(calls.begun)
		if before := earlier[url]; before.started == calls.started {
			count -= int64(before.ended)
		}
	}
	return count
}
