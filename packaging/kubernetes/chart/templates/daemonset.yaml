{{- /* With --reuse-values, a value that the previous chart lacked is missing, so each new one has its default here too. */ -}}
{{- $networkConfig := deepCopy .Values.cni.config }}
{{- range $plugin := $networkConfig.plugins | default (list $networkConfig) }}
  {{- range $settings := compact (list $plugin $plugin.ipam) }}
    {{- if has $settings.type (list "ringlet-veth" "ringlet-ipam") }}
      {{- $_ := set $settings "poolsFromAgent" true }}
      {{- if not (hasKey $settings "staticAddresses") }}
        {{- $_ := set $settings "staticAddresses" ($.Values.staticAddresses | default dict) }}
      {{- end }}
    {{- end }}
  {{- end }}
  {{- if and $.Values.cni.mtu (has $plugin.type (list "ringlet-veth" "ptp")) }}
    {{- $_ := set $plugin "mtu" $.Values.cni.mtu }}
  {{- end }}
{{- end }}
{{- with ((.Values.resources).limits).memory }}
  {{- $limit := include "ringlet.parseQuantity" . | float64 }}
  {{- if and $limit (lt $limit (include "ringlet.parseQuantity" "4Mi" | float64)) }}
    {{- fail (printf "resources.limits.memory is %v, which is too little for the pod to start; use a unit such as Mi, since m means a thousandth of a byte" .) }}
  {{- end }}
{{- end }}
{{- $selector := include "ringlet.nodeSelector" . | fromJson }}
{{- /* The controller deletes the pods of unselected nodes at once, so no rollout could halt. */ -}}
{{- with lookup "apps/v1" "DaemonSet" .Release.Namespace "ringlet" }}
  {{- if and $selector .status.currentNumberScheduled (ne (toJson $selector) (toJson .spec.template.spec.nodeSelector)) }}
    {{- $hasNode := false }}
    {{- range $node := (lookup "v1" "Node" "" "").items }}
      {{- $isSelected := true }}
      {{- range $name, $value := $selector }}
        {{- $isSelected = and $isSelected (eq (toJson $value) (toJson (dig "metadata" "labels" $name nil $node))) }}
      {{- end }}
      {{- $hasNode = or $hasNode $isSelected }}
    {{- end }}
    {{- if not $hasNode }}
      {{- fail (printf "nodeSelector %s matches no node, so every daemon would stop; correct it, or label the nodes first" (toJson $selector)) }}
    {{- end }}
  {{- end }}
{{- end }}
{{- /* The names are fixed, because a node runs one daemon and so one release. */ -}}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: ringlet
  namespace: {{ .Release.Namespace }}
  labels: {app.kubernetes.io/name: ringlet}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: ringlet}
  # The new pod starts beside the old one and replaces its daemon. A
  # declared port would keep it from being scheduled.
  updateStrategy:
    rollingUpdate: {maxSurge: {{ .Values.maxSurge }}, maxUnavailable: 0}
  # The agent applies the value minReadySeconds. With a surge, the controller can miss the end of its own delay.
  minReadySeconds: 0
  template:
    metadata:
      labels: {app.kubernetes.io/name: ringlet}
    spec:
      serviceAccountName: ringlet
      {{- include "ringlet.nodePodSpec" . | nindent 6 }}
      # hostPID and privileged let the daemon find the addresses in the pods' network namespaces.
      hostPID: true
      # A deleted pod keeps serving while its successor is unready. Otherwise it stops within seconds.
      terminationGracePeriodSeconds: 2592000
      containers:
        - name: ringlet
          image: {{ include "ringlet.image" . | quote }}
          # A node that restarts during a split cannot reach the registry.
          imagePullPolicy: IfNotPresent
          command: [ringlet-kubernetes, run]
          args:
            - --node=$(NODE_NAME)
            - --pod=$(POD_NAME)
            - --revision=$(POD_REVISION)
            - --min-ready={{ dig "minReadySeconds" 30 .Values.AsMap | int }}s
            - --host-ip=$(HOST_IP)
            - --peer-port={{ .Values.peerPort }}
            - --metrics-port={{ .Values.metricsPort }}
            - --machine-id-source={{ .Values.machineIDSource }}
            - --cluster-id={{ .Values.clusterID }}
            - --import={{ .Values.import }}
            - --allow-routed={{ .Values.allowRouted | default false }}
            - --pools-config-map=ringlet-pools
            - --policy-enforcer={{ if (.Values.networkPolicy).enabled }}kube-router{{ else if (.Values.networkPolicy).externalEnforcer }}external{{ else }}none{{ end }}
            - --generate-key={{ .Values.keySecret.create }}
            - {{ print "--key-secret=" .Values.keySecret.name | quote }}
            - {{ print "--site=" .Values.site | quote }}
            - {{ print "--site-label=" .Values.siteLabel | quote }}
            - {{ print "--extra-seeds=" (join "," .Values.extraSeeds) | quote }}
            - --plugin-dir=/host/plugins
            - --data-parent-dir=/host/data-parent
            - --node-path=/var/lib/ringlet=/var/lib/ringlet
            - --node-path=/run/ringlet=/run/ringlet
            - {{ print "--node-path=/host/plugins=" .Values.cni.pluginDirectory | quote }}
            - {{ print "--node-path=/host/networks=" .Values.cni.configDirectory | quote }}
            {{- if .Values.commandDirectory }}
            - --command-dir=/host/commands
            {{- end }}
            {{- if .Values.cni.configFile }}
            - {{ print "--network-config-file=/host/networks/" .Values.cni.configFile | quote }}
            - {{ print "--network-config=" (toJson $networkConfig) | quote }}
            {{- end }}
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_REVISION, valueFrom: {fieldRef: {fieldPath: "metadata.labels['controller-revision-hash']"}}}
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: POD_NAMESPACE, value: {{ quote .Release.Namespace }}}
            - {name: API_SERVER_URL, value: {{ quote .Values.apiServer }}}
            {{- $settings := dict "cidr" .Values.cidr "gateway" .Values.gateway "exclude" .Values.exclude "masquerade" (dig "masquerade" true .Values.AsMap) "log-format" "json" "fence-hook" "/bin/kubernetes-fence-hook.sh" }}
            {{- range $name, $value := mergeOverwrite $settings (include "ringlet.routingSettings" . | fromJson) .Values.settings }}
            - {name: RINGLET_{{ $name | replace "-" "_" | upper }}, value: {{ join "," $value | quote }}}
            {{- end }}
          securityContext: {privileged: true}
          resources: {{ toJson .Values.resources }}
          # During an upgrade the metrics port may still be the old pod's. The agent restarts a hung daemon itself.
          readinessProbe:
            exec: {command: [test, -e, /tmp/ready]}
            periodSeconds: 5
            timeoutSeconds: 5
          volumeMounts:
            - {name: key, mountPath: /etc/ringlet, readOnly: true}
            - {name: record, mountPath: /etc/ringlet-cluster, readOnly: true}
            - {name: machine-id, mountPath: /etc/machine-id, readOnly: true}
            # The plugin follows a link into this directory, so its path must be the host's.
            - {name: data, mountPath: /var/lib/ringlet}
            - {name: location, mountPath: /var/lib/ringlet-location}
            - {name: data-parent, mountPath: /host/data-parent, mountPropagation: HostToContainer}
            - {name: runtime, mountPath: /run/ringlet}
            - {name: netns, mountPath: /run/netns, mountPropagation: HostToContainer}
            - {name: netns, mountPath: /var/run/netns, mountPropagation: HostToContainer}
            # For `ringlet import`, and for the runtime's cache of attachments.
            - {name: cni-state, mountPath: /var/lib/cni, readOnly: true}
            - {name: plugins, mountPath: /host/plugins}
            - {name: networks, mountPath: /host/networks}
            {{- if .Values.commandDirectory }}
            - {name: commands, mountPath: /host/commands}
            {{- end }}
      volumes:
        - {name: key, secret: {secretName: {{ quote .Values.keySecret.name }}, defaultMode: 256}}
        - {name: record, configMap: {name: ringlet-cluster, optional: true}}
        - {name: machine-id, hostPath: {path: /etc/machine-id, type: File}}
        {{- range $name, $path := dict "data" "/var/lib/ringlet" "location" "/var/lib/ringlet-location" "data-parent" "/var/lib" "runtime" "/run/ringlet" "netns" "/run/netns" "cni-state" "/var/lib/cni" "plugins" .Values.cni.pluginDirectory "networks" .Values.cni.configDirectory "commands" .Values.commandDirectory }}
        {{- if $path }}
        - {name: {{ $name }}, hostPath: {path: {{ quote $path }}, type: DirectoryOrCreate}}
        {{- end }}
        {{- end }}
