# promtool test rules packaging/alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: one swap and one replica down for a restart raise nothing
    interval: 1m
    input_series:
      - {series: 'up{job="swapline",instance="a"}', values: 1 0 0 1+0x60}
      - {series: 'up{job="swapline",instance="b"}', values: 1+0x63}
      - {series: 'up{job="swapline",instance="c"}', values: 1+0x63}
      - {series: 'swapline_snapshot_transfer_size_bytes{instance="a"}', values: 0 0 0 9 9 0+0x58}
      - {series: 'swapline_snapshot_installs_total{instance="a"}', values: 0+0x4 1+0x58}
      - {series: 'swapline_backend_open_generations{instance="a"}', values: 1+0x4 2 1+0x57}
      - {series: 'swapline_lease_slowdown{instance="a"}', values: 1+0x14 2 2 1+0x46}
    promql_expr_test:
      - {expr: 'count(max_over_time(ALERTS{alertstate="firing"}[1h]))', eval_time: 1h, exp_samples: []}
  - name: pods that are no targets any more are missed, and one that restarts is not
    interval: 1m
    input_series:
      - {series: 'swapline_silent_voters{job="lost",instance="a"}', values: 0x4 2+0x30}
      - {series: 'swapline_silent_voters{job="rolled",instance="a"}', values: 0x24 1+0x5 0x10}
      - {series: 'swapline_build_info{job="archiver",instance="a"}', values: 1x4 stale}
      - {series: 'swapline_shipping_lag_seconds{job="shipper",instance="a"}', values: 1x4 stale}
      - {series: 'swapline_build_info{job="rolled",instance="old address"}', values: 1x4 stale}
      - {series: 'swapline_build_info{job="rolled",instance="new address"}', values: _x6 1+0x30}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{job="lost"}', value: 1}, {labels: '{job="archiver"}', value: 1}, {labels: '{job="shipper"}', value: 1}]
  - name: read replicas that are down are no lost majority
    interval: 1m
    input_series:
      - {series: 'up{job="swapline/default/swapline/reader",instance="a"}', values: 0+0x60}
    alert_rule_test:
      - {alertname: SwaplineMajorityDown, eval_time: 1h, exp_alerts: []}
  - name: each alert fires on its fault
    interval: 1m
    input_series:
      - {series: 'up{job="swapline",instance="a"}', values: 1+0x60}
      - {series: 'up{job="swapline",instance="b"}', values: 0+0x60}
      - {series: 'etcd_server_has_leader{job="swapline"}', values: 0+0x60}
      - {series: 'etcd_server_leader_changes_seen_total{job="swapline"}', values: 0+1x60}
      - {series: swapline_refused_reads_total, values: 0+600x60}
      - {series: swapline_lease_slowdown, values: 2+0x60}
      - {series: swapline_stalled, values: 1+0x60}
      - {series: swapline_snapshot_transfer_size_bytes, values: 9+0x60}
      - {series: swapline_snapshot_installs_total, values: 0+1x60}
      - {series: swapline_backend_open_generations, values: 2+0x60}
      - {series: 'etcd_mvcc_db_total_size_in_use_in_bytes{job="swapline"}', values: 90+0x60}
      - {series: 'etcd_server_quota_backend_bytes{job="swapline"}', values: 100+0x60}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{job="swapline",le="0.5"}', values: 0+10x60}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{job="swapline",le="+Inf"}', values: 0+20x60}
      - {series: 'process_open_fds{job="swapline"}', values: 90+0x60}
      - {series: 'process_max_fds{job="swapline"}', values: 100+0x60}
      - {series: swapline_alarm_nospace, values: 1+0x60}
      - {series: swapline_audit_differing_members, values: 1+0x60}
      - {series: swapline_audits_dropped_total, values: 0+0.1x60}
      - {series: swapline_fork_seen, values: 1+0x60}
      - {series: swapline_kept_directories, values: 1+0x60}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 1h
        exp_samples: [{labels: "{}", value: 18}]
  # 6,000 writes a second take 3.7% of the default quota a minute.
  - name: a store that keeps all history is warned of ten minutes ahead, and one that compacts is not
    interval: 15s
    input_series:
      - {series: 'etcd_mvcc_db_total_size_in_use_in_bytes{job="swapline",instance="keeps"}', values: 47+0x20 47+0.92x60}
      - {series: 'etcd_mvcc_db_total_size_in_use_in_bytes{job="swapline",instance="compacts"}', values: 47+0x20 47+0.92x32 77+0x27}
      - {series: 'etcd_server_quota_backend_bytes{job="swapline",instance="keeps"}', values: 100+0x81}
      - {series: 'etcd_server_quota_backend_bytes{job="swapline",instance="compacts"}', values: 100+0x81}
      - {series: 'swapline_keeps_all_history{job="swapline",instance="keeps"}', values: 1+0x81}
      - {series: 'swapline_keeps_all_history{job="swapline",instance="compacts"}', values: 0+0x81}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 9m30s
        exp_samples: [{labels: '{instance="keeps"}', value: 1}]
      - {expr: 'count(max_over_time(ALERTS{alertstate="firing",instance="compacts"}[20m]))', eval_time: 20m, exp_samples: []}
  - name: an upgrade that is left unfinished
    interval: 1m
    input_series:
      - {series: swapline_cluster_version, values: 1+0x400}
      - {series: swapline_newest_cluster_version, values: 2+0x400}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 1h, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 6h10m, exp_samples: [{labels: "{}", value: 1}]}
  # A replica with no room for the file has no transfer running, and one on a bad link has one now and then.
  - name: transfers that keep failing are stuck, and a new replica's first is not
    interval: 5m
    input_series:
      - {series: 'swapline_snapshot_transfer_size_bytes{instance="full"}', values: 0+0x8}
      - {series: 'swapline_snapshot_fetches_total{instance="full",result="failed"}', values: 1+150x8}
      - {series: 'swapline_snapshot_transfer_size_bytes{instance="cut"}', values: 9 0 9 0 9 0 9 0 9}
      - {series: 'swapline_snapshot_fetches_total{instance="cut",result="failed"}', values: 1+1x8}
      - {series: 'swapline_snapshot_transfer_size_bytes{instance="new"}', values: 9 0+0x7}
      - {series: 'swapline_snapshot_fetches_total{instance="new",result="failed"}', values: 1 2+0x7}
    promql_expr_test:
      - expr: count by (instance) (max_over_time(ALERTS{alertname="SwaplineTransferStuck",alertstate="firing"}[1h]))
        eval_time: 40m
        exp_samples: [{labels: '{instance="full"}', value: 1}, {labels: '{instance="cut"}', value: 1}]
  - name: a replica that keeps descriptors back from clients warns before it refuses them
    interval: 1m
    input_series:
      - {series: 'process_open_fds{job="swapline",instance="full at 1024"}', values: 532+0x10}
      - {series: 'process_max_fds{job="swapline",instance="full at 1024"}', values: 1024+0x10}
      - {series: 'process_open_fds{job="swapline",instance="full at 4096"}', values: 3092+0x10}
      - {series: 'process_max_fds{job="swapline",instance="full at 4096"}', values: 4096+0x10}
      - {series: 'process_open_fds{job="swapline",instance="idle"}', values: 20+0x10}
      - {series: 'process_max_fds{job="swapline",instance="idle"}', values: 1024+0x10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="full at 1024"}', value: 1}, {labels: '{instance="full at 4096"}', value: 1}]
  - name: only a certificate in its last two weeks warns
    interval: 1m
    input_series:
      - {series: 'swapline_certificate_expiry_timestamp_seconds{instance="13 days"}', values: 1123200+0x10}
      - {series: 'swapline_certificate_expiry_timestamp_seconds{instance="15 days"}', values: 1296000+0x10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="13 days"}', value: 1}]
  - name: a failed reload alerts, and a rotation that is half done does not
    interval: 30s
    input_series:
      - {series: 'swapline_credential_reload_failed{instance="stuck"}', values: 0 1+0x10}
      - {series: 'swapline_credential_reload_failed{instance="rotating"}', values: 0 0 0 0 0 0 1 0}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{instance="stuck"}', value: 1}]
  - name: a fleet loses a few leases all the time, and then a third
    interval: 1m
    input_series:
      - {series: 'swapline_lease_expiries_proposed_total{job="s"}', values: 0+30x10 3330+30x10}
      - {series: 'swapline_leases{job="s"}', values: 9000+0x10 6000+0x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 10m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="SwaplineManyLeasesExpired"})', eval_time: 11m, exp_samples: [{labels: "{}", value: 1}]}
  - name: shipping that falls behind
    interval: 1m
    input_series:
      - {series: swapline_shipping_lag_seconds, values: 30+0x10 90+60x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 10m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing",alertname="SwaplineShippingBehind"})', eval_time: 18m, exp_samples: [{labels: "{}", value: 1}]}
  - name: an archive that falls behind, and then has a gap
    interval: 1m
    input_series:
      - {series: swapline_archive_lag_seconds, values: 2+0x10 62+60x10 2+0x20}
      - {series: swapline_archive_gaps_total, values: 0+0x20 1+0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 10m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing",alertname="SwaplineArchiveBehind"})', eval_time: 18m, exp_samples: [{labels: "{}", value: 1}]}
      - {expr: 'count(ALERTS{alertstate="firing",alertname="SwaplineArchiveGap"})', eval_time: 30m, exp_samples: [{labels: "{}", value: 1}]}
  - name: a spare waits for a voter, acts, and leaves another blocked
    interval: 1m
    input_series:
      - {series: 'swapline_spare{state="waiting"}', values: 1+0x11 0+0x20}
      - {series: 'swapline_spare{state="blocked"}', values: 0+0x11 1+0x20}
      - {series: 'swapline_replacement_steps_total{step="add-spare"}', values: 0+0x11 1+0x20}
      - {series: swapline_replacing_voter, values: 0+0x11 1+0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 11m, exp_samples: []}
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 14m, exp_samples: [{labels: '{alertname="SwaplineVoterReplaced"}', value: 1}]}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 25m, exp_samples: [{labels: "{}", value: 3}]}
