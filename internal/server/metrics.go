package server

import (
	"math"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/certs"
	"github.com/swapline/swapline/internal/metric"
)

// declareMetrics adds those that describe the process, and not its replica.
func (s Server) declareMetrics(registry prometheus.Registerer) {
	labelled := func(labels prometheus.Labels) metric.Factory {
		return metric.In(prometheus.WrapRegistererWith(labels, registry))
	}
	labelled(prometheus.Labels{"version": s.Version, "go_version": runtime.Version()}).Gauge("swapline_build_info", "Always 1. The labels name the build.").Set(1)
	for use, store := range map[string]*certs.Store{"client": s.Certificates.Client, "peer": s.Certificates.Peer} {
		expiry := func() float64 { return math.Inf(1) }
		if store != nil {
			expiry = func() float64 { return float64(store.Expiry().Unix()) }
		}
		labelled(prometheus.Labels{"port": use}).GaugeFunc("swapline_certificate_expiry_timestamp_seconds",
			"When a certificate that this replica shows there expires, its issuer or the last authority; or +Inf.",
			expiry)
	}
	for files, failure := range map[string]func() error{
		"client": s.Certificates.Client.ReloadError, "peer": s.Certificates.Peer.ReloadError,
		"jwt": s.Certificates.Outsiders.JWTs.ReloadError,
	} {
		labelled(prometheus.Labels{"files": files}).GaugeFunc("swapline_credential_reload_failed",
			"1 while changed files of certificates, revocations or keys cannot be used, so that the earlier ones hold.",
			func() float64 { return metric.Flag(failure() != nil) })
	}
}
