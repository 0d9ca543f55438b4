package config

// This file has the settings of etcd that are not Swapline's under the same name.

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
)

// An etcdSetting is a group of etcd's settings that have no counterpart here.
type etcdSetting struct {
	names    string
	switches string // names of those that take no value
	reason   string
	// needed reports whether going without this value would weaken security, lose data or fail clients. Nil means never.
	needed func(value string) bool
}

var etcdOnly = []etcdSetting{
	{names: "wal-dir", reason: "the log lives in --data-dir"},
	{names: "max-snapshots max-wals", reason: "the log is kept by size, or by --snapshot-count"},
	{
		names:    "backend-bbolt-freelist-type backend-batch-interval backend-batch-limit compaction-batch-limit compaction-sleep-interval bootstrap-defrag-threshold-megabytes",
		switches: "memory-mlock txn-mode-write-with-shared-buffer stop-grpc-service-on-defrag", reason: "the storage file paces and defragments itself",
	},
	{
		names:    "max-concurrent-streams grpc-keepalive-min-time grpc-keepalive-interval grpc-keepalive-timeout raft-read-timeout raft-write-timeout",
		switches: "socket-reuse-port socket-reuse-address", reason: "connection limits and timeouts are fixed",
	},
	{switches: "pre-vote strict-reconfig-check initial-election-tick-advance", reason: "elections and membership changes are always guarded"},
	{names: "max-learners", reason: "learners are not limited"},
	{switches: "unsafe-no-fsync", reason: "every acknowledged write is synced"},
	{switches: "enable-lease-checkpoint enable-lease-checkpoint-persist", reason: "a new leader always knows what is left of a lease"},
	{names: "compact-hash-check-time", switches: "initial-corrupt-check compact-hash-check-enabled", reason: "files are always checked, and hashes compared every --corrupt-check-time"},
	{names: "client-cert-file client-key-file", reason: "a replica never dials a client URL"},
	{switches: "peer-skip-client-san-verification", reason: "a peer's source address is not checked"},
	{names: "auth-token", reason: "there is one kind of token, which works on every replica"},
	{names: "metrics", reason: "every metric is always exported"},
	{
		names:    "logger log-output log-outputs log-package-levels log-rotation-config-json warning-unary-request-duration warning-apply-duration",
		switches: "enable-log-rotation debug", reason: "logs go to standard error, by --log-level and --log-format",
	},
	{
		names:    "distributed-tracing-address distributed-tracing-service-name distributed-tracing-instance-id distributed-tracing-sampling-rate",
		switches: "enable-distributed-tracing", reason: "there is no tracing",
	},
	{names: "downgrade-check-time", reason: "there is no downgrade API"},
	{names: "feature-gates", reason: "there are no optional features"},
	{names: "v2-deprecation proxy-failure-wait proxy-refresh-interval proxy-dial-timeout proxy-write-timeout proxy-read-timeout", reason: "there is no v2 API"},
	{names: "self-signed-cert-validity", reason: "a replica makes no certificates"},
	{
		names: "discovery-fallback discovery-proxy discovery-srv-name discovery-dial-timeout discovery-request-timeout discovery-keepalive-time " +
			"discovery-keepalive-timeout discovery-cert discovery-key discovery-cacert discovery-user discovery-password",
		switches: "discovery-insecure-transport discovery-insecure-skip-tls-verify", reason: "there is no discovery",
	},

	{names: "discovery discovery-srv discovery-token discovery-endpoints", needed: isOn,
		reason: "without it each replica would bootstrap a cluster of its own, " +
			"so list the initial voters in --initial-cluster"},
	{names: "proxy", needed: isOn, reason: "without it this would be a store of its own, so make it a read replica with --follow"},
	{switches: "enable-v2", needed: isOn, reason: "keys of the v2 API are neither imported nor served, so move its clients to v3 first"},
	{names: "enable-v2v3", needed: isOn, reason: "the v2 API is not served, so move its clients to v3 first"},
	{switches: "force-new-cluster", needed: isOn, reason: "after losing the majority, follow docs/operate/runbooks/lost-majority.md"},
	{switches: "auto-tls peer-auto-tls", needed: isOn, reason: "a certificate that nobody verifies protects nothing, so supply your own"},
	{names: "bcrypt-cost", needed: isCostly, reason: "passwords are hashed at cost 10, and imported hashes keep their own"},
	// Bitnami's start-up script reads this one, and not etcd.
	{names: "root-password", needed: func(string) bool { return true }, reason: "nothing would turn authentication on, so import your users, or add them as docs/operate/security.md describes; in Bitnami's chart, set auth.rbac.create=false"},
}

