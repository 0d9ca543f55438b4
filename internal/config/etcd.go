package config

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// etcdOnly lists the settings of etcd that have no meaning here, by reason.
var etcdOnly = []struct{ names, reason string }{
	{"wal-dir", "the log lives in --data-dir"},
	{"max-snapshots max-wals", "the log is kept by size, or by --snapshot-count"},
	{"backend-bbolt-freelist-type backend-batch-interval backend-batch-limit memory-mlock compaction-batch-limit compaction-sleep-interval",
		"the storage file paces itself"},
	{"bootstrap-defrag-threshold-megabytes", "defragmentation runs online, by itself"},
	{"max-txn-ops max-request-bytes", "the limits are fixed at etcd's defaults, 128 operations and 1.5 MiB"},
	{"max-concurrent-streams grpc-keepalive-min-time grpc-keepalive-interval grpc-keepalive-timeout socket-reuse-port socket-reuse-address raft-read-timeout raft-write-timeout",
		"connection limits and timeouts are fixed"},
	{"listen-client-http-urls", "gRPC and HTTP share --listen-client-urls; see also --listen-metrics-urls"},
	{"enable-v2 v2-deprecation", "there is no v2 API"},
	{"proxy proxy-failure-wait proxy-refresh-interval proxy-dial-timeout proxy-write-timeout proxy-read-timeout", "for a read replica, use --follow"},
	{"discovery discovery-*", "list the founders in --initial-cluster"},
	{"pre-vote strict-reconfig-check initial-election-tick-advance", "elections and membership changes are always guarded"},
	{"max-learners", "learners are not limited; for many read replicas, use --follow"},
	{"force-new-cluster", "after losing the majority, follow docs/operations.md"},
	{"unsafe-no-fsync", "every acknowledged write is synced"},
	{"auto-tls peer-auto-tls self-signed-cert-validity", "a certificate that nobody verifies protects nothing, so supply your own"},
	{"client-cert-file client-key-file", "a replica never dials a client URL"},
	{"peer-skip-client-san-verification", "a peer's source address is not checked; see --peer-cert-allowed-cn"},
	{"auth-token bcrypt-cost", "there is one kind of token, which works on every replica, and one cost"},
	{"metrics", "every metric is always exported"},
	{"logger log-outputs enable-log-rotation log-rotation-config-json warning-unary-request-duration warning-apply-duration",
		"logs go to standard error; see --log-level and --log-format"},
	{"enable-distributed-tracing distributed-tracing-*", "there is no tracing"},
	{"compact-hash-check-time", "hashes are compared every --corrupt-check-time"},
	{"downgrade-check-time", "there is no downgrade API"},
	{"feature-gates experimental-*", "there are no optional features, and no flag has this prefix"},
}

// refuseEtcd explains why a setting of etcd is not accepted. It returns nil for any other name.
func refuseEtcd(name string) error {
	matches := func(pattern string) bool {
		prefix, wild := strings.CutSuffix(pattern, "*")
		return name == pattern || (wild && strings.HasPrefix(name, prefix))
	}
	for _, group := range etcdOnly {
		if slices.ContainsFunc(strings.Fields(group.names), matches) {
			return fmt.Errorf("etcd's --%s has no meaning here (%s): remove it", name, group.reason)
		}
	}
	return nil
}

// RefuseEtcdFlags explains each flag on a command line that only etcd has.
func RefuseEtcdFlags(arguments []string) error {
	var refusals []error
	for _, argument := range arguments {
		if flag, ok := strings.CutPrefix(argument, "--"); ok {
			name, _, _ := strings.Cut(flag, "=")
			refusals = append(refusals, refuseEtcd(name))
		}
	}
	return errors.Join(refusals...)
}
