# Run with `promtool test rules alerts.test.yml`. A series has a sample a minute.
# Each test names a time at which nothing fires, and a later one at which exactly the expected alerts do.
rule_files: [alerts.yml]
evaluation_interval: 10s

tests:
  - name: "one gateway that is cut off is a warning"
    interval: 1m
    input_series:
      - series: 'cutwater_cut_log_up{job="cutwater", instance="a"}'
        values: 1x9 0x30
      - series: 'cutwater_cut_log_up{job="cutwater", instance="b"}'
        values: 1x40
    promql_expr_test:
      - eval_time: 9m
        expr: &firing count by (alertname, instance, node, view, limit, source) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterGatewayCutOff", instance="a"}', value: 1 }

  - name: "when all are, no cut is taken"
    interval: 1m
    input_series:
      - series: 'cutwater_cut_log_up{job="cutwater", instance="a"}'
        values: 1x9 0x30
    promql_expr_test:
      - { eval_time: 9m, expr: *firing, exp_samples: [] }
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterGatewayCutOff", instance="a"}', value: 1 }
          - { labels: '{alertname="CutwaterNoCuts"}', value: 1 }

  - name: "a gateway that cannot be scraped"
    interval: 1m
    input_series:
      - series: 'up{job="cutwater", instance="a"}'
        values: 1x9 0x30
      - series: 'up{job="other"}'
        values: 0x40
    promql_expr_test:
      - { eval_time: 10m, expr: *firing, exp_samples: [] }
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterGatewayDown", instance="a"}', value: 1 }

  - name: "late diffs count once they are over a hundredth"
    interval: 1m
    input_series:
      - series: 'cutwater_diff_delay_seconds_count{job="cutwater", instance="a"}'
        values: 0+1000x30
      - series: 'cutwater_diff_delay_seconds_bucket{job="cutwater", instance="a", le="2"}'
        values: 0+995x9 9900+900x20
    promql_expr_test:
      - { eval_time: 9m, expr: *firing, exp_samples: [] }
      - eval_time: 15m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterDiffsLate"}', value: 1 }

  - name: "a view that is held back is one alert, however many gateways say so"
    interval: 1m
    input_series:
      - series: 'cutwater_view_lag_seconds{job="cutwater", instance="a", view="exposed"}'
        values: 0x9 3+60x30
      - series: 'cutwater_view_lag_seconds{job="cutwater", instance="b", view="exposed"}'
        values: 0x9 3+60x30
      - series: 'cutwater_view_lag_seconds{job="cutwater", instance="a", view="other"}'
        values: 1x40
    promql_expr_test:
      - { eval_time: 10m, expr: *firing, exp_samples: [] }
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterViewHeldBack", view="exposed"}', value: 1 }

  - name: "a stale source"
    interval: 1m
    input_series:
      - series: 'cutwater_source_stale{job="cutwater", instance="a", source="eu1"}'
        values: 0x9 1x30
    promql_expr_test:
      - { eval_time: 9m, expr: *firing, exp_samples: [] }
      - eval_time: 10m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterSourceStale", source="eu1"}', value: 1 }

  - name: "overload"
    interval: 1m
    input_series:
      - series: 'cutwater_overloaded{job="cutwater", instance="a"}'
        values: 0x9 1x30
    promql_expr_test:
      - { eval_time: 9m, expr: *firing, exp_samples: [] }
      - eval_time: 10m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterOverloaded"}', value: 1 }

  - name: "503s count, but not those of the readiness check"
    interval: 1m
    input_series:
      - series: 'cutwater_http_request_duration_seconds_count{job="cutwater", instance="a", code="503", route="/readyz"}'
        values: 0+5x40
      - series: 'cutwater_http_request_duration_seconds_count{job="cutwater", instance="a", code="503", route="/v1/acks"}'
        values: 0x9 5+5x30
    promql_expr_test:
      - { eval_time: 9m, expr: *firing, exp_samples: [] }
      - eval_time: 15m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterRequestsUnavailable"}', value: 1 }

  - name: "refusals at a limit that go on"
    interval: 1m
    input_series:
      - series: 'cutwater_limit_refusals_total{job="cutwater", instance="a", limit="streams"}'
        values: 0+5x40
      - series: 'cutwater_limit_refusals_total{job="cutwater", instance="a", limit="queries"}'
        values: 0 9x40
    promql_expr_test:
      - { eval_time: 9m, expr: *firing, exp_samples: [] }
      - eval_time: 12m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterLimitReached", limit="streams"}', value: 1 }

  - name: "a gateway that is over half full"
    interval: 1m
    input_series:
      - series: 'cutwater_open_connections{job="cutwater", instance="a"}'
        values: 500x9 501x30
      - series: 'cutwater_max_connections{job="cutwater", instance="a"}'
        values: 1000x40
    promql_expr_test:
      - { eval_time: 14m, expr: *firing, exp_samples: [] }
      - eval_time: 15m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterConnectionsHigh", instance="a"}', value: 1 }

  - name: "a log server that is down is more urgent than another node"
    interval: 1m
    input_series:
      - series: 'cutwater_node_up{job="cutwater", instance="a", node="log-0", role="log"}'
        values: 1x9 0x30
      - series: 'cutwater_node_up{job="cutwater", instance="a", node="reach-0", role="program"}'
        values: 1x9 0x30
    promql_expr_test:
      - { eval_time: 10m, expr: *firing, exp_samples: [] }
      - eval_time: 14m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterLogServerDown", node="log-0"}', value: 1 }

  - name: "another node that stays down"
    interval: 1m
    input_series:
      - series: 'cutwater_node_up{job="cutwater", instance="a", node="reach-0", role="program"}'
        values: 1x9 0x30
    promql_expr_test:
      - { eval_time: 14m, expr: *firing, exp_samples: [] }
      - eval_time: 15m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterNodeDown", node="reach-0"}', value: 1 }

  - name: "a replica that does not catch up"
    interval: 1m
    input_series:
      - series: 'cutwater_logs_catching_up{job="cutwater", instance="a", node="log-1"}'
        values: 1x3 0x5 1x30
    promql_expr_test:
      - { eval_time: 14m, expr: *firing, exp_samples: [] }
      - eval_time: 15m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterLogCatchingUp", node="log-1"}', value: 1 }

  - name: "the floor may stand still for the first retention, but not for two"
    interval: 1m
    input_series:
      - series: 'cutwater_floor_cut{job="cutwater", instance="a"}'
        values: 0x10 60+60x9 600x30
    promql_expr_test:
      - { eval_time: 35m, expr: *firing, exp_samples: [] }
      - eval_time: 41m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterFloorStuck"}', value: 1 }

  - name: "a log server's disk is filling"
    interval: 1m
    input_series:
      - series: 'cutwater_log_disk_available_bytes{job="cutwater", instance="a", node="log-2"}'
        values: 2000000000-100000000x19
    promql_expr_test:
      - { eval_time: 10m, expr: *firing, exp_samples: [] }
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterLogDiskLow", node="log-2"}', value: 1 }

  - name: "an evaluator's history is full"
    interval: 1m
    input_series:
      - series: 'cutwater_history_is_full{job="cutwater", instance="a", node="query-0"}'
        values: 0x9 1x30
    promql_expr_test:
      - { eval_time: 10m, expr: *firing, exp_samples: [] }
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterHistoryFull", node="query-0"}', value: 1 }

  - name: "a query fails; a restart, which resets the counter, is no failure"
    interval: 1m
    input_series:
      - series: 'cutwater_failed_queries_total{job="cutwater", instance="a", node="query-0"}'
        values: 3x4 0x4 1x30
    promql_expr_test:
      - { eval_time: 9m, expr: *firing, exp_samples: [] }
      - eval_time: 10m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterQueryFailed"}', value: 1 }

  - name: "the identity provider stays down"
    interval: 1m
    input_series:
      - series: 'cutwater_identity_provider_up{job="cutwater", instance="a"}'
        values: 1x9 0x30
    promql_expr_test:
      - { eval_time: 19m, expr: *firing, exp_samples: [] }
      - eval_time: 20m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterIdentityProviderDown"}', value: 1 }

  - name: "a new certificate cannot be loaded"
    interval: 1m
    input_series:
      - series: 'cutwater_tls_reload_successful{job="cutwater", instance="a"}'
        values: 1x9 0x30
    promql_expr_test:
      - { eval_time: 14m, expr: *firing, exp_samples: [] }
      - eval_time: 15m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterCertificateNotLoaded", instance="a"}', value: 1 }

  - name: "the operator's subscription holds a diff, and then lags"
    interval: 1m
    input_series:
      - series: 'cutwater_subscription_held{job="cutwater", instance="a", subscription="quarantine"}'
        values: 0x9 1x30
      - series: 'cutwater_subscription_lag_seconds{job="cutwater", instance="a", subscription="quarantine"}'
        values: 1x9 1+60x30
      - series: 'cutwater_subscription_lag_seconds{job="cutwater", instance="a", subscription="s", tenant="acme"}'
        values: 0+60x40
    promql_expr_test:
      - { eval_time: 9m, expr: *firing, exp_samples: [] }
      - eval_time: 13m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterSubscriptionHeld"}', value: 1 }
          - { labels: '{alertname="CutwaterSubscriptionLags"}', value: 1 }

  - name: "an archive lags, has a gap, or has what the cluster lacks"
    interval: 1m
    input_series:
      - series: 'cutwater_archive_lag_seconds{job="cutwater", instance="a", archive="s3://b"}'
        values: 2x9 60+60x30
      - series: 'cutwater_archive_gaps_total{job="cutwater", instance="a", archive="s3://b"}'
        values: 1x9 2x30
      - series: 'cutwater_archive_writes_lost{job="cutwater", instance="a", archive="s3://b"}'
        values: 0x9 1x30
    promql_expr_test:
      - { eval_time: 9m, expr: *firing, exp_samples: [] }
      - eval_time: 12m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterArchiveGap"}', value: 1 }
          - { labels: '{alertname="CutwaterArchiveLags"}', value: 1 }
          - { labels: '{alertname="CutwaterWritesLost"}', value: 1 }

  - name: "a tenant waits"
    interval: 1m
    input_series:
      - series: 'cutwater_waiting_tenants{job="cutwater", instance="a"}'
        values: 0x9 1x30
    promql_expr_test:
      - { eval_time: 10m, expr: *firing, exp_samples: [] }
      - eval_time: 12m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterTenantWaits"}', value: 1 }

  - name: "lines of the audit log are lost"
    interval: 1m
    input_series:
      - series: 'cutwater_audit_log_lost_lines_total{job="cutwater", instance="a"}'
        values: 0x9 7x30
    promql_expr_test:
      - { eval_time: 9m, expr: *firing, exp_samples: [] }
      - eval_time: 10m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterAuditLogFailing", instance="a"}', value: 1 }

  - name: "a program fails, and recovers"
    interval: 1m
    input_series:
      - series: 'cutwater_program_failure_cut{job="cutwater", instance="a", program="depth", relation="hops"}'
        values: _x10 1842x5 stale
    promql_expr_test:
      - { eval_time: 9m, expr: *firing, exp_samples: [] }
      - eval_time: 10m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterProgramFailed"}', value: 1 }
      - { eval_time: 17m, expr: *firing, exp_samples: [] }

  - name: "a cluster of several hosts should outlast any one"
    interval: 1m
    input_series:
      - series: 'cutwater_single_point_of_failure{job="cutwater", kind="host", name="a1"}'
        values: 5x40
      - series: 'cutwater_hosts{job="cutwater"}'
        values: 1x19 2x20
    promql_expr_test:
      - { eval_time: 29m, expr: *firing, exp_samples: [] }
      - eval_time: 31m
        expr: *firing
        exp_samples:
          - { labels: '{alertname="CutwaterSinglePointOfFailure"}', value: 1 }

  - name: "a program's malformed values are told of, even those of its first load, and a tenant's are not"
    interval: 1m
    input_series:
      - series: 'cutwater_undefined_expressions_total{job="cutwater", node="p-0", role="program"}'
        values: 3x29 4x30
      - series: 'cutwater_undefined_expressions_total{job="cutwater", node="q-0", role="query"}'
        values: 0+1x60
    promql_expr_test:
      - eval_time: 1m
        expr: *firing
        exp_samples: &malformed
          - { labels: '{alertname="CutwaterMalformedValues", node="p-0"}', value: 1 }
      - { eval_time: 20m, expr: *firing, exp_samples: [] }
      - { eval_time: 31m, expr: *firing, exp_samples: *malformed }
      - { eval_time: 50m, expr: *firing, exp_samples: [] }
