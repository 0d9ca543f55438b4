package server

import (
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/status"
)

// maxScrapes bounds the memory that unauthenticated scrapes can take.
const maxScrapes = 8

// pages serves the HTTP paths that are not part of etcd's API.
func (s Server) pages(r *replica.Replica, registry *prometheus.Registry) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	status.Mount(mux, r.Surveyor().All)
	if s.Settings.EnablePprof {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	return mux
}
