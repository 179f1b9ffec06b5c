{{- if .Capabilities.APIVersions.Has "monitoring.coreos.com/v1" }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata: {name: ringlet, namespace: {{ .Release.Namespace }}, labels: {{ toJson .Values.monitoring.labels }}}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: ringlet}
  podMetricsEndpoints:
    # The pod declares no port.
    - relabelings:
        - {sourceLabels: [__meta_kubernetes_pod_ip], regex: "([^:]+)", targetLabel: __address__, replacement: "${1}:{{ .Values.metricsPort }}"}
        - {sourceLabels: [__meta_kubernetes_pod_ip], regex: "(.*:.*)", targetLabel: __address__, replacement: "[${1}]:{{ .Values.metricsPort }}"}
        - {sourceLabels: [__meta_kubernetes_pod_node_name], targetLabel: instance}
        - {targetLabel: job, replacement: ringlet}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata: {name: ringlet, namespace: {{ .Release.Namespace }}, labels: {{ toJson .Values.monitoring.labels }}}
spec:
  {{- .Files.Get "files/alerts.yml" | replace "file:///usr/share/doc/ringlet/docs" (trimSuffix "/" (.Values.monitoring.manualURL | default "file:///usr/share/doc/ringlet/docs")) | nindent 2 }}
{{- end }}
{{- with .Values.monitoring.dashboardLabels }}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: ringlet-dashboard, namespace: {{ $.Release.Namespace }}, labels: {{ toJson . }}}
data:
  ringlet.json: {{ $.Files.Get "files/dashboard.json" | quote }}
{{- end }}
