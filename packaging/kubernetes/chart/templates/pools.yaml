{{- /*
The agents read this object, so a change of the pools restarts no pod. Helm applies a rollback to such objects at once,
even if the rollout halts. So this one and the roles that read it stay, for the pods that keep running.
*/ -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: ringlet-pools
  namespace: {{ .Release.Namespace }}
  {{- include "ringlet.retainedMetadata" .Release.Namespace | nindent 2 }}
data:
  pools.json: {{ .Values.pools | default list | toJson | quote }}
{{- $rules := dict
  "Role" `{apiGroups: [""], resources: [configmaps], resourceNames: [ringlet-pools], verbs: [get, list, watch]}`
  "ClusterRole" `{apiGroups: [""], resources: [namespaces], verbs: [get, list, watch]}` }}
{{- range $kind, $rule := $rules }}
{{- include "ringlet.retainedRole" (dict "kind" $kind "name" (print "ringlet-pools-" $.Release.Namespace) "rule" $rule "account" "ringlet" "namespace" $.Release.Namespace) }}
{{- end }}
