{{- /*
The nodes' state outlives the release, so these objects do too. The ConfigMaps are
rendered without data, so that no upgrade, rollback or sync changes what was written to them.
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
{{- fail (printf "the Secret %s must hold the key of the cluster to join; create it first" .Values.keySecret.name) }}
{{- end }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ quote .Values.keySecret.name }}
  namespace: {{ .Release.Namespace }}
  # Helm never updates or deletes what this hook has created.
  annotations: {helm.sh/hook: pre-install, helm.sh/hook-delete-policy: hook-failed}
stringData:
  cluster.key: {{ randBytes 32 | sha256sum | quote }}
{{- end }}
