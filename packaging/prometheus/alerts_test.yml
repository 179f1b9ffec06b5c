# Run with `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - name: a healthy host raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="ringlet"}', values: '1+0x70'}
      - {series: 'ringlet_conflicts', values: '0+0x70'}
      - {series: 'ringlet_storage_failed', values: '0+0x70'}
      - {series: 'ringlet_routes_failed', values: '0+0x70'}
      - {series: 'ringlet_allocation_failures_total{code="no_space"}', values: '3+0x70'}
      - {series: 'ringlet_serving', values: '1+0x70'}
      - {series: 'ringlet_neighbors', values: '0+0x70'}
      - {series: 'ringlet_members', values: '1+0x70'}
      - {series: 'ringlet_refused_peers', values: '0+0x70'}
      - {series: 'ringlet_allocations_late_total', values: '0+1x70'}
      - {series: 'ringlet_allocation_duration_seconds_count', values: '0+10000x70'}
      - {series: 'ringlet_site_owned_addresses{site="b",ringlet_site="a"}', values: '1000+0x70'}
      - {series: 'ringlet_site_free_addresses{site="b",ringlet_site="a"}', values: '110+0x70'}
      - {series: 'ringlet_site_stranded_addresses{site="b",ringlet_site="a"}', values: '40+0x70'}
      - {series: 'ringlet_site_members{site="b",ringlet_site="a",instance="b-1"}', values: '9+0x70'}
      - {series: 'ringlet_site_unreachable_members{site="b",ringlet_site="a",instance="b-1"}', values: '4+0x70'}
      - {series: 'ringlet_events_total{event="gc.failed"}', values: '1+0x70'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples: []
  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="ringlet"}', values: '0+0x70'}
      - {series: 'ringlet_conflicts', values: '1+0x70'}
      - {series: 'ringlet_storage_failed', values: '1+0x70'}
      - {series: 'ringlet_routes_failed', values: '1+0x70'}
      - {series: 'ringlet_allocation_failures_total{code="no_space"}', values: '0+1x70'}
      - {series: 'ringlet_serving', values: '0+0x70'}
      - {series: 'ringlet_neighbors', values: '0+0x70'}
      - {series: 'ringlet_members', values: '9+0x70'}
      - {series: 'ringlet_refused_peers', values: '1+0x70'}
      - {series: 'ringlet_allocations_late_total', values: '0+20x70'}
      - {series: 'ringlet_allocation_duration_seconds_count', values: '0+10000x70'}
      - {series: 'ringlet_site_owned_addresses{site="b",ringlet_site="a"}', values: '1000+0x70'}
      - {series: 'ringlet_site_free_addresses{site="b",ringlet_site="a"}', values: '90+0x70'}
      - {series: 'ringlet_site_stranded_addresses{site="b",ringlet_site="a"}', values: '60+0x70'}
      - {series: 'ringlet_site_members{site="b",ringlet_site="a",instance="b-1"}', values: '9+0x70'}
      - {series: 'ringlet_site_unreachable_members{site="b",ringlet_site="a",instance="b-1"}', values: '5+0x70'}
      - {series: 'ringlet_events_total{event="gc.failed"}', values: '0+1x70'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="RingletConflict"}', value: 1}
          - {labels: '{alertname="RingletStorageFailed"}', value: 1}
          - {labels: '{alertname="RingletOutOfSpace"}', value: 1}
          - {labels: '{alertname="RingletRoutesFailing"}', value: 1}
          - {labels: '{alertname="RingletDown"}', value: 1}
          - {labels: '{alertname="RingletNotServing"}', value: 1}
          - {labels: '{alertname="RingletIsolated"}', value: 1}
          - {labels: '{alertname="RingletPeerRefused"}', value: 1}
          - {labels: '{alertname="RingletLateStarts"}', value: 1}
          - {labels: '{alertname="RingletSiteLowOnSpace"}', value: 1}
          - {labels: '{alertname="RingletStrandedSpace"}', value: 1}
          - {labels: '{alertname="RingletGarbageCollectionFailing"}', value: 1}
          - {labels: '{alertname="RingletSiteUnreachable"}', value: 1}
  - name: a target label "site" does not redirect or silence the alerts about a site
    interval: 1m
    input_series:
      - {series: 'ringlet_site_members{site="b",ringlet_site="a",instance="b-1"}', values: '9+0x70'}
      - {series: 'ringlet_site_unreachable_members{site="b",ringlet_site="a",instance="b-1"}', values: '9+0x70'}
      - {series: 'ringlet_site_owned_addresses{site="b",ringlet_site="a"}', values: '1000+0x70'}
      - {series: 'ringlet_site_owned_addresses{site="b",ringlet_site="b"}', values: '1000+0x70'}
      - {series: 'ringlet_site_free_addresses{site="b",ringlet_site="a"}', values: '10+0x70'}
      - {series: 'ringlet_site_free_addresses{site="b",ringlet_site="b"}', values: '900+0x70'}
    promql_expr_test:
      - expr: count by (alertname, ringlet_site) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="RingletSiteUnreachable",ringlet_site="a"}', value: 1}
          - {labels: '{alertname="RingletSiteLowOnSpace",ringlet_site="a"}', value: 1}
