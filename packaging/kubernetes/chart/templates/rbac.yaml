{{- /*
A deleted pod reads its Secret from the API server. So the role also permits that of the installed DaemonSet, and those
that the installed role permits while pods of earlier revisions remain.
*/ -}}
{{- $formerSecrets := list }}
{{- with lookup "apps/v1" "DaemonSet" .Release.Namespace "ringlet" }}
  {{- range .spec.template.spec.volumes }}
    {{- if eq .name "key" }}{{ $formerSecrets = append $formerSecrets (.secret).secretName }}{{ end }}
  {{- end }}
  {{- if or (lt (int .status.observedGeneration) (int .metadata.generation)) (lt (int .status.updatedNumberScheduled) (int .status.desiredNumberScheduled)) }}
    {{- range (lookup "rbac.authorization.k8s.io/v1" "Role" $.Release.Namespace (print "ringlet-" $.Release.Namespace)).rules }}
      {{- if has "secrets" .resources }}{{ $formerSecrets = concat $formerSecrets (.resourceNames | default list) }}{{ end }}
    {{- end }}
  {{- end }}
{{- end -}}
apiVersion: v1
kind: ServiceAccount
metadata: {name: ringlet, namespace: {{ .Release.Namespace }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: ringlet-{{ .Release.Namespace }}, namespace: {{ .Release.Namespace }}}
rules:
  - {apiGroups: [discovery.k8s.io], resources: [endpointslices], verbs: [list]}
  - {apiGroups: [""], resources: [pods], verbs: [list]}
  - {apiGroups: [apps], resources: [daemonsets], resourceNames: [ringlet], verbs: [get]}
  - {apiGroups: [""], resources: [secrets], resourceNames: [{{ quote .Values.keySecret.name }}], verbs: [get{{ if .Values.keySecret.create }}, patch{{ end }}]}
  {{- with without $formerSecrets (toString .Values.keySecret.name) | compact | uniq | sortAlpha }}
  - {apiGroups: [""], resources: [secrets], resourceNames: {{ toJson . }}, verbs: [get]}
  {{- end }}
  - {apiGroups: [""], resources: [configmaps], resourceNames: [ringlet-terminated], verbs: [get]}
  - {apiGroups: [""], resources: [configmaps], resourceNames: [ringlet-cluster], verbs: [get, patch]}
  - {apiGroups: [""], resources: [configmaps], resourceNames: [ringlet-cluster-backup], verbs: [get, create, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: ringlet-{{ .Release.Namespace }}}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get, list, watch]}
  # A cluster is founded only if no pod has an address of its block.
  - {apiGroups: [""], resources: [pods], verbs: [list]}
  - {apiGroups: [networking.k8s.io], resources: [servicecidrs, networkpolicies], verbs: [list]}
{{- range list "Role" "ClusterRole" }}
---
{{ include "ringlet.binding" (dict "kind" . "account" "ringlet" "namespace" $.Release.Namespace) }}
{{- end }}
