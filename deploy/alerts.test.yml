rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: reports a crash loop between successful scrapes, but not one restart
    interval: 15s
    input_series:
      - {series: 'process_start_time_seconds{job="basalt",instance="looping"}', values: 0+15x20}
      - {series: 'process_start_time_seconds{job="basalt",instance="upgraded"}', values: 0x4 70x16}
      - {series: 'up{job="basalt",instance="looping"}', values: 1x20}
      - {series: 'up{job="basalt",instance="upgraded"}', values: 1x3 0 1x16}
    alert_rule_test:
      - eval_time: 4m
        alertname: BasaltNodeCrashLooping
        exp_alerts:
          - exp_labels: {job: basalt, instance: looping, severity: critical}
            exp_annotations: {summary: looping restarted at least 3 times in 15 minutes.}
  - name: distinguishes a lagging node from a halted network
    interval: 15s
    input_series:
      - {series: 'basalt_height{job="basalt",instance="current"}', values: 0+15x40 600x20}
      - {series: 'basalt_height{job="basalt",instance="lagging"}', values: 0x60}
    alert_rule_test:
      - eval_time: 5m
        alertname: BasaltNodeBehind
        exp_alerts:
          - exp_labels: {job: basalt, instance: lagging, severity: warning}
            exp_annotations: {summary: lagging is 300 blocks behind.}
      - {eval_time: 5m, alertname: BasaltFinalityHalted, exp_alerts: []}
      - eval_time: 12m
        alertname: BasaltFinalityHalted
        exp_alerts:
          - exp_labels: {job: basalt, severity: critical}
            exp_annotations: {summary: No monitored node finalizes blocks.}
  - name: reports a halt while a node replays old blocks, and corruption that a node found at its start
    interval: 15s
    input_series:
      - {series: 'basalt_height{job="basalt",instance="current"}', values: 9000x20}
      - {series: 'basalt_height{job="basalt",instance="archive"}', values: 0+75x20}
      - {series: 'basalt_corrupt_records_total{job="basalt",instance="archive"}', values: 1x300}
      - {series: 'process_start_time_seconds{job="basalt",instance="archive"}', values: 0x300}
    alert_rule_test:
      - eval_time: 2m
        alertname: BasaltFinalityHalted
        exp_alerts:
          - exp_labels: {job: basalt, severity: critical}
            exp_annotations: {summary: No monitored node finalizes blocks.}
      - eval_time: 2m
        alertname: BasaltDataCorrupt
        exp_alerts:
          - exp_labels: {job: basalt, instance: archive, severity: warning}
            exp_annotations: {summary: archive found corrupt records. Check its disk.}
      - {eval_time: 70m, alertname: BasaltDataCorrupt, exp_alerts: []}
  - name: reports the fraction of missing chunks
    interval: 15s
    input_series:
      - {series: 'basalt_included_chunks_total{job="basalt"}', values: 0+98x60}
      - {series: 'basalt_missing_chunks_total{job="basalt"}', values: 0+2x60}
    alert_rule_test:
      - eval_time: 10m
        alertname: BasaltChunksMissing
        exp_alerts:
          - exp_labels: {job: basalt, severity: warning}
            exp_annotations:
              summary: Blocks lack 2% of the chunks. basalt_omitted_chunks_total gives the causes.
  - name: ignores the missing chunks of a replaying node, and nodes without new blocks
    interval: 15s
    input_series:
      - {series: 'basalt_included_chunks_total{job="recovered",instance="a"}', values: 0+100x60}
      - {series: 'basalt_missing_chunks_total{job="recovered",instance="a"}', values: 0x60}
      - {series: 'basalt_included_chunks_total{job="recovered",instance="b"}', values: 0+100x60}
      - {series: 'basalt_missing_chunks_total{job="recovered",instance="b"}', values: 0x60}
      - {series: 'basalt_included_chunks_total{job="recovered",instance="replaying"}', values: 0+300x60}
      - {series: 'basalt_missing_chunks_total{job="recovered",instance="replaying"}', values: 0+100x60}
      - {series: 'basalt_included_chunks_total{job="degraded",instance="a"}', values: 0+75x60}
      - {series: 'basalt_missing_chunks_total{job="degraded",instance="a"}', values: 0+25x60}
      - {series: 'basalt_included_chunks_total{job="degraded",instance="stalled"}', values: 0x60}
      - {series: 'basalt_missing_chunks_total{job="degraded",instance="stalled"}', values: 0x60}
    alert_rule_test:
      - eval_time: 10m
        alertname: BasaltChunksMissing
        exp_alerts:
          - exp_labels: {job: degraded, severity: warning}
            exp_annotations:
              summary: Blocks lack 25% of the chunks. basalt_omitted_chunks_total gives the causes.
  - name: reports lasting gaps, corruption, and a lagging, incomplete or stopped backup
    interval: 1m
    input_series:
      - {series: 'basalt_height{job="basalt",instance="archive"}', values: 0+60x60}
      - {series: 'basalt_history_missing_heights{instance="archive",kind="chunks"}', values: 7x60}
      - {series: 'basalt_history_missing_heights{instance="new",kind="chunks"}', values: 7x10 0x50}
      - {series: 'basalt_corrupt_records_total{instance="archive"}', values: 0x5 1x55}
      - {series: 'basalt_backup_last_height{instance="backup"}', values: 0+60x5 300x15}
      - {series: 'basalt_backup_incomplete{instance="backup"}', values: 1x20}
    alert_rule_test:
      - {eval_time: 5m, alertname: BasaltBackupBehind, exp_alerts: []}
      - {eval_time: 5m, alertname: BasaltBackupMissing, exp_alerts: []}
      - eval_time: 15m
        alertname: BasaltBackupBehind
        exp_alerts:
          - exp_labels: {instance: backup, severity: critical}
            exp_annotations:
              summary: The backup backup is 600 blocks behind. Beyond 64, endorsers may have dropped the chunks that follow it.
      - eval_time: 15m
        alertname: BasaltBackupIncomplete
        exp_alerts:
          - exp_labels: {instance: backup, severity: warning}
            exp_annotations:
              summary: The backup backup has lost a record that no node serves. Its log names the record.
      - eval_time: 15m
        alertname: BasaltDataCorrupt
        exp_alerts:
          - exp_labels: {instance: archive, severity: warning}
            exp_annotations: {summary: archive found corrupt records. Check its disk.}
      - eval_time: 35m
        alertname: BasaltHistoryIncomplete
        exp_alerts:
          - exp_labels: {instance: archive, kind: chunks, severity: warning}
            exp_annotations: {summary: archive lacks the chunks of 7 heights. /v1/status lists them.}
      - eval_time: 35m
        alertname: BasaltBackupMissing
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No backup reports its height. Run basalt snapshot export --follow --metrics-listen, and scrape it.
  - name: reports halted nodes by cause, and blocks that stay missing
    interval: 30s
    input_series:
      - {series: 'basalt_halted{instance="copy",cause="duplicate_process"}', values: 1x6}
      - {series: 'basalt_halted{instance="forked",cause="conflicting_commits"}', values: 1x6}
      - {series: 'basalt_halted{instance="missed",cause="chain_restarted"}', values: 1x6}
      - {series: 'basalt_halted{instance="isolated",cause="trust_expired"}', values: 1x6}
      - {series: 'basalt_missing_block_reports_total{instance="outdated"}', values: 0+1x6}
      - {series: 'basalt_missing_block_reports_total{instance="recovered"}', values: 0 0 0 1 1 1 1}
    alert_rule_test:
      - eval_time: 0m
        alertname: BasaltDuplicateProcess
        exp_alerts:
          - exp_labels: {instance: copy, cause: duplicate_process, severity: critical}
            exp_annotations: {summary: copy halted because another process uses its keys.}
      - eval_time: 0m
        alertname: BasaltChainRestarted
        exp_alerts:
          - exp_labels: {instance: missed, cause: chain_restarted, severity: critical}
            exp_annotations: {summary: missed halted because it has missed a restart of the chain. Run basalt recovery join.}
      - eval_time: 0m
        alertname: BasaltTrustExpired
        exp_alerts:
          - exp_labels: {instance: isolated, cause: trust_expired, severity: critical}
            exp_annotations: {summary: isolated halted because no third of stake has confirmed its validators for 14 days.}
      - eval_time: 0m
        alertname: BasaltConflictingCommits
        exp_alerts:
          - exp_labels: {instance: forked, cause: conflicting_commits, severity: critical}
            exp_annotations: {summary: forked halted because the chain has forked. Stop payouts.}
      - eval_time: 3m
        alertname: BasaltFinalizedBlocksMissing
        exp_alerts:
          - exp_labels: {instance: outdated, severity: critical}
            exp_annotations: {summary: outdated cannot fetch blocks that a peer has proved final.}
  - name: reports a disk a week before it is full
    interval: 5m
    input_series:
      - {series: 'basalt_disk_available_bytes{instance="six-days"}', values: 1728-1x36}
      - {series: 'basalt_disk_available_bytes{instance="eight-days"}', values: 2304-1x36}
    alert_rule_test:
      - eval_time: 3h
        alertname: BasaltDiskFillingUp
        exp_alerts:
          - exp_labels: {instance: six-days, severity: warning}
            exp_annotations: {summary: six-days fills its disk within 7 days at the current rate.}
  - name: reports a refused step of the clocks, and a chain time that is ahead
    interval: 30s
    input_series:
      - {series: 'basalt_chain_time_reports_total{job="held"}', values: 0 0 1 1}
      - {series: 'basalt_block_timestamp_seconds{job="ahead"}', values: 7200+30x3}
      - {series: 'basalt_block_timestamp_seconds{job="right"}', values: 0+30x3}
      - {series: 'basalt_block_timestamp_seconds{job="syncing"}', values: 0x3}
      - {series: 'basalt_ready{job="ahead"}', values: 1x3}
      - {series: 'basalt_ready{job="right"}', values: 1x3}
      - {series: 'basalt_ready{job="syncing"}', values: 0x3}
    alert_rule_test:
      - eval_time: 1m
        alertname: BasaltChainTimeWrong
        exp_alerts:
          - exp_labels: {job: held, severity: critical}
            exp_annotations: {summary: "The chain time differs from the clocks. Correct wrong clocks now: restarted validators follow them after 10 minutes."}
          - exp_labels: {job: ahead, severity: critical}
            exp_annotations: {summary: "The chain time differs from the clocks. Correct wrong clocks now: restarted validators follow them after 10 minutes."}
  - name: reports the wrong clock of one node
    interval: 1m
    input_series:
      - {series: 'basalt_clock_offset_seconds{instance="behind"}', values: -7200x3}
      - {series: 'basalt_clock_offset_seconds{instance="right"}', values: 1x3}
    alert_rule_test:
      - eval_time: 3m
        alertname: BasaltClockWrong
        exp_alerts:
          - exp_labels: {instance: behind, severity: warning}
            exp_annotations: {summary: "The clock of behind differs from the validators' clocks."}
  - name: reports a repair that does not finish, but not one that does
    interval: 1m
    input_series:
      - {series: 'basalt_missing_replicas{job="stuck"}', values: 2x40}
      - {series: 'basalt_missing_replicas{job="repaired"}', values: 2x20 0x20}
      - {series: 'basalt_ready{job="stuck"}', values: 1x40}
      - {series: 'basalt_ready{job="repaired"}', values: 1x40}
    alert_rule_test:
      - eval_time: 35m
        alertname: BasaltRepairStuck
        exp_alerts:
          - exp_labels: {job: stuck, severity: warning}
            exp_annotations: {summary: 2 overdue replicas have no successor.}
  - name: reports missing validators, however many observers are connected
    interval: 15s
    input_series:
      - {series: 'basalt_validators{job="basalt",instance="a"}', values: 11x20}
      - {series: 'basalt_network_connected_peers{job="basalt",instance="a"}', values: 12x20}
      - {series: 'basalt_unreachable_validators{job="basalt",instance="a"}', values: 3x20}
      - {series: 'basalt_validators{job="basalt",instance="b"}', values: 11x20}
      - {series: 'basalt_unreachable_validators{job="basalt",instance="b"}', values: 2x20}
    alert_rule_test:
      - eval_time: 4m
        alertname: BasaltPeersMissing
        exp_alerts:
          - exp_labels: {job: basalt, instance: a, severity: warning}
            exp_annotations: {summary: a has no connection to 3 validators.}
