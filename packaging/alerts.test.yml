# Tests of alerts.yml, for `promtool test rules`. Each fault begins after five minutes.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster raises nothing, and one dead node only a ticket
    interval: 1m
    input_series:
      - {series: 'up{job="userseq", instance="a"}', values: 1x15}
      - {series: 'up{job="userseq", instance="b"}', values: 1x4 0x10}
      - {series: 'userseq_ready{instance="a"}', values: 1x15}
      - {series: 'userseq_ready{instance="b"}', values: 1x4 stale}
      - {series: 'userseq_watermark_lag_seconds{instance="a"}', values: 1x15}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: &firing_alerts count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="UserseqNodeDown", severity="ticket"}', value: 1}]

  - name: a total outage pages
    interval: 1m
    input_series:
      - {series: 'up{job="userseq", instance="a"}', values: 1x4 0x10}
      - {series: 'userseq_ready{instance="a"}', values: 1x4 stale}
      - {series: 'userseq_watermark_lag_seconds{instance="a"}', values: 1x4 stale}
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 6m
        exp_samples: [{labels: '{alertname="UserseqNoNodeReady", severity="page"}', value: 1}]

  - name: a node that restarts without a quorum pages
    interval: 1m
    input_series:
      - {series: 'up{job="userseq", instance="a"}', values: 1x15}
      - {series: 'userseq_ready{instance="a"}', values: 1x4 0x10}
      - {series: 'userseq_watermark_lag_seconds{instance="a"}', values: 1x4 stale}
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 6m
        exp_samples: [{labels: '{alertname="UserseqNoNodeReady", severity="page"}', value: 1}]

  - name: a node that loses its quorum pages
    interval: 1m
    input_series:
      - {series: 'userseq_ready{instance="a"}', values: 1x15}
      - {series: 'userseq_watermark_lag_seconds{instance="a"}', values: 1x4 61+60x10}
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 7m
        exp_samples: [{labels: '{alertname="UserseqWatermarkLag", severity="page"}', value: 1}]

  - name: only a partition that has unread messages and stands still is stalled
    interval: 1m
    input_series:
      - {series: 'userseq_ready{instance="a"}', values: 1x20}
      - {series: 'userseq_consumer_lag_messages{topic="busy"}', values: 500x20}
      - {series: 'userseq_consumer_committed_offset{topic="busy"}', values: 0+1000x20}
      - {series: 'userseq_consumer_lag_messages{topic="idle"}', values: 0x20}
      - {series: 'userseq_consumer_committed_offset{topic="idle"}', values: 7x20}
      - {series: 'userseq_consumer_lag_messages{topic="stalled"}', values: 0x4 1+1x15}
      - {series: 'userseq_consumer_committed_offset{topic="stalled"}', values: 7x20}
    promql_expr_test:
      - expr: count by (alertname, topic) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="UserseqConsumerStalled", topic="stalled"}', value: 1}]
