{{- /*
While a rollout has halted, a node that reboots gets only the new pod. If that pod does not fit or does not start, nothing
can run the previous daemon. So an upgrade first tries a new image or larger resource requests on one node that has a ready pod.
*/ -}}
{{- $image := include "ringlet.image" . }}
{{- $nodeName := "" }}
{{- $needsMore := false }}
{{- /* A ResourceQuota or LimitRange that admits the DaemonSet's pods also admits a pod with their resources. */}}
{{- $resources := deepCopy (.Values.resources | default dict) }}
{{- if .Release.IsUpgrade }}
  {{- $installed := lookup "apps/v1" "DaemonSet" .Release.Namespace "ringlet" }}
  {{- $container := first (dig "spec" "template" "spec" "containers" (list dict) $installed) }}
  {{- /* An absent request defaults to its limit. */}}
  {{- range $name, $quantity := merge dict ((.Values.resources).requests | default dict) ((.Values.resources).limits | default dict) }}
    {{- $installedQuantity := dig "resources" "requests" $name (dig "resources" "limits" $name 0 $container) $container }}
    {{- if gt (include "ringlet.parseQuantity" $quantity | float64) (include "ringlet.parseQuantity" $installedQuantity | float64) }}
      {{- $needsMore = true }}
    {{- end }}
  {{- end }}
  {{- $hasNewBGPImage := false }}
  {{- range dig "spec" "template" "spec" "containers" list (lookup "apps/v1" "DaemonSet" .Release.Namespace "ringlet-bgp") }}
    {{- $hasNewBGPImage = and (($.Values.routing).bgp).peers (ne .image (include "ringlet.bgpImage" $)) }}
  {{- end }}
  {{- if and $installed (or $needsMore $hasNewBGPImage (ne $image $container.image)) }}
    {{- $readyNodes := list }}
    {{- $unreadyNodes := dict }}
    {{- range (lookup "discovery.k8s.io/v1" "EndpointSlice" .Release.Namespace "").items }}
      {{- if eq (dig "metadata" "labels" "kubernetes.io/service-name" "" .) "ringlet-peers" }}
        {{- range .endpoints }}
          {{- if .conditions.ready }}{{ $readyNodes = append $readyNodes .nodeName }}{{ else }}{{ $_ := set $unreadyNodes (toString .nodeName) true }}{{ end }}
        {{- end }}
      {{- end }}
    {{- end }}
    {{- /* The node of a halted rollout may have no room for a third pod. */}}
    {{- range $readyNodes }}
      {{- if not (and $nodeName (hasKey $unreadyNodes .)) }}{{ $nodeName = . }}{{ end }}
    {{- end }}
    {{- if and (hasKey $unreadyNodes $nodeName) (not $needsMore) }}
      {{- $requests := dict }}
      {{- range $name, $_ := merge dict ($resources.requests | default dict) ($resources.limits | default dict) }}
        {{- $_ := set $requests $name 0 }}
      {{- end }}
      {{- $_ := set $resources "requests" $requests }}
    {{- end }}
  {{- end }}
{{- end }}
{{- if $nodeName }}
apiVersion: v1
kind: Pod
metadata:
  name: ringlet-image-check
  namespace: {{ .Release.Namespace }}
  annotations: {helm.sh/hook: pre-upgrade, helm.sh/hook-delete-policy: "before-hook-creation,hook-succeeded,hook-failed"}
spec:
  nodeName: {{ quote $nodeName }}
  tolerations: [{operator: Exists}]
  priorityClassName: system-node-critical
  hostNetwork: true
  serviceAccountName: ringlet
  automountServiceAccountToken: false
  restartPolicy: Never
  # This includes the pull, and is below Helm's default timeout.
  activeDeadlineSeconds: 240
  # The deletion must not wait for a node that has died meanwhile.
  terminationGracePeriodSeconds: 0
  imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
  containers:
    - name: ringlet
      image: {{ quote $image }}
      imagePullPolicy: IfNotPresent
      command: [ringlet-kubernetes, --help]
      resources: {{ toJson $resources }}
    {{- if ((.Values.routing).bgp).peers }}
    - name: bird
      image: {{ include "ringlet.bgpImage" . | quote }}
      imagePullPolicy: IfNotPresent
      command: [bird, --version]
      resources: {{ toJson (.Values.routing.bgp.resources | default dict) }}
    {{- end }}
{{- end }}
