# Prometheus alert rules. They assume 1 s blocks and a scrape job named "basalt" with an interval of
# at most 30 s. Test them with: promtool test rules deploy/alerts.test.yml
groups:
  - name: basalt
    # Prometheus's default of 1m would delay an alert by up to two more minutes.
    interval: 15s
    rules:
      - alert: BasaltNodeDown
        expr: up{job="basalt"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      # The second condition covers processes that exit before most scrapes.
      - alert: BasaltNodeCrashLooping
        expr: changes(process_start_time_seconds{job="basalt"}[15m]) >= 3 or resets(up{job="basalt"}[15m]) >= 3
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} restarted at least 3 times in 15 minutes."
      - alert: BasaltFinalityHalted
        expr: |
          max by (job) (basalt_height) == max by (job) (basalt_height offset 1m)
          or max by (job) (changes(basalt_height[1m])) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No monitored node finalizes blocks."
      - alert: BasaltInvalidChunkFinalized
        expr: basalt_invalid_chunks_total > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found an invalid finalized chunk. Stop payouts and run basalt audit."
      - alert: BasaltConflictingCommits
        expr: basalt_halted{cause="conflicting_commits"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} halted because the chain has forked. Stop payouts."
      - alert: BasaltChainRestarted
        expr: basalt_halted{cause="chain_restarted"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} halted because it has missed a restart of the chain. Run basalt recovery join."
      - alert: BasaltTrustExpired
        expr: basalt_halted{cause="trust_expired"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} halted because no third of stake has confirmed its validators for 14 days."
      - alert: BasaltDuplicateProcess
        expr: basalt_halted{cause="duplicate_process"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} halted because another process uses its keys."
      - alert: BasaltFinalizedBlocksMissing
        expr: increase(basalt_missing_block_reports_total[2m]) >= 2
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot fetch blocks that a peer has proved final."
      - alert: BasaltShardStalled
        expr: max by (job) (basalt_stalled_shards and basalt_ready == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards produce no chunks."
      - alert: BasaltRepairStuck
        expr: max by (job) (basalt_missing_replicas and basalt_ready == 1) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} overdue replicas have no successor."
      - alert: BasaltShardUnprotected
        expr: max by (job) (basalt_unprotected_shards and basalt_ready == 1) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have no certified snapshot, and survive only on their replicas."
      - alert: BasaltSnapshotOverdue
        expr: max by (job) (basalt_overdue_snapshot_shards and basalt_ready == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have failed to renew their certified snapshot."
      - alert: BasaltNodeBehind
        expr: max by (job) (basalt_height) - on (job) group_right basalt_height > 120
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} blocks behind."
      - alert: BasaltNodeNotReady
        expr: basalt_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is syncing, is stalled or does not vote."
      - alert: BasaltPeersMissing
        expr: basalt_unreachable_validators > 0.2 * (basalt_validators - 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no connection to {{ $value }} validators."
      # The median ignores a node that replays the blocks of a past incident. `>= 0` drops the NaN of
      # a node without new blocks.
      - alert: BasaltChunksMissing
        expr: quantile by (job) (0.5, rate(basalt_missing_chunks_total[5m]) / (rate(basalt_missing_chunks_total[5m]) + rate(basalt_included_chunks_total[5m])) >= 0) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Blocks lack {{ $value | humanizePercentage }} of the chunks. basalt_omitted_chunks_total gives the causes."
      - alert: BasaltFinalitySlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(basalt_height_step_seconds_bucket{step="finalized"}[5m]))) > 1.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 time from the start of a height to finality is {{ $value | humanizeDuration }}."
      # The second condition uses the clock of Prometheus, and so covers clocks that all nodes trust.
      - alert: BasaltChainTimeWrong
        expr: count by (job) (increase(basalt_chain_time_reports_total[5m]) > 0 or (abs(basalt_block_timestamp_seconds - timestamp(basalt_block_timestamp_seconds)) > 30 and basalt_ready == 1)) > 0
        labels: {severity: critical}
        annotations:
          summary: "The chain time differs from the clocks. Correct wrong clocks now: restarted validators follow them after 10 minutes."
      - alert: BasaltClockWrong
        expr: abs(basalt_clock_offset_seconds) > 30
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the validators' clocks."
      - alert: BasaltVoteLogRolledBack
        expr: basalt_detected_rollbacks_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} started from an outdated disk, or another process uses its keys."
      - alert: BasaltPeerBanned
        expr: increase(basalt_peer_bans_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} banned a peer. Its log names the peer and the reason."
      - alert: BasaltDiskFillingUp
        expr: predict_linear(basalt_disk_available_bytes[1d], 7 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} fills its disk within 7 days at the current rate."
      - alert: BasaltDiskAlmostFull
        expr: basalt_disk_available_bytes / basalt_disk_capacity_bytes < 0.1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free. Below protocol.disk_reserve_mib its phase is disk_full, and it queues and endorses no transactions."
      - alert: BasaltHistoryIncomplete
        expr: basalt_history_missing_heights > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks the {{ $labels.kind }} of {{ $value }} heights. /v1/status lists them."
      - alert: BasaltDataCorrupt
        expr: |
          increase(basalt_corrupt_records_total[1h]) > 0
          or basalt_corrupt_records_total > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found corrupt records. Check its disk."
      - alert: BasaltBackupMissing
        expr: absent(basalt_backup_last_height)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No backup reports its height. Run basalt snapshot export --follow --metrics-listen, and scrape it."
      # The two heights are sampled up to one scrape interval apart.
      - alert: BasaltBackupBehind
        expr: scalar(max(basalt_height)) - basalt_backup_last_height > 45
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The backup {{ $labels.instance }} is {{ $value }} blocks behind. Beyond 64, endorsers may have dropped the chunks that follow it."
      - alert: BasaltBackupIncomplete
        expr: basalt_backup_incomplete > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The backup {{ $labels.instance }} has lost a record that no node serves. Its log names the record."
