{{- /*
kube-router leaves its rules when it stops, so that a restart opens nothing. They would then block whichever pods get those
addresses. So the upgrade that disables it runs pods that delete the rules instead, and the next upgrade removes those pods.
If the DaemonSet is deleted instead, as by a rollback, each pod deletes the rules when it stops.
*/ -}}
{{- $policy := .Values.networkPolicy | default dict }}
{{- $installed := lookup "apps/v1" "DaemonSet" .Release.Namespace "ringlet-network-policy" }}
{{- $isCleanedUp := and (eq (dig "metadata" "annotations" "ringlet/task" "" $installed) "cleanup")
  (eq (dig "status" "observedGeneration" 0 $installed | int) (dig "metadata" "generation" 0 $installed | int))
  (eq (dig "status" "updatedNumberScheduled" 0 $installed | int) (dig "status" "desiredNumberScheduled" 0 $installed | int))
  (not (dig "status" "numberUnavailable" 0 $installed)) }}
{{- if and $policy.enabled $policy.externalEnforcer }}
  {{- fail "networkPolicy.enabled and networkPolicy.externalEnforcer exclude each other" }}
{{- end }}
{{- if or $policy.enabled (and $installed (not $isCleanedUp)) }}
{{- $task := ternary "enforce" "cleanup" ($policy.enabled | default false) }}
{{- /* kube-router needs the Services' range only beside IPVS, and assumes 10.96.0.0/12. */}}
{{- $serviceCIDRs := list }}
{{- if .Capabilities.APIVersions.Has "networking.k8s.io/v1/ServiceCIDR" }}
  {{- range dig "spec" "cidrs" list (lookup "networking.k8s.io/v1" "ServiceCIDR" "" "kubernetes") }}
    {{- $serviceCIDRs = append $serviceCIDRs . }}
  {{- end }}
{{- end -}}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: ringlet-network-policy
  namespace: {{ .Release.Namespace }}
  labels: {app.kubernetes.io/name: ringlet-network-policy}
  annotations: {ringlet/task: {{ $task }}}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: ringlet-network-policy}
  updateStrategy:
    rollingUpdate: {maxUnavailable: {{ .Values.maxSurge }}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ringlet-network-policy}
    spec:
      serviceAccountName: ringlet-network-policy
      {{- include "ringlet.nodePodSpec" . | nindent 6 }}
      {{- if $policy.enabled }}
      initContainers:
        - name: tools
          image: {{ include "ringlet.image" . | quote }}
          imagePullPolicy: IfNotPresent
          command: [cp, /bin/ringlet-kubernetes, /tools]
          resources: {{ toJson ($policy.resources | default dict) }}
          volumeMounts:
            - {name: tools, mountPath: /tools}
      {{- end }}
      containers:
        - name: kube-router
          image: {{ $policy.image | default "docker.io/cloudnativelabs/kube-router:v2.10.0" | quote }}
          imagePullPolicy: IfNotPresent
          command: [sh, -ec, {{ print (.Files.Get "files/network-policy-rules.sh") (.Files.Get (printf "files/network-policy-%s.sh" $task)) | quote }}, sh]
          args: {{ toJson ($policy.extraArgs | default list) }}
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: NODE_ADDRESSES, valueFrom: {fieldRef: {fieldPath: status.podIPs}}}
            - {name: POD_NAMESPACE, value: {{ quote .Release.Namespace }}}
            - {name: SERVICE_CIDRS, value: {{ join " " $serviceCIDRs | quote }}}
            {{- with .Values.apiServer }}
            {{- $url := urlParse . }}
            - {name: KUBERNETES_SERVICE_HOST, value: {{ quote $url.hostname }}}
            - {name: KUBERNETES_SERVICE_PORT, value: {{ regexFind ":[0-9]+$" $url.host | trimPrefix ":" | default "443" | quote }}}
            {{- end }}
          securityContext: {privileged: true}
          resources: {{ toJson ($policy.resources | default dict) }}
          {{- if $policy.enabled }}
          readinessProbe:
            httpGet: {path: /healthz, port: 20244}
            periodSeconds: 5
          livenessProbe:
            httpGet: {path: /healthz, port: 20244}
            initialDelaySeconds: 90
          {{- else }}
          readinessProbe:
            exec: {command: [test, -e, /tmp/cleaned]}
            periodSeconds: 5
          {{- end }}
          volumeMounts:
            - {name: xtables-lock, mountPath: /run/xtables.lock}
            - {name: tools, mountPath: /tools, readOnly: true}
      volumes:
        - {name: tools, emptyDir: {}}
        - {name: xtables-lock, hostPath: {path: /run/xtables.lock, type: FileOrCreate}}
---
{{ include "ringlet.retainedAccount" (dict "name" "ringlet-network-policy" "namespace" .Release.Namespace) }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: ringlet-network-policy-{{ .Release.Namespace }}}
rules:
  - {apiGroups: [""], resources: [namespaces, nodes, pods, services], verbs: [get, list, watch]}
  - {apiGroups: [discovery.k8s.io], resources: [endpointslices], verbs: [get, list, watch]}
  - {apiGroups: [networking.k8s.io], resources: [networkpolicies], verbs: [get, list, watch]}
---
{{ include "ringlet.binding" (dict "kind" "ClusterRole" "account" "ringlet-network-policy" "namespace" .Release.Namespace) }}
{{- end }}
