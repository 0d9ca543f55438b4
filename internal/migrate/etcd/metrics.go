package etcd

import (
	"context"
	"fmt"
	"net/http"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// metrics are a member's, by name.
type metrics map[string]*dto.MetricFamily

func (c *Cluster) metricsOf(ctx context.Context, m *member) (metrics, error) {
	url := m.url + "/metrics"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := m.metrics.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", url, err)
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil || families["grpc_server_started_total"] == nil {
		return nil, fmt.Errorf("%s counts no calls (status %d)", url, response.StatusCode)
	}
	return families, nil
}

// gauge is zero if there is none.
func (m metrics) gauge(name string) (sum float64) {
	for _, series := range m[name].GetMetric() {
		sum += series.Gauge.GetValue()
	}
	return sum
}
