{{- /* Returns the daemon's settings for the values routing and installRoutes, as JSON. */ -}}
{{- define "ringlet.routingSettings" -}}
{{- $routing := .Values.routing | default dict }}
{{- $installed := dict }}
{{- range dig "spec" "template" "spec" "containers" list (lookup "apps/v1" "DaemonSet" .Release.Namespace "ringlet") }}
  {{- range .env }}{{ $_ := set $installed .name .value }}{{ end }}
{{- end }}
{{- $previous := $installed.RINGLET_INSTALL_ROUTES | default "" }}

{{- /* With --reuse-values, installRoutes is "all" on every release that predates routing.mode. */}}
{{- $override := get (.Values.settings | default dict) "install-routes" | default .Values.installRoutes }}
{{- $mode := get (dict "auto" "auto" "direct" "all" "vxlan" "vxlan" "bgp" "own") ($routing.mode | default "") }}
{{- if and $mode $override (ne $mode $override) (or (ne $override "all") (hasKey (.Values.settings | default dict) "install-routes")) }}
  {{- fail (printf "routing.mode is %s, but installRoutes or settings.install-routes is %s; remove one of them" $routing.mode $override) }}
{{- end }}
{{- $mode = coalesce $mode $override (ternary "all" "auto" (eq $previous "all")) }}
{{- if and (eq (toString $routing.mode) "bgp") (not ($routing.bgp).peers) }}
  {{- fail "routing.mode is bgp, but routing.bgp.peers lists no router; for your own routing daemon, set installRoutes=own instead" }}
{{- end }}
{{- if and (eq (toString $routing.mode) "bgp") (has $previous (list "auto" "vxlan" "all")) }}
  {{- $status := dig "status" dict (lookup "apps/v1" "DaemonSet" .Release.Namespace "ringlet-bgp") }}
  {{- if le (mul 2 (int $status.numberReady)) (int $status.desiredNumberScheduled) }}
    {{- fail "routing.mode is bgp, but most nodes have no BGP session yet; first upgrade with routing.bgp.peers and the current mode" }}
  {{- end }}
{{- end }}

{{- /* During the rollout, nodes of both modes must receive what the others send. Between auto and all, no working path changes. */}}
{{- $tunnelModes := list "auto" "vxlan" }}
{{- if and $previous (ne $previous "none") (ne $mode "none") (ne (list $previous $mode | sortAlpha | join " ") "all auto") }}
  {{- if and (has $mode $tunnelModes) (not (has $previous $tunnelModes)) (ne (toString $installed.RINGLET_ACCEPT_VXLAN) "true") }}
    {{- fail (printf "routing.mode %s would cut off the nodes that the rollout has yet to reach; first upgrade with the current mode and routing.acceptVXLAN=true" $mode) }}
  {{- else if and (has $previous $tunnelModes) (not (has $mode $tunnelModes)) (not $routing.acceptVXLAN) }}
    {{- fail (printf "leaving routing.mode %s would cut off the nodes that the rollout has reached; set routing.acceptVXLAN=true until it has finished" $previous) }}
  {{- end }}
{{- end }}
{{- if and (eq $previous "own") $installed.RINGLET_BGP_SOCKET (has $mode (list "auto" "vxlan" "all")) (not ($routing.bgp).peers) }}
  {{- fail "the nodes that the rollout has yet to reach need BGP; keep routing.bgp.peers until they have left routing.mode bgp" }}
{{- end }}
{{- $port := $routing.vxlanPort | default 6790 | int | toString }}
{{- if and (has $previous $tunnelModes) (has $mode $tunnelModes) (ne $port ($installed.RINGLET_VXLAN_PORT | default $port)) }}
  {{- fail (printf "routing.vxlanPort is %s, but the nodes send to port %s, and all need the same; it can change only in a mode without VXLAN" $port $installed.RINGLET_VXLAN_PORT) }}
{{- end }}

{{- $settings := dict "install-routes" $mode }}
{{- if or $routing.acceptVXLAN (has $mode $tunnelModes) }}{{ $_ := set $settings "vxlan-port" $port }}{{ end }}
{{- if and $routing.acceptVXLAN (has $mode (list "all" "own")) }}{{ $_ := set $settings "accept-vxlan" true }}{{ end }}
{{- if ($routing.bgp).peers }}{{ $_ := set $settings "bgp-socket" "/run/ringlet/bird.ctl" }}{{ end }}
{{- toJson $settings }}
{{- end }}
