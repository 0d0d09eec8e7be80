# Example Prometheus rules for the scrape jobs userseq (the nodes) and userseq-consumer. docs/failures.md says what to do
# about each, and `promtool test rules alerts.test.yml` checks them.
groups:
  - name: userseq
    rules:
      # A node that is dead or has found no quorum since its start reports none of the series of the next two rules.
      - alert: UserseqNoNodeReady
        expr: absent(userseq_ready == 1)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No node answers queries: all are down, or have no quorum"}
      - alert: UserseqPartitionsUnavailable
        expr: max(userseq_unavailable_partitions) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Some partitions have no live replica, so queries fail"}
      - alert: UserseqWatermarkLag
        expr: min(userseq_watermark_lag_seconds) > 60
        for: 2m
        labels: {severity: page}
        annotations: {summary: "New events are not becoming visible: there is no quorum, or replicas lag"}
      - alert: UserseqServerErrors
        expr: sum(rate(userseq_http_requests_total{status=~"5.."}[5m])) > 0.01 * sum(rate(userseq_http_requests_total[5m]))
        for: 5m
        labels: {severity: page}
        annotations: {summary: "More than 1% of requests fail"}
      - alert: UserseqNodeDown
        expr: up{job="userseq"} == 0 or userseq_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} answers no queries"}
      - alert: UserseqUnderReplicated
        expr: max(userseq_under_replicated_partitions) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "Repair has not restored every replica"}
      - alert: UserseqDiskSpace
        expr: userseq_disk_available_bytes < userseq_stored_bytes
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has less free space than data"}
      - alert: UserseqCompactionDebt
        expr: userseq_max_store_layers > 16
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Merges on {{ $labels.instance }} are behind, which slows queries"}
      - alert: UserseqSlowQueries
        expr: histogram_quantile(0.95, sum by (le) (rate(userseq_query_seconds_bucket[10m]))) > 10
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The 95th percentile of query latency is above 10 s"}
      - alert: UserseqConsumerStalled
        expr: max by (dataset, topic) (userseq_consumer_lag_messages > 0 and changes(userseq_consumer_committed_offset[5m]) == 0)
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A partition of {{ $labels.topic }} has unread messages and does not advance"}
      - alert: UserseqConsumerDown
        expr: up{job="userseq-consumer"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The consumer {{ $labels.instance }} is down, or cannot reach Kafka or the cluster"}
