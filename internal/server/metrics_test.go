package server

import (
	"encoding/json"
	"log/slog"
	"math"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/config"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// etcdSeries is how the series behind etcd's standard dashboard and alerts begin.
const etcdSeries = `
etcd_disk_backend_commit_duration_seconds_bucket
etcd_disk_wal_fsync_duration_seconds_bucket
etcd_mvcc_db_total_size_in_bytes
etcd_mvcc_db_total_size_in_use_in_bytes
etcd_network_client_grpc_received_bytes_total
etcd_network_client_grpc_sent_bytes_total
etcd_network_peer_received_bytes_total{From=
etcd_network_peer_round_trip_time_seconds_bucket{To=
etcd_network_peer_sent_bytes_total{To=
etcd_network_peer_sent_failures_total{To=
etcd_server_has_leader
etcd_server_is_leader
etcd_server_leader_changes_seen_total
etcd_server_proposals_applied_total
etcd_server_proposals_committed_total
etcd_server_proposals_failed_total
etcd_server_proposals_pending
etcd_server_quota_backend_bytes
grpc_server_handled_total{grpc_code="OK",grpc_method="Put",grpc_service="etcdserverpb.KV",grpc_type="unary"}
grpc_server_handling_seconds_bucket{grpc_method="Put",grpc_service="etcdserverpb.KV",grpc_type="unary",le=
grpc_server_started_total{grpc_method="Put",grpc_service="etcdserverpb.KV",grpc_type="unary"}
process_resident_memory_bytes
`

func TestEveryMetricOfTheDashboardAndAlertsIsExported(t *testing.T) {
	archive := []string{"--archive=" + t.TempDir()}
	c, ctx := clustertest.Start(t, cluster.Options{Size: 3, NodeFlags: func(i int) []string { return archive[:i/3] }}), testContext(t)
	archiver, err := c.AddReadReplica()
	check(t, err)
	check(t, archiver.WaitHealthy(ctx))
	ofArchiver, err := archiver.Get(ctx, "/metrics")
	check(t, err)
	rules, err := os.ReadFile("../../packaging/alerts.yaml")
	check(t, err)
	dashboard, err := os.ReadFile("../../packaging/dashboard.json")
	if check(t, err); !json.Valid(dashboard) {
		t.Error("the dashboard is not JSON")
	}
	wanted := strings.Fields(etcdSeries)
	names := regexp.MustCompile(`\b(etcd|grpc_server|swapline|process)_\w+`).FindAllString(string(rules)+string(dashboard), -1)
	for _, node := range c.Voters() {
		_, err := clustertest.Client(t, clientv3.Config{Endpoints: []string{node.ClientURL}}).Put(ctx, "key", "value")
		check(t, err)
		text, err := node.Get(ctx, "/metrics")
		check(t, err)
		for _, name := range names {
			node, text := node, text
			if strings.HasPrefix(name, "swapline_archive_") {
				node, text = archiver, ofArchiver
			}
			if name == "swapline_shipping_lag_seconds" { // no replica's: the test of shipping reads it by this name
				continue
			}
			if !regexp.MustCompile("\n" + name + "[ {]").Match(text) {
				t.Errorf("%s has no %s", node.Name, name)
			}
		}
		check(t, node.WaitMetric(ctx, "etcd_debugging_mvcc_keys_total", 1))
		for _, series := range wanted {
			if !strings.Contains(string(text), "\n"+series) {
				t.Errorf("%s has no %s", node.Name, series)
			}
		}
	}
}

func TestTheExpiryOfACertificateIsExported(t *testing.T) {
	own := certstest.Authority(t, "authority").Issue(t, "replica")
	certificates, err := (&config.Security{CertFile: own.CertFile, KeyFile: own.KeyFile}).OpenCertificates(slog.New(slog.DiscardHandler))
	check(t, err)
	registry := prometheus.NewRegistry()
	Server{Certificates: certificates}.declareMetrics(registry)
	families, err := registry.Gather() // in order of name, and then of label
	check(t, err)
	client, peer := families[1].GetMetric()[0].GetGauge().GetValue(), families[1].GetMetric()[1].GetGauge().GetValue()
	if client != float64(own.Leaf.NotAfter.Unix()) || !math.IsInf(peer, 1) {
		t.Errorf("got %v for clients and %v for peers", client, peer)
	}
}
