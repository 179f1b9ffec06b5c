{{- /* A null removes a key. Helm keeps it unless values.yaml has that key, and Kubernetes would read it as an empty label. */ -}}
{{- define "ringlet.nodeSelector" -}}
{{- $selector := dict }}
{{- range $name, $value := .Values.nodeSelector }}
  {{- if not (kindIs "invalid" $value) }}
    {{- $_ := set $selector $name $value }}
  {{- end }}
{{- end }}
{{- toJson $selector }}
{{- end }}

{{- /* The fields that the pods of every DaemonSet share. */ -}}
{{- define "ringlet.nodePodSpec" -}}
priorityClassName: system-node-critical
hostNetwork: true
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
nodeSelector: {{ include "ringlet.nodeSelector" . }}
tolerations: {{ toJson .Values.tolerations }}
{{- end }}

{{- /* Binds the ServiceAccount .account to the role of kind .kind, which is named after it and .namespace. */ -}}
{{- define "ringlet.binding" -}}
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ .kind }}Binding
metadata:
  name: {{ .account }}-{{ .namespace }}
  {{- if eq .kind "Role" }}
  namespace: {{ .namespace }}
  {{- end }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ .kind }}, name: {{ .account }}-{{ .namespace }}}
subjects:
  - {kind: ServiceAccount, name: {{ .account }}, namespace: {{ .namespace }}}
{{- end }}
