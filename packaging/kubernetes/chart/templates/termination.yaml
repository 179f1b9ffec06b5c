{{- $settings := include "ringlet.termination" . | fromJson }}
{{- /* Without its reporter, Ringlet's finalizer would block the deletion of every machine. */ -}}
{{- $bindings := list }}
{{- if .Capabilities.APIVersions.Has "admissionregistration.k8s.io/v1/ValidatingAdmissionPolicyBinding" }}
  {{- $bindings = (lookup "admissionregistration.k8s.io/v1" "ValidatingAdmissionPolicyBinding" "" "").items }}
{{- end }}
{{- range $bindings }}
  {{- $isOwn := eq (dig "metadata" "annotations" "meta.helm.sh/release-namespace" "" .) $.Release.Namespace }}
  {{- if and $isOwn (hasPrefix "ringlet-termination-" .metadata.name) (ne .metadata.name (toString $settings.name)) }}
    {{- fail (printf "to stop reporting these terminations, first run `kubectl delete validatingadmissionpolicybinding %s`, and wait until no machine has Ringlet's finalizer" .metadata.name) }}
  {{- end }}
{{- end }}
{{- with $settings }}
{{- $resource := splitn "." 3 .resource }}
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: {{ .name }}}
spec:
  failurePolicy: Fail
  matchConstraints:
    resourceRules:
      - {apiGroups: [{{ $resource._2 }}], apiVersions: [{{ $resource._1 }}], resources: [{{ $resource._0 }}], operations: [UPDATE]}
  variables:
    # For the object before and after the update: whether its finalizers say that the machine is terminated.
    - name: isEvidence
      expression: >-
        [oldObject, object].map(o, has(o.metadata.finalizers) &&
        o.metadata.finalizers.exists(f, f.startsWith("{{ .name }}/")) && !("{{ .finalizer }}" in o.metadata.finalizers))
  validations:
    - expression: >-
        variables.isEvidence[0] || !variables.isEvidence[1] ||
        request.userInfo.username == "system:serviceaccount:{{ $.Values.termination.controller | replace "/" ":" }}"
      message: >-
        Ringlet reuses a machine's addresses once {{ $.Values.termination.controller }} (its value termination.controller)
        removes the finalizer {{ .finalizer }}; to remove that by hand, remove Ringlet's finalizer with it
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: {{ .name }}}
spec: {policyName: {{ .name }}, validationActions: [Deny]}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ .name }}, namespace: {{ $.Release.Namespace }}}
{{- $rules := dict "ClusterRole" (list
  (dict "apiGroups" (list $resource._2) "resources" (list $resource._0) "verbs" (list "list" "watch" "patch"))
  (dict "apiGroups" (list "admissionregistration.k8s.io") "resources" (list "validatingadmissionpolicies") "resourceNames" (list .name) "verbs" (list "get"))
  (dict "apiGroups" (list "admissionregistration.k8s.io") "resources" (list "validatingadmissionpolicybindings") "resourceNames" (list .name) "verbs" (list "get" "delete"))) }}
{{- if not .workloadNamespace }}
  {{- $_ := set $rules "ClusterRole" (append $rules.ClusterRole (dict "apiGroups" (list "") "resources" (list "nodes") "verbs" (list "list" "watch"))) }}
  {{- $_ := set $rules "Role" (list (dict "apiGroups" (list "") "resources" (list "configmaps") "resourceNames" (list "ringlet-terminated") "verbs" (list "get" "patch"))) }}
{{- end }}
{{- range $kind, $list := $rules }}
{{- $metadata := merge (dict "name" $settings.name) (ternary (dict "namespace" $.Release.Namespace) dict (eq $kind "Role")) }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}
metadata: {{ toJson $metadata }}
rules: {{ toJson $list }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}Binding
metadata: {{ toJson $metadata }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ $kind }}, name: {{ $settings.name }}}
subjects: [{kind: ServiceAccount, name: {{ $settings.name }}, namespace: {{ $.Release.Namespace }}}]
{{- end }}
{{- $labels := dict "app.kubernetes.io/name" "ringlet-termination" "app.kubernetes.io/instance" (.clusterName | default "karpenter") | toJson }}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: ringlet-termination{{ with .clusterName }}-{{ . }}{{ end }}, namespace: {{ $.Release.Namespace }}}
spec:
  # One of them may run on the terminated machine.
  replicas: 2
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {cluster-autoscaler.kubernetes.io/safe-to-evict: "true"}
    spec:
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - {weight: 100, podAffinityTerm: {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {{ $labels }}}}}
      {{- include "ringlet.reporterPodSpec" $ | nindent 6 }}
{{- end }}
