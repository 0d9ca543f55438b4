package server

import (
	"os"
	"regexp"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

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
	c, ctx := clustertest.Start(t, cluster.Options{Size: 3}), testContext(t)
	rules, err := os.ReadFile("../../packaging/alerts.yaml")
	check(t, err)
	wanted := append(strings.Fields(etcdSeries), regexp.MustCompile(`\b(etcd|grpc_server|swapline|process)_\w+`).FindAllString(string(rules), -1)...)
	for _, node := range c.Nodes() {
		_, err := clustertest.Client(t, clientv3.Config{Endpoints: []string{node.ClientURL}}).Put(ctx, "key", "value")
		check(t, err)
		text, err := node.Get(ctx, "/metrics")
		check(t, err)
		for _, series := range wanted {
			if !strings.Contains(string(text), "\n"+series) {
				t.Errorf("%s has no %s", node.Name, series)
			}
		}
	}
}
