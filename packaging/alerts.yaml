# Prometheus alerts for Swapline. They expect one job for each cluster's voters,
# with "swapline" in its name. docs/operate/monitor.md says what to do about each.
groups:
  - name: swapline
    rules:
      - alert: SwaplineReplicaDown
        expr: up{job=~".*swapline.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot be scraped."}
      - alert: SwaplineMajorityDown
        # The chart gives read replicas jobs of their own.
        expr: avg by (job) (up{job=~".*swapline.*", job!~".*/(spare|reader|archiver)"}) <= 0.5
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No majority of {{ $labels.job }} can be scraped."}
      # A pod that cannot be scheduled is no target at all, so the two above miss it.
      - alert: SwaplineVoterSilent
        expr: max by (job) (swapline_silent_voters) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A member of {{ $labels.job }} does not hear {{ $value }} of the voters."}
      - alert: SwaplineJobGone
        expr: >-
          count by (job) (present_over_time(swapline_build_info[1d])) unless count by (job) (swapline_build_info)
          or count by (job) (present_over_time(swapline_shipping_lag_seconds[1d])) unless count by (job) (swapline_shipping_lag_seconds)
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.job }} has no replica or shipper left, so its own alerts cannot fire."}
      - alert: SwaplineNoLeader
        expr: etcd_server_has_leader{job=~".*swapline.*"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} knows of no leader."}
      - alert: SwaplineLeaderKeepsChanging
        expr: increase(etcd_server_leader_changes_seen_total{job=~".*swapline.*"}[15m]) > 6
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has seen more leaders than a rolling restart explains."}
      - alert: SwaplineRefusingReads
        expr: rate(swapline_refused_reads_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot prove that its reads are current."}
      - alert: SwaplineLeasesAgingSlowly
        expr: avg_over_time(swapline_lease_slowdown[10m]) > 1.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} hears that keep-alives are late, so abandoned leases outlast their TTL."}
      - alert: SwaplineLeasesHeld
        expr: max by (job) (swapline_lease_hold_seconds) > 0
        labels: {severity: warning}
        annotations: {summary: "Leases are held: none expires for {{ $value | humanizeDuration }} more."}
      - alert: SwaplineManyLeasesExpired
        expr: >-
          sum by (job) (increase(swapline_lease_expiries_proposed_total[2m])) > 20
          and sum by (job) (increase(swapline_lease_expiries_proposed_total[2m]))
          > 0.1 * max by (job) (max_over_time(swapline_leases[5m]))
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanize }} leases, over a tenth of all, expired within two minutes."}
      - alert: SwaplineTransferStuck
        expr: >-
          swapline_snapshot_transfer_size_bytes > 0
          or sum without (result) (increase(swapline_snapshot_fetches_total{result="failed"}[10m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has been fetching a snapshot for half an hour."}
      - alert: SwaplineSwappingOften
        expr: increase(swapline_snapshot_installs_total[1h]) > 3
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps falling behind the log."}
      - alert: SwaplineOldFileHeld
        expr: swapline_backend_open_generations > 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not freed a replaced file."}
      # History may fill 70% of the quota as fast as it likes, since it is compacted from there on.
      - alert: SwaplineQuotaFilling
        expr: >-
          predict_linear(etcd_mvcc_db_total_size_in_use_in_bytes{job=~".*swapline.*"}[3m], 15 * 60) > etcd_server_quota_backend_bytes
          and (swapline_keeps_all_history == 1 or etcd_mvcc_db_total_size_in_use_in_bytes / etcd_server_quota_backend_bytes > 0.8)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} will use up its quota within 15 minutes at this rate."}
      - alert: SwaplineNearQuota
        expr: etcd_mvcc_db_total_size_in_use_in_bytes{job=~".*swapline.*"} / etcd_server_quota_backend_bytes > 0.85
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} will refuse writes when its quota is used up."}
      - alert: SwaplineAlarm
        expr: swapline_alarm_nospace == 1 or swapline_alarm_corrupt == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses writes because of an alarm."}
      - alert: SwaplineReplicasDiffer
        expr: swapline_audit_differing_members > 0 or increase(swapline_audit_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has found another replica's state to differ from its own."}
      - alert: SwaplineAuditsDropped
        expr: increase(swapline_audits_dropped_total[1h]) > 2.5
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has had three audits come to nothing in an hour."}
      - alert: SwaplineHistoryForked
        expr: swapline_fork_seen == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has met a replica with another history, so acknowledged writes may be lost."}
      - alert: SwaplineDiskKept
        expr: swapline_kept_directories > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps files that only an operator may delete."}
      - alert: SwaplineVoterReplaced
        expr: increase(swapline_replacement_steps_total{step="add-spare"}[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has called on a spare to take a lost voter's place."}
      - alert: SwaplineSpareBlocked
        expr: swapline_spare{state="blocked"} == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is a spare that cannot act."}
      - alert: SwaplineReplacementStuck
        expr: swapline_replacing_voter == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has been replacing a voter for ten minutes."}
      - alert: SwaplineUpgradeUnfinished
        expr: swapline_cluster_version < swapline_newest_cluster_version
        for: 6h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has a newer build than some member of its cluster."}
      - alert: SwaplineSlowDisk
        expr: histogram_quantile(0.99, rate(etcd_disk_wal_fsync_duration_seconds_bucket{job=~".*swapline.*"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} takes over 100 ms for one log sync in a hundred."}
      - alert: SwaplineStalled
        expr: avg_over_time(swapline_stalled[2m]) > 0.2
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has a disk or an applier that has stopped while its peers' have not."}
      # Clients get the limit less 1,024, or half of it if that is more.
      - alert: SwaplineFewDescriptors
        expr: >-
          process_open_fds{job=~".*swapline.*"} > 0.8 * (process_max_fds - 1024)
          and process_open_fds > 0.8 * process_max_fds / 2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} will refuse new clients when its file descriptors run out."}
      - alert: SwaplineCertificateExpiring
        expr: swapline_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has a {{ $labels.port }} certificate or authority with under two weeks left."}
      - alert: SwaplineReloadFailed
        expr: swapline_credential_reload_failed == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot use its changed {{ $labels.files }} credential files, so a removal in them has no effect."}
      - alert: SwaplineArchiveBehind
        expr: swapline_archive_lag_seconds > 60
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has an archive from which the last minutes' writes cannot be restored."}
      - alert: SwaplineShippingBehind
        expr: swapline_shipping_lag_seconds > 120
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} ships to a bucket from which the last minutes' writes cannot be restored."}
      - alert: SwaplineArchiveGap
        expr: increase(swapline_archive_gaps_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} had to leave a gap in its archive."}
