{{- /* This file renders nothing. It has the checks that the schema cannot express, or cannot explain. */ -}}
{{- $block := include "ringlet.parseRange" (list "cidr" .Values.cidr) | fromJson }}
{{- if not (regexMatch "/([89]|[12][0-9]|30)$" .Values.cidr) }}
  {{- fail (printf "cidr is %s, but needs a prefix length from 8 to 30" .Values.cidr) }}
{{- end }}
{{- with .Values.gateway }}
  {{- $gateway := include "ringlet.parseIPv4" . | float64 }}
  {{- if or (le $gateway $block.first) (ge (addf $gateway 1) $block.end) }}
    {{- fail (printf "gateway is %q, but must be a host address of cidr %s" . $.Values.cidr) }}
  {{- end }}
{{- end }}
{{- range $index, $text := .Values.exclude }}
  {{- $name := printf "exclude[%d]" $index }}
  {{- $range := include "ringlet.parseRange" (list $name $text) | fromJson }}
  {{- if or (lt $range.first $block.first) (gt $range.end $block.end) }}
    {{- fail (printf "%s is %s, which is not inside cidr %s" $name $text $.Values.cidr) }}
  {{- end }}
{{- end }}

{{- range $namespace, $entries := .Values.staticAddresses }}
  {{- if regexMatch "[A-Z_. ]" $namespace }}
    {{- fail (printf "staticAddresses.%s names no namespace, which has only lower-case letters, digits and hyphens" $namespace) }}
  {{- end }}
  {{- range $index, $entry := $entries }}
    {{- $name := printf "staticAddresses.%s[%d]" $namespace $index }}
    {{- $text := trim $entry }}
    {{- if not (contains ":" $text) }}
      {{- $_ := include "ringlet.parseRange" (list $name $text) }}
    {{- else if not (include "ringlet.isIPv6" (regexReplaceAll "/(12[0-8]|1[01][0-9]|[1-9]?[0-9])$" $text "")) }}
      {{- fail (printf "%s is %q, which is no IPv6 address or CIDR" $name $text) }}
    {{- end }}
  {{- end }}
{{- end }}

{{- /* The daemon ignores an unknown variable. A test compares files/settings.txt with its flags. */ -}}
{{- $settingNames := regexFindAll "[a-z-]+" (.Files.Get "files/settings.txt") -1 }}
{{- range $name, $_ := .Values.settings }}
  {{- if not (has ($name | replace "_" "-" | lower) $settingNames) }}
    {{- fail (printf "settings.%s is no flag of `ringlet daemon`, which has: %s" $name (join ", " $settingNames)) }}
  {{- end }}
{{- end }}

{{- $blocks := list $block }}
{{- range $index, $text := .Values.addedCIDRs }}
  {{- $blocks = append $blocks (include "ringlet.parseRange" (list (printf "addedCIDRs[%d]" $index) $text) | fromJson) }}
{{- end }}
{{- $poolNames := list }}
{{- $poolRanges := list }}
{{- range $poolIndex, $pool := .Values.pools }}
  {{- if eq $pool.name "default" }}
    {{- fail (printf "pools[%d].name is \"default\", which stands for the addresses outside all pools; choose another name" $poolIndex) }}
  {{- else if has $pool.name $poolNames }}
    {{- fail (printf "pools[%d].name repeats %q; list all cidrs and namespaces of a pool in one entry" $poolIndex $pool.name) }}
  {{- end }}
  {{- $poolNames = append $poolNames $pool.name }}
  {{- range $index, $text := $pool.cidrs }}
    {{- $name := printf "pools[%d].cidrs[%d]" $poolIndex $index }}
    {{- $range := include "ringlet.parseRange" (list $name $text) | fromJson }}
    {{- $isInBlock := false }}
    {{- range $blocks }}{{ $isInBlock = or $isInBlock (and (ge $range.first .first) (le $range.end .end)) }}{{ end }}
    {{- if not $isInBlock }}
      {{- fail (printf "%s is %s, which is not inside cidr %s; if `ringlet block add` has added its block, list that in addedCIDRs" $name $text $.Values.cidr) }}
    {{- end }}
    {{- range $other := $poolRanges }}
      {{- if and (lt $range.first $other.end) (lt $other.first $range.end) }}
        {{- fail (printf "%s is %s, which overlaps %s of the pool %q" $name $text $other.text $other.pool) }}
      {{- end }}
    {{- end }}
    {{- $poolRanges = append $poolRanges (merge $range (dict "text" $text "pool" $pool.name)) }}
  {{- end }}
{{- end }}

{{- with (.Values.cni).mtu }}
  {{- if or (lt (int .) 576) (gt (int .) 65535) }}
    {{- fail (printf "cni.mtu is %d, but must be from 576 to 65535, or 0 for the uplink's" (int .)) }}
  {{- end }}
{{- end }}
{{- if not (regexMatch "^([1-9][0-9]*|([1-9][0-9]?|100)%)$" (toString .Values.maxSurge)) }}
  {{- fail (printf "maxSurge is %v, but must be a positive number of nodes, or from 1%% to 100%%" .Values.maxSurge) }}
{{- end }}
{{- if eq (int .Values.peerPort) (int .Values.metricsPort) }}
  {{- fail (printf "peerPort and metricsPort are both %d, but must differ" (int .Values.peerPort)) }}
{{- end }}
{{- with (.Values.monitoring).manualURL }}
  {{- if not (regexMatch `^(https?://[^/\s"'#?\\]+|file://)(/[^\s"'#?\\]*)?$` .) }}
    {{- fail (printf "monitoring.manualURL is %q, but must be the http, https or file URL of a directory, without a query or a fragment" .) }}
  {{- end }}
{{- end }}
