{{- /* The reporter's settings, as JSON. They are empty unless termination.controller is set. */ -}}
{{- define "ringlet.termination" -}}
{{- $settings := dict }}
{{- $clusterAPI := (.Values.termination).clusterAPI | default dict }}
{{- if (.Values.termination).controller }}
  {{- $settings = dict "name" (print "ringlet-termination-" .Release.Namespace) "resource" "nodeclaims.v1.karpenter.sh" "finalizer" "karpenter.sh/termination" }}
  {{- if compact (values $clusterAPI) }}
    {{- $cluster := splitList "/" (required "set termination.clusterAPI.cluster" $clusterAPI.cluster) }}
    {{- $_ := set $settings "resource" (required "set termination.clusterAPI.resource" $clusterAPI.resource) }}
    {{- $_ := set $settings "finalizer" (required "set termination.clusterAPI.finalizer" $clusterAPI.finalizer) }}
    {{- $_ := merge $settings (dict "clusterNamespace" (first $cluster) "clusterName" (last $cluster) "workloadNamespace" $clusterAPI.workloadNamespace) }}
    {{- $_ := set $settings "name" (print $settings.name "." (last $cluster)) }}
    {{- if and $clusterAPI.workloadNamespace (ne (first $cluster) .Release.Namespace) }}
      {{- fail (printf "termination.clusterAPI.workloadNamespace needs --namespace %s, which has the cluster's kubeconfig" (first $cluster)) }}
    {{- end }}
  {{- end }}
{{- else if compact (values $clusterAPI) }}
  {{- fail "termination.clusterAPI needs termination.controller" }}
{{- end }}
{{- toJson $settings }}
{{- end }}

{{- /* The fields that the pods of the reporter and of its uninstallation share. The last one is args. */ -}}
{{- define "ringlet.reporterPodSpec" -}}
{{- $settings := include "ringlet.termination" . | fromJson -}}
serviceAccountName: {{ $settings.name }}
priorityClassName: system-cluster-critical
# A full block must not prevent the report that returns addresses.
hostNetwork: {{ not $settings.workloadNamespace }}
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
nodeSelector: {kubernetes.io/os: linux}
tolerations:
  - {key: CriticalAddonsOnly, operator: Exists}
  - {key: node-role.kubernetes.io/control-plane, operator: Exists}
securityContext: {runAsNonRoot: true, runAsUser: 65534}
{{- if $settings.workloadNamespace }}
volumes: [{name: workload, secret: {secretName: {{ $settings.clusterName }}-kubeconfig}}]
{{- end }}
containers:
  - name: reporter
    image: {{ include "ringlet.image" . | quote }}
    imagePullPolicy: IfNotPresent
    resources: {requests: {cpu: 10m, memory: 64Mi}}
    securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
    {{- if $settings.workloadNamespace }}
    volumeMounts: [{name: workload, mountPath: /etc/workload, readOnly: true}]
    {{- end }}
    command: [ringlet-kubernetes, report-terminations]
    args:
      - --policy={{ $settings.name }}
      - --resource={{ $settings.resource }}
      - --finalizer={{ $settings.finalizer }}
      - --cluster-namespace={{ $settings.clusterNamespace }}
      - --cluster-name={{ $settings.clusterName }}
      - --machine-id-source={{ .Values.machineIDSource }}
      - --namespace={{ $settings.workloadNamespace | default .Release.Namespace }}
      {{- if $settings.workloadNamespace }}
      - --workload-kubeconfig=/etc/workload/value
      {{- else }}
      - {{ print "--api-server=" .Values.apiServer | quote }}
      {{- end }}
{{- end }}
