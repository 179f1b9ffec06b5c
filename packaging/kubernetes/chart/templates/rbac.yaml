apiVersion: v1
kind: ServiceAccount
metadata: {name: ringlet, namespace: {{ .Release.Namespace }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: ringlet-{{ .Release.Namespace }}, namespace: {{ .Release.Namespace }}}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list]}
  - {apiGroups: [""], resources: [configmaps], resourceNames: [ringlet-cluster], verbs: [get, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: ringlet-{{ .Release.Namespace }}}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
{{- range list "Role" "ClusterRole" }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ . }}Binding
metadata:
  name: ringlet-{{ $.Release.Namespace }}
  {{- if eq . "Role" }}
  namespace: {{ $.Release.Namespace }}
  {{- end }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ . }}, name: ringlet-{{ $.Release.Namespace }}}
subjects:
  - {kind: ServiceAccount, name: ringlet, namespace: {{ $.Release.Namespace }}}
{{- end }}
