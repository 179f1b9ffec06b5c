{{- /* BIRD has a DaemonSet of its own, because two of Ringlet's pods share a node during an upgrade, and BIRD needs port 179. */ -}}
{{- $bgp := (.Values.routing).bgp | default dict }}
{{- if $bgp.peers }}
{{- range $index, $peer := $bgp.peers }}
  {{- $isAddress := or (include "ringlet.parseIPv4" $peer.address) (include "ringlet.isIPv6" $peer.address) }}
  {{- if or (regexMatch "^(?i:fe80):" $peer.address) (not (or $isAddress (has $peer.address (list "ipv4-gateway" "ipv6-gateway")))) }}
    {{- fail (printf "routing.bgp.peers[%d].address is %q, but must be ipv4-gateway, ipv6-gateway, or an IP address that is not link-local" $index $peer.address) }}
  {{- end }}
{{- end }}
{{- if and $bgp.passwordSecret (lookup "v1" "Service" "default" "kubernetes") }}
  {{- $password := dig "data" "password" "" (lookup "v1" "Secret" .Release.Namespace $bgp.passwordSecret) | b64dec }}
  {{- if not (regexMatch `^\x{feff}?[ !#-\[\]-~]{1,80}[\r\n]*$` $password) }}
    {{- fail (printf "routing.bgp.passwordSecret: the Secret %s must exist, and its key \"password\" must have 1 to 80 printable ASCII characters, without a double quote or a backslash" $bgp.passwordSecret) }}
  {{- end }}
{{- end }}
{{- $values := dict "peers" $bgp.peers "localASN" ($bgp.localASN | default 64512) "holdTimeSeconds" ($bgp.holdTimeSeconds | default 30) -}}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: ringlet-bgp
  namespace: {{ .Release.Namespace }}
  labels: {app.kubernetes.io/name: ringlet-bgp}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: ringlet-bgp}
  updateStrategy:
    rollingUpdate: {maxUnavailable: {{ $bgp.maxUnavailable | default 1 }}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ringlet-bgp}
    spec:
      serviceAccountName: ringlet-bgp
      {{- include "ringlet.nodePodSpec" . | nindent 6 }}
      # After its DaemonSet is deleted, a pod runs on while the node's daemon needs it. Otherwise it stops at once.
      terminationGracePeriodSeconds: 2592000
      containers:
        - name: bird
          image: {{ include "ringlet.bgpImage" . | quote }}
          imagePullPolicy: IfNotPresent
          command: [ringlet-kubernetes, bgp]
          args:
            - --node=$(NODE_NAME)
            - --pod=$(POD_NAME)
            - --host-ip=$(HOST_IP)
            - {{ print "--values=" (toJson $values) | quote }}
            {{- if $bgp.passwordSecret }}
            - --password-file=/etc/ringlet-bgp/password
            {{- end }}
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: POD_NAMESPACE, value: {{ quote .Release.Namespace }}}
            - {name: API_SERVER_URL, value: {{ quote .Values.apiServer }}}
          securityContext:
            capabilities: {drop: [ALL], add: [NET_ADMIN, NET_BIND_SERVICE, NET_RAW]}
            # The daemon's runtime directory has the node's SELinux label.
            seLinuxOptions: {type: spc_t}
          resources: {{ toJson ($bgp.resources | default dict) }}
          readinessProbe:
            exec: {command: [test, -e, /tmp/ready]}
            periodSeconds: 5
            timeoutSeconds: 5
          volumeMounts:
            - {name: runtime, mountPath: /run/ringlet}
            {{- if $bgp.passwordSecret }}
            - {name: password, mountPath: /etc/ringlet-bgp, readOnly: true}
            {{- end }}
      volumes:
        - {name: runtime, hostPath: {path: /run/ringlet, type: DirectoryOrCreate}}
        {{- with $bgp.passwordSecret }}
        - {name: password, secret: {secretName: {{ quote . }}, defaultMode: 256}}
        {{- end }}
---
{{ include "ringlet.retainedAccount" (dict "name" "ringlet-bgp" "namespace" .Release.Namespace) }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: ringlet-bgp-{{ .Release.Namespace }}}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: ringlet-bgp-{{ .Release.Namespace }}, namespace: {{ .Release.Namespace }}}
rules:
  # A stopping pod reads its own object, to tell its replacement from a shutdown of the node.
  - {apiGroups: [""], resources: [pods], verbs: [get]}
{{- range list "Role" "ClusterRole" }}
---
{{ include "ringlet.binding" (dict "kind" . "account" "ringlet-bgp" "namespace" $.Release.Namespace) }}
{{- end }}
{{- end }}
