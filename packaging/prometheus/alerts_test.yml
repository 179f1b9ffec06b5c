# Run with `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - name: a healthy host raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="ringlet"}', values: '1+0x130'}
      - {series: 'ringlet_owned_cidrs', values: '14000+0x130'}
      - {series: 'ringlet_conflicts', values: '0+0x130'}
      - {series: 'ringlet_storage_failed', values: '0+0x130'}
      - {series: 'ringlet_routes_failed', values: '0+0x130'}
      - {series: 'ringlet_fence_hook_failed', values: '0+0x130'}
      - {series: 'ringlet_fence_hook_void_members', values: '0+0x130'}
      - {series: 'ringlet_configured_duplicate_addresses', values: '0+0x130'}
      - {series: 'ringlet_configured_unallocated_addresses', values: '0+0x130'}
      - {series: 'ringlet_scan_incomplete', values: '0+0x130'}
      - {series: 'ringlet_suspected_leaks', values: '0+0x130'}
      - {series: 'ringlet_pending_export_addresses', values: '0+0x130'}
      - {series: 'ringlet_site_without_quorum{ringlet_site="a"}', values: '0+0x130'}
      - {series: 'ringlet_releases_total', values: '0+10000x130'}
      - {series: 'ringlet_requests_delayed_by_disk_total', values: '0+1x130'}
      - {series: 'ringlet_allocation_failures_total{code="no_space"}', values: '3+0x130'}
      - {series: 'ringlet_serving', values: '1+0x130'}
      - {series: 'ringlet_neighbors', values: '0+0x130'}
      - {series: 'ringlet_members', values: '1+0x130'}
      - {series: 'ringlet_refused_peers', values: '0+0x130'}
      - {series: 'ringlet_allocations_late_total', values: '0+1x130'}
      - {series: 'ringlet_allocation_duration_seconds_count', values: '0+10000x130'}
      - {series: 'ringlet_site_owned_addresses{site="b",ringlet_site="a"}', values: '1000+0x130'}
      - {series: 'ringlet_site_free_addresses{site="b",ringlet_site="a"}', values: '110+0x130'}
      - {series: 'ringlet_site_stranded_addresses{site="b",ringlet_site="a"}', values: '40+0x130'}
      - {series: 'ringlet_site_members{site="b",ringlet_site="a",instance="b-1"}', values: '9+0x130'}
      - {series: 'ringlet_site_unreachable_members{site="b",ringlet_site="a",instance="b-1"}', values: '4+0x130'}
      - {series: 'ringlet_events_total{event="gc.failed"}', values: '1+0x130'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 125m
        exp_samples: []
  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="ringlet"}', values: '0+0x130'}
      - {series: 'ringlet_owned_cidrs{instance="a-1"}', values: '14000+0x130'}
      - {series: 'ringlet_owned_cidrs{instance="b-1"}', values: '14000+0x130'}
      - {series: 'ringlet_conflicts', values: '1+0x130'}
      - {series: 'ringlet_storage_failed', values: '1+0x130'}
      - {series: 'ringlet_routes_failed', values: '1+0x130'}
      - {series: 'ringlet_fence_hook_failed', values: '1+0x130'}
      - {series: 'ringlet_fence_hook_void_members', values: '1+0x130'}
      - {series: 'ringlet_configured_duplicate_addresses', values: '1+0x130'}
      - {series: 'ringlet_configured_unallocated_addresses', values: '1+0x130'}
      - {series: 'ringlet_scan_incomplete', values: '1+0x130'}
      - {series: 'ringlet_suspected_leaks', values: '1+0x130'}
      - {series: 'ringlet_pending_export_addresses', values: '1+0x130'}
      - {series: 'ringlet_site_without_quorum{ringlet_site="a"}', values: '1+0x130'}
      - {series: 'ringlet_releases_total', values: '0+10000x130'}
      - {series: 'ringlet_requests_delayed_by_disk_total', values: '0+500x130'}
      - {series: 'ringlet_allocation_failures_total{code="no_space"}', values: '0+1x130'}
      - {series: 'ringlet_serving', values: '0+0x130'}
      - {series: 'ringlet_neighbors', values: '0+0x130'}
      - {series: 'ringlet_members', values: '9+0x130'}
      - {series: 'ringlet_refused_peers', values: '1+0x130'}
      - {series: 'ringlet_allocations_late_total', values: '0+20x130'}
      - {series: 'ringlet_allocation_duration_seconds_count', values: '0+10000x130'}
      - {series: 'ringlet_site_owned_addresses{site="b",ringlet_site="a"}', values: '1000+0x130'}
      - {series: 'ringlet_site_free_addresses{site="b",ringlet_site="a"}', values: '90+0x130'}
      - {series: 'ringlet_site_stranded_addresses{site="b",ringlet_site="a"}', values: '60+0x130'}
      - {series: 'ringlet_site_members{site="b",ringlet_site="a",instance="b-1"}', values: '9+0x130'}
      - {series: 'ringlet_site_unreachable_members{site="b",ringlet_site="a",instance="b-1"}', values: '5+0x130'}
      - {series: 'ringlet_events_total{event="gc.failed"}', values: '0+1x130'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 125m
        exp_samples:
          - {labels: '{alertname="RingletConflict"}', value: 1}
          - {labels: '{alertname="RingletStorageFailed"}', value: 1}
          - {labels: '{alertname="RingletOutOfSpace"}', value: 1}
          - {labels: '{alertname="RingletRoutesFailing"}', value: 1}
          - {labels: '{alertname="RingletFenceHookFailing"}', value: 1}
          - {labels: '{alertname="RingletFenceHookReportVoid"}', value: 1}
          - {labels: '{alertname="RingletDown"}', value: 1}
          - {labels: '{alertname="RingletDuplicateAddress"}', value: 1}
          - {labels: '{alertname="RingletUnallocatedAddress"}', value: 1}
          - {labels: '{alertname="RingletScanFailing"}', value: 1}
          - {labels: '{alertname="RingletSuspectedLeaks"}', value: 1}
          - {labels: '{alertname="RingletExportsPending"}', value: 1}
          - {labels: '{alertname="RingletSiteWithoutQuorum"}', value: 1}
          - {labels: '{alertname="RingletSlowDisk"}', value: 1}
          - {labels: '{alertname="RingletNotServing"}', value: 1}
          - {labels: '{alertname="RingletIsolated"}', value: 1}
          - {labels: '{alertname="RingletPeerRefused"}', value: 1}
          - {labels: '{alertname="RingletLateStarts"}', value: 1}
          - {labels: '{alertname="RingletSiteLowOnSpace"}', value: 1}
          - {labels: '{alertname="RingletManyRoutes"}', value: 1}
          - {labels: '{alertname="RingletStrandedSpace"}', value: 1}
          - {labels: '{alertname="RingletGarbageCollectionFailing"}', value: 1}
          - {labels: '{alertname="RingletSiteUnreachable"}', value: 1}
  - name: a target label "site" does not redirect or silence the alerts about a site
    interval: 1m
    input_series:
      - {series: 'ringlet_site_members{site="b",ringlet_site="a",instance="b-1"}', values: '9+0x130'}
      - {series: 'ringlet_site_unreachable_members{site="b",ringlet_site="a",instance="b-1"}', values: '9+0x130'}
      - {series: 'ringlet_site_owned_addresses{site="b",ringlet_site="a"}', values: '1000+0x130'}
      - {series: 'ringlet_site_owned_addresses{site="b",ringlet_site="b"}', values: '1000+0x130'}
      - {series: 'ringlet_site_free_addresses{site="b",ringlet_site="a"}', values: '10+0x130'}
      - {series: 'ringlet_site_free_addresses{site="b",ringlet_site="b"}', values: '900+0x130'}
    promql_expr_test:
      - expr: count by (alertname, ringlet_site) (ALERTS{alertstate="firing"})
        eval_time: 125m
        exp_samples:
          - {labels: '{alertname="RingletSiteUnreachable",ringlet_site="a"}', value: 1}
          - {labels: '{alertname="RingletSiteLowOnSpace",ringlet_site="a"}', value: 1}
  - name: only the pools that need the operator raise alerts
    interval: 1m
    input_series:
      - {series: 'ringlet_pool_addresses{ringlet_pool="full",instance="a-1"}', values: '256+0x130'}
      - {series: 'ringlet_pool_reachable_free_addresses{ringlet_pool="full",instance="a-1"}', values: '20+0x130'}
      - {series: 'ringlet_pool_addresses{ringlet_pool="split",instance="a-1"}', values: '256+0x130'}
      - {series: 'ringlet_pool_addresses{ringlet_pool="split",instance="b-1"}', values: '256+0x130'}
      - {series: 'ringlet_pool_reachable_free_addresses{ringlet_pool="split",instance="a-1"}', values: '100+0x130'}
      - {series: 'ringlet_pool_reachable_free_addresses{ringlet_pool="split",instance="b-1"}', values: '2+0x130'}
      - {series: 'ringlet_site_owned_addresses{ringlet_site="a"}', values: '1000+0x130'}
      - {series: 'ringlet_site_pooled_addresses{ringlet_site="a"}', values: '900+0x130'}
      - {series: 'ringlet_site_free_addresses{ringlet_site="a"}', values: '50+0x130'}
      - {series: 'ringlet_pool_changing{ringlet_pool="pending",instance="a-1"}', values: '1+0x130'}
    promql_expr_test:
      - expr: count by (alertname, ringlet_pool) (ALERTS{alertstate="firing"})
        eval_time: 125m
        exp_samples:
          - {labels: '{alertname="RingletPoolLowOnSpace",ringlet_pool="full"}', value: 1}
          - {labels: '{alertname="RingletPoolChangeUnfinished",ringlet_pool="pending"}', value: 1}
