# Prometheus's alerting rules for Cutwater. docs/monitoring.md says how to install them, and alerts.test.yml tests them.
#
# Every gateway reports the metrics of the whole cluster, so those are aggregated over `instance`. One `job` is one cluster.
groups:
  - name: cutwater
    rules:
      - alert: CutwaterGatewayCutOff
        expr: cutwater_cut_log_up == 0
        for: 10s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach the cut log"
          description: "Its clients go to other gateways. Check its host's network."
          runbook: "docs/operations.md#when-a-host-is-down"

      - alert: CutwaterNoCuts
        expr: max by (job) (cutwater_cut_log_up) == 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "No gateway can reach the cut log, so tenants get no diffs"
          description: "Check the hosts of the log servers."
          runbook: "docs/operations.md#when-a-log-has-no-quorum"

      - alert: CutwaterGatewayDown
        expr: up{job=~"cutwater.*"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"
          description: "Either the gateway is down, or the monitor's token has expired."
          runbook: "docs/operations.md#when-a-host-is-down"

      - alert: CutwaterDiffsLate
        expr: |
          1 - sum by (job) (rate(cutwater_diff_delay_seconds_bucket{le=~"2|2.0"}[5m]))
            / sum by (job) (rate(cutwater_diff_delay_seconds_count[5m])) > 0.01
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Over 1% of diffs take more than 2 seconds"
          description: "Run `cutwater status`."
          runbook: "docs/operations.md#when-diffs-are-late"

      - alert: CutwaterViewHeldBack
        expr: max by (job, view) (cutwater_view_lag_seconds) > 2
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The view {{ $labels.view }} is late in all its copies"
          description: "`cutwater status` names the nodes that hold it back."
          runbook: "docs/operations.md#when-diffs-are-late"

      - alert: CutwaterProgramFailed
        expr: max by (job, program, relation) (cutwater_program_failure_cut)
        labels: { severity: critical }
        annotations:
          summary: "The program {{ $labels.program }} has failed, in the relation {{ $labels.relation }}"
          description: "What depends on it waits. Delete the rows that caused it, or apply a corrected rule or more `memory`."
          runbook: "docs/operations.md#when-a-program-fails"

      - alert: CutwaterSourceStale
        expr: max by (job, source) (cutwater_source_stale) == 1
        labels: { severity: critical }
        annotations:
          summary: "The source {{ $labels.source }} has been silent for longer than expected"
          description: "Answers that depend on it are out of date. Look at its feed or producer, and at whether it is held."
          runbook: "docs/operations.md#when-a-source-is-stale"

      - alert: CutwaterTenantWaits
        expr: max by (job) (cutwater_waiting_tenants) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} tenants get no diffs, as a program cannot evaluate their rows"
          description: "The other tenants go on. `cutwater status` names the tenants, the programs and the reasons."
          runbook: "docs/operations.md#when-one-tenant-waits"

      - alert: CutwaterOverloaded
        expr: max by (job) (cutwater_overloaded) == 1
        labels: { severity: critical }
        annotations:
          summary: "Writes are throttled, as a program cannot keep up"
          description: "Add cores or hosts."
          runbook: "docs/operations.md#when-diffs-are-late"

      - alert: CutwaterRequestsUnavailable
        expr: sum by (job) (rate(cutwater_http_request_duration_seconds_count{code="503", route!="/readyz"}[2m])) > 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "Requests are answered with 503"
          description: "The `limit` and `detail` of a response say why."
          runbook: "docs/operations.md#when-a-limit-is-reached"

      - alert: CutwaterLimitReached
        expr: sum by (job, limit) (rate(cutwater_limit_refusals_total[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Requests are refused at the limit {{ $labels.limit }}"
          description: "Raise the quota, add capacity, or stop a flood at the proxy."
          runbook: "docs/operations.md#when-a-limit-is-reached"

      - alert: CutwaterConnectionsHigh
        expr: cutwater_open_connections > cutwater_max_connections / 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no room for another gateway's clients"
          description: "Add gateways, or allow them more open files."
          runbook: "docs/operations.md#when-a-limit-is-reached"

      - alert: CutwaterLogServerDown
        expr: max by (job, node) (cutwater_node_up{role="log"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} is down, so its logs are one fault from stopping"
          description: "Restart or replace its host now."
          runbook: "docs/operations.md#when-a-host-is-down"

      - alert: CutwaterSinglePointOfFailure
        expr: max by (job, kind, name) (cutwater_single_point_of_failure) and on (job) max by (job) (cutwater_hosts) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The cluster would not outlast the loss of the {{ $labels.kind }} {{ $labels.name }}"
          description: "`cutwater status` says what would stop. Have hosts join, until there are three, in three zones."
          runbook: "docs/hosts.md#grow-from-one-host"

      - alert: CutwaterNodeDown
        expr: max by (job, node) (cutwater_node_up{role!="log"}) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is down"
          description: "Restart or replace its host."
          runbook: "docs/operations.md#when-a-host-is-down"

      - alert: CutwaterLogCatchingUp
        expr: max by (job, node) (cutwater_logs_catching_up) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A replica on {{ $labels.node }} cannot hear both others"
          description: "Find the log server that is missing."
          runbook: "docs/operations.md#when-a-host-is-down"

      # 20 minutes in all: twice the default --retention. Raise `for` if yours is longer.
      - alert: CutwaterFloorStuck
        expr: max by (job) (delta(cutwater_floor_cut[5m])) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The floor does not rise, so disks are filling"
          description: "`cutwater status` names who holds it back."
          runbook: "docs/operations.md#when-the-floor-does-not-rise"

      - alert: CutwaterLogDiskLow
        expr: min by (job, node) (cutwater_log_disk_available_bytes) < 2^30
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} has less than 1 GiB of disk left"
          description: "Writes are refused at 256 MiB. Add room, or shorten --retention."
          runbook: "docs/operations.md#when-a-disk-is-full"

      - alert: CutwaterHistoryFull
        expr: max by (job, node) (cutwater_history_is_full) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has no room for more diffs, and lags"
          description: "Add room, lower the quota `history`, or shorten --retention."
          runbook: "docs/operations.md#when-a-disk-is-full"

      # A copy meets the values of its first load before it is first scraped, so a new series counts too.
      - alert: CutwaterMalformedValues
        expr: >
          max by (job, node) (
            increase(cutwater_undefined_expressions_total{role="program"}[15m]) > 0
            or (cutwater_undefined_expressions_total{role="program"} > 0
                unless cutwater_undefined_expressions_total offset 15m))
        labels: { severity: warning }
        annotations:
          summary: "A rule on {{ $labels.node }} has met a malformed value, and derived nothing for it"
          description: "`cutwater profile PROGRAM` names the rule."
          runbook: "docs/values.md#malformed-values"

      - alert: CutwaterQueryFailed
        expr: max by (job) (increase(cutwater_failed_queries_total[5m])) > 0
        labels: { severity: info }
        annotations:
          summary: "A query exceeded a quota, and was stopped"
          description: "Its tenant has been told which quota."
          runbook: "docs/operations.md#when-a-limit-is-reached"

      # The operator's subscriptions. A tenant's consumer is that tenant's to watch.
      - alert: CutwaterSubscriptionLags
        expr: max by (job, subscription) (cutwater_subscription_lag_seconds{tenant=""}) > 30
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The reader of the subscription {{ $labels.subscription }} has died, or lags"
          description: "Look at its log, and at `cutwater subscription show`."
          runbook: "docs/operations.md#when-a-subscription-lags"

      - alert: CutwaterSubscriptionHeld
        expr: max by (job, subscription) (cutwater_subscription_held{tenant=""}) == 1
        labels: { severity: critical }
        annotations:
          summary: "The subscription {{ $labels.subscription }} holds a large diff back"
          description: "Nothing is acted on until it is released."
          runbook: "docs/operations.md#when-a-subscription-lags"

      - alert: CutwaterArchiveLags
        expr: max by (job, archive) (cutwater_archive_lag_seconds) > 30
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The archive {{ $labels.archive }} is {{ $value | humanizeDuration }} behind"
          description: "The loss of all hosts would lose that much. Look at the archiver's log."
          runbook: "docs/archive.md#when-the-archive-lags"

      - alert: CutwaterArchiveGap
        expr: max by (job, archive) (increase(cutwater_archive_gaps_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "The archive {{ $labels.archive }} has a new gap"
          description: "No time within it can be restored or asked about."
          runbook: "docs/archive.md#when-the-archive-lags"

      - alert: CutwaterWritesLost
        expr: max by (job, archive) (cutwater_archive_writes_lost) == 1
        labels: { severity: critical }
        annotations:
          summary: "Writes were lost: the archive {{ $labels.archive }} has cuts that the cluster lacks"
          description: "To get them back, run `cutwater restore --archive {{ $labels.archive }}` into empty folders."
          runbook: "docs/archive.md#when-the-cluster-lacks-what-the-archive-has"

      - alert: CutwaterIdentityProviderDown
        expr: max by (job) (cutwater_identity_provider_up) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The identity provider's keys cannot be fetched"
          description: "Known keys still work, and new ones do not. The gateways' log says why."
          runbook: "docs/authentication.md#use-an-identity-provider"

      - alert: CutwaterCertificateNotLoaded
        expr: cutwater_tls_reload_successful == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot load its new certificate"
          description: "It still serves the previous one. Its log says why."
          runbook: "docs/authentication.md#serve-https-and-renew-the-certificate"

      - alert: CutwaterAuditLogFailing
        expr: increase(cutwater_audit_log_lost_lines_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log"
          description: "Check the file's disk and permissions."
          runbook: "docs/authentication.md#the-audit-log"