func isOn(value string) bool {
	on, err := strconv.ParseBool(value)
	return on || err != nil && value != "off"
}

func isCostly(value string) bool {
	cost, err := strconv.Atoi(value)
	return err != nil || cost > 10
}

// findEtcdOnly returns the group that has a name, and whether that setting takes a value.
func findEtcdOnly(name string) (group *etcdSetting, takesValue bool) {
	for i, group := range etcdOnly {
		if takesValue = slices.Contains(strings.Fields(group.names), name); takesValue || slices.Contains(strings.Fields(group.switches), name) {
			return &etcdOnly[i], takesValue
		}
	}
	return nil, false
}

// refusal returns nil for a value that can be ignored.
func (s *etcdSetting) refusal(e entry) error {
	if s.needed == nil || !s.needed(e.value) {
		return nil
	}
	return fmt.Errorf("etcd's --%s cannot be ignored (%s): remove it", e.name, s.reason)
}

// olderNames are from etcd 3.3 and before.
var olderNames = map[string]string{"ca-file": "trusted-ca-file", "peer-ca-file": "peer-trusted-ca-file"}

// currentName undoes etcd's renamings.
func currentName(name string) string {
	if current, renamed := olderNames[name]; renamed {
		return current
	}
	return strings.TrimPrefix(name, "experimental-")
}

// tokenLifetime returns the ttl option of etcd's --auth-token, in seconds, or "".
func tokenLifetime(options string) string {
	for option := range strings.SplitSeq(options, ",") {
		text, found := strings.CutPrefix(option, "ttl=")
		if ttl, err := time.ParseDuration(text); found && err == nil && ttl >= time.Second {
			return strconv.FormatInt(int64(ttl/time.Second), 10)
		}
	}
	return ""
}

// Respell rewrites the flags of `swapline serve` from any spelling that etcd takes to the one that
// kong takes. Those that only etcd has become values of the hidden flag --etcd-only.
func Respell(model *kong.Application, arguments []string) []string {
	if len(arguments) == 0 || arguments[0] != "serve" {
		return arguments
	}
	flags := flagsOf(model.Children[slices.IndexFunc(model.Children, func(n *kong.Node) bool { return n.Name == "serve" })])
	respelled := []string{"serve"}
	for rest := arguments[1:]; len(rest) > 0; rest = rest[1:] {
		name, value, hasValue := strings.Cut(strings.TrimLeft(rest[0], "-"), "=")
		name = currentName(name)
		flag := flags[name]
		foreign, takesValue := findEtcdOnly(name)
		if flag != nil {
			takesValue = !flag.IsBool()
		}
		switch {
		case !strings.HasPrefix(rest[0], "-"):
			respelled = append(respelled, rest[0])
			continue
		case len(name) == 1:
			respelled = append(respelled, rest[0]) // a short flag, such as -h
			continue
		case hasValue:
		case takesValue && len(rest) > 1 && !strings.HasPrefix(rest[1], "--"):
			rest, value = rest[1:], rest[1]
		case takesValue || flag == nil && foreign == nil:
			respelled = append(respelled, "--"+name) // for kong to report
			continue
		default:
			value = "true"
		}
		switch {
		case foreign != nil:
			respelled = append(respelled, "--etcd-only="+name+"="+value)
		case value != "" || name != "tls-max-version": // which etcd leaves blank for the newest
			respelled = append(respelled, "--"+name+"="+value)
		}
	}
	return respelled
}
