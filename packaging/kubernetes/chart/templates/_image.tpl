{{- define "ringlet.image" -}}
{{ required "set image.repository" .Values.image.repository }}:{{ .Values.image.tag | default (replace "+" "_" .Chart.AppVersion) }}
{{- end }}

{{- define "ringlet.bgpImage" -}}
{{ ((.Values.routing).bgp).image | default (print (include "ringlet.image" .) "-bgp") }}
{{- end }}
