# Describing metrics

`promtool check metrics` found 55 problems: no metric had a HELP or a TYPE line. The library in use, VictoriaMetrics/metrics, can write TYPE lines but has no help texts.

| Option | Resident memory of an idle daemon after five scrapes, three alternating runs | Executable |
|---|---|---|
| Before | 15.0, 14.5, 14.3 MB | 18.6 MB |
| prometheus/client_golang (commit d439fdf) | 18.7, 18.2, 18.7 MB | 21.4 MB |

I expected the standard client to cost 1.5 MB. It cost 4 MB of a 30 MB target that large rings already reach, so commit 8142480 removed it. The daemon keeps the small library for its counters and histograms, and writes the two comment lines itself. A metric cannot be declared without its help text. The library's `process_*` metrics have no descriptions either, so four standard ones replace them.

## The label `site`

Operators label each target with its site. Prometheus then renames the metric's own `site` to `exported_site`, so the alert for an unreachable site named the observer's site, and the median of free space mixed all sites. `honor_labels` would fix that only where each user remembers it. The label is now `ringlet_site`.
