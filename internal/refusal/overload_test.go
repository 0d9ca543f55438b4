package refusal

import (
	"errors"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

func TestEachReasonHasEtcdsErrorAndACountOfItsOwn(t *testing.T) {
	registry := prometheus.NewRegistry()
	Report(registry)
	for reason := range overloadCount {
		before := counts(t, registry)
		if err := TooManyOf(reason, 3); !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
			t.Errorf("reason %d gives %v", reason, err)
		}
		before[overloadNames[reason]] += 3
		for name, count := range counts(t, registry) {
			if name == "" || count != before[name] {
				t.Errorf("after reason %d, %q has %v refusals, want %v", reason, name, count, before[name])
			}
		}
	}
}

func counts(t *testing.T, registry *prometheus.Registry) map[string]float64 {
	families, err := registry.Gather()
	if err != nil || len(families) != 1 || len(families[0].Metric) != int(overloadCount) {
		t.Fatalf("gathered %v, with error %v", families, err)
	}
	byReason := map[string]float64{}
	for _, series := range families[0].Metric {
		byReason[series.Label[0].GetValue()] = series.Counter.GetValue()
	}
	return byReason
}
