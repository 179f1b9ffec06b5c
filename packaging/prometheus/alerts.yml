# Alert rules for the daemons' --metrics-listen endpoints, scraped as the job "ringlet".
# Each runbook_url is a page of the installed manual. Replace its prefix if you serve the manual elsewhere.
groups:
  - name: ringlet
    rules:
      - alert: RingletConflict
        expr: ringlet_conflicts > 0
        labels: {severity: critical}
        annotations:
          summary: "An address may be in use twice. `ringlet status` on {{ $labels.instance }} names the containers."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#conflict-alarm
      - alert: RingletStorageFailed
        expr: ringlet_storage_failed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot save its state. Free space on its disk, or repair it."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#disks
      - alert: RingletOutOfSpace
        expr: increase(ringlet_allocation_failures_total{code="no_space"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses allocations, because no reachable host has free space."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#full-block
      - alert: RingletRoutesFailing
        expr: ringlet_routes_failed == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot install its routes, so containers may be unreachable. `ringlet status` says why."
          runbook_url: file:///usr/share/doc/ringlet/docs/routing.md#repairs-and-notices
      - alert: RingletFenceHookFailing
        expr: ringlet_fence_hook_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The fence hook of {{ $labels.instance }} fails or ignores active_hosts, so dead hosts' space may not return. `ringlet status` says why."
          runbook_url: file:///usr/share/doc/ringlet/docs/reference/configuration.md#fence-hook
      - alert: RingletFenceHookReportVoid
        expr: max(ringlet_fence_hook_void_members) > 0
        labels: {severity: warning}
        annotations:
          summary: "The fence hook has reported running hosts as destroyed. `ringlet status` names them."
          runbook_url: file:///usr/share/doc/ringlet/docs/reference/configuration.md#fence-hook
      - alert: RingletDown
        expr: up{job="ringlet"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The daemon at {{ $labels.instance }} does not answer."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#host-in-repair
      - alert: RingletNotServing
        expr: ringlet_serving == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not allocate. `ringlet status` says why."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#first-steps
      - alert: RingletIsolated
        expr: ringlet_neighbors == 0 and ringlet_members > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches no peer, and can allocate only from its own space."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#split
      - alert: RingletSiteUnreachable
        expr: max by (ringlet_site) (ringlet_site_unreachable_members / ringlet_site_members unless on (instance) ringlet_neighbors == 0) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Some hosts cannot reach most of site {{ $labels.ringlet_site }}. `ringlet check` names the hosts that do not answer."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#split
      - alert: RingletPeerRefused
        expr: ringlet_refused_peers > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} and a peer differ in key, cluster or block. `ringlet status` names the peer."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#first-steps
      - alert: RingletLateStarts
        expr: sum(rate(ringlet_allocations_late_total[5m])) / sum(rate(ringlet_allocation_duration_seconds_count[5m])) > 0.001
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of allocations fail or take more than 10 ms."
          runbook_url: file:///usr/share/doc/ringlet/docs/history.md#why-was-this-start-refused
      # Every host reports every site. The median ignores the view of a few isolated hosts.
      - alert: RingletSiteLowOnSpace
        expr: quantile by (ringlet_site) (0.5, ringlet_site_free_addresses / (ringlet_site_owned_addresses - ringlet_site_pooled_addresses or ringlet_site_owned_addresses)) < 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the space of site {{ $labels.ringlet_site }} is free."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#full-block
      - alert: RingletPoolLowOnSpace
        expr: max by (ringlet_pool) (ringlet_pool_reachable_free_addresses / ringlet_pool_addresses) < 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of pool {{ $labels.ringlet_pool }} is free."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#full-pool
      - alert: RingletPoolChangeUnfinished
        expr: quantile by (ringlet_pool) (0.5, ringlet_pool_changing) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A CIDR of pool {{ $labels.ringlet_pool }} is pending or draining, so no request gets its addresses."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#full-pool
      # 80% of a table of 32,768 routes. Adapt it to your smallest router.
      - alert: RingletManyRoutes
        expr: sum(ringlet_owned_cidrs) > 26000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The hosts' addresses need {{ $value }} routes. Check that the routers can hold more, and add a block if over half of the addresses are in use."
          runbook_url: file:///usr/share/doc/ringlet/docs/routing.md#how-many-routes
      - alert: RingletStrandedSpace
        expr: quantile by (ringlet_site) (0.5, ringlet_site_stranded_addresses / ringlet_site_owned_addresses) > 0.05
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Unreachable hosts own {{ $value | humanizePercentage }} of the space of site {{ $labels.ringlet_site }}. Reclaim those that are destroyed."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#host-in-repair
      - alert: RingletGarbageCollectionFailing
        expr: increase(ringlet_events_total{event="gc.failed"}[10m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot list its runtime's containers, so leaked addresses stay allocated."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#full-block
      - alert: RingletDuplicateAddress
        expr: ringlet_configured_duplicate_addresses > 0
        labels: {severity: critical}
        annotations:
          summary: "Two containers on {{ $labels.instance }} have one address. `ringlet status` there names them."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#conflict-alarm
      - alert: RingletUnallocatedAddress
        expr: ringlet_configured_unallocated_addresses > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A container on {{ $labels.instance }} has an address without an allocation. `ringlet status` there names it."
          runbook_url: file:///usr/share/doc/ringlet/docs/garbage-collection.md#the-gate
      - alert: RingletScanFailing
        expr: ringlet_scan_incomplete == 1 or ringlet_scan_restricted == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot inspect all of its network namespaces. `ringlet status` there says why."
          runbook_url: file:///usr/share/doc/ringlet/docs/garbage-collection.md#the-gate
      - alert: RingletSuspectedLeaks
        expr: ringlet_suspected_leaks > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps addresses whose containers seem to be gone."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#full-block
      - alert: RingletExportsPending
        expr: ringlet_pending_export_addresses > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Addresses that {{ $labels.instance }} gave to another site wait for its own site's voters."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#split
      - alert: RingletSiteWithoutQuorum
        expr: quantile by (ringlet_site) (0.5, ringlet_site_without_quorum) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.ringlet_site }} admits and reclaims no host, because too few of its voters answer."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#split
      - alert: RingletSlowDisk
        expr: rate(ringlet_requests_delayed_by_disk_total[5m]) > 0.01 * (rate(ringlet_allocation_duration_seconds_count[5m]) + rate(ringlet_releases_total[5m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} delays over 1% of requests by more than 10 ms."
          runbook_url: file:///usr/share/doc/ringlet/docs/runbook.md#disks
