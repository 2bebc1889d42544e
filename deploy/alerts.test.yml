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
