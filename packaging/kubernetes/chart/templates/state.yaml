{{- /*
The nodes' state outlives the release, so these objects do too. They are rendered without
data, so that Helm never sees the key, and no upgrade, rollback or sync changes what was written to them.
*/ -}}
{{- range list "ringlet-cluster" "ringlet-terminated" }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ . }}
  namespace: {{ $.Release.Namespace }}
  annotations: {helm.sh/resource-policy: keep}
{{- end }}
{{- if and .Values.keySecret.create .Release.IsInstall (not (lookup "v1" "Secret" .Release.Namespace .Values.keySecret.name)) }}
{{- if or .Values.clusterID .Values.extraSeeds }}
{{- fail (printf "the Secret %s must hold the key of the cluster to join; create it first, and set keySecret.create=false" .Values.keySecret.name) }}
{{- end }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ quote .Values.keySecret.name }}
  namespace: {{ .Release.Namespace }}
  {{- if lookup "v1" "Service" "default" "kubernetes" }}
  # Helm never updates or deletes what this hook has created.
  annotations: {helm.sh/hook: pre-install, helm.sh/hook-delete-policy: hook-failed}
  {{- else }}
  # Rendered without access to the cluster, as by Argo CD, which would run a hook at every sync.
  annotations: {helm.sh/resource-policy: keep, argocd.argoproj.io/sync-options: "Prune=false,Delete=false"}
  {{- end }}
{{- end }}
