{{- /* The metadata of an object that pods still need after an upgrade, a rollback or an uninstallation has omitted it. */ -}}
{{- define "ringlet.retainedMetadata" -}}
labels: {ringlet/retained-by: {{ quote . }}}
annotations: {helm.sh/resource-policy: keep, argocd.argoproj.io/sync-options: "Prune=false,Delete=false", argocd.argoproj.io/compare-options: IgnoreExtraneous}
{{- end }}

{{- /* A role .name of kind .kind with the one rule .rule, and its binding to the ServiceAccount .account in .namespace. */ -}}
{{- define "ringlet.retainedRole" -}}
{{- range $kind := list .kind (print .kind "Binding") }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}
metadata:
  name: {{ $.name }}
  {{- if eq $.kind "Role" }}
  namespace: {{ $.namespace }}
  {{- end }}
  {{- include "ringlet.retainedMetadata" $.namespace | nindent 2 }}
{{- if eq $kind $.kind }}
rules:
  - {{ $.rule }}
{{- else }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ $.kind }}, name: {{ $.name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $.account }}, namespace: {{ $.namespace }}}
{{- end }}
{{- end }}
{{- end }}

{{- /* The ServiceAccount of the DaemonSet .name. It outlasts that, so that a stopping pod can confirm the deletion. */ -}}
{{- define "ringlet.retainedAccount" -}}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .name }}
  namespace: {{ .namespace }}
  {{- include "ringlet.retainedMetadata" .namespace | nindent 2 }}
{{- $rule := printf "{apiGroups: [apps], resources: [daemonsets], resourceNames: [%s], verbs: [get]}" .name }}
{{- include "ringlet.retainedRole" (dict "kind" "Role" "name" (print .name "-removal") "rule" $rule "account" .name "namespace" .namespace) }}
{{- end }}
