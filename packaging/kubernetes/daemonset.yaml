# Ringlet for the nodes of one site. Set the image and the RINGLET_ variables. If
# the cluster spans sites, apply one copy per site, each with its own name, site
# label and nodeSelector.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: ringlet-a
  namespace: kube-system
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: ringlet, site: a}
  updateStrategy:
    rollingUpdate: {maxUnavailable: 5%}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ringlet, site: a}
    spec:
      hostNetwork: true
      # hostPID, privileged and the netns volume let the daemon check that a
      # released address has left its pod's network namespace.
      hostPID: true
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      enableServiceLinks: false
      nodeSelector: {kubernetes.io/os: linux}
      tolerations:
        - operator: Exists
      initContainers:
        - name: install-plugin
          image: &image localhost/ringlet
          # The rename is atomic, so the runtime never executes a partial file.
          command: [sh, -c, cp /bin/ringlet-ipam /plugins/.ringlet-ipam && mv /plugins/.ringlet-ipam /plugins/ringlet-ipam]
          securityContext: {privileged: true}
          volumeMounts:
            - {name: plugins, mountPath: /plugins}
      containers:
        - name: ringlet
          image: *image
          command: [ringlet, daemon]
          env:
            - {name: RINGLET_CIDR, value: 10.32.0.0/12}
            - {name: RINGLET_SITE, value: a}
            - {name: RINGLET_JOIN, value: "a-001:6790,b-001:6790,c-001:6790"}
            - {name: RINGLET_GC_RUNTIME, value: cri}
            - {name: RINGLET_GC_NETWORK, value: pods}
            - {name: RINGLET_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: RINGLET_LISTEN, value: "$(HOST_IP):6790"}
            - {name: RINGLET_METRICS_LISTEN, value: "$(HOST_IP):6791"}
          securityContext: {privileged: true}
          resources:
            requests: {cpu: 100m, memory: 64Mi}
          readinessProbe:
            httpGet: {path: /readyz, port: 6791}
          livenessProbe:
            httpGet: {path: /healthz, port: 6791}
            timeoutSeconds: 5
            failureThreshold: 6
          volumeMounts:
            - {name: key, mountPath: /etc/ringlet, readOnly: true}
            - {name: machine-id, mountPath: /etc/machine-id, readOnly: true}
            # The plugin follows a link into this directory, so its path must be the host's.
            - {name: data, mountPath: /var/lib/ringlet}
            - {name: runtime, mountPath: /run/ringlet}
            - {name: containerd, mountPath: /run/containerd, mountPropagation: HostToContainer}
            - {name: netns, mountPath: /run/netns, mountPropagation: HostToContainer}
            - {name: netns, mountPath: /var/run/netns, mountPropagation: HostToContainer}
      volumes:
        - {name: key, secret: {secretName: ringlet-key, defaultMode: 0400}}
        - {name: machine-id, hostPath: {path: /etc/machine-id, type: File}}
        - {name: plugins, hostPath: {path: /opt/cni/bin, type: DirectoryOrCreate}}
        - {name: data, hostPath: {path: /var/lib/ringlet, type: DirectoryOrCreate}}
        - {name: runtime, hostPath: {path: /run/ringlet, type: DirectoryOrCreate}}
        - {name: containerd, hostPath: {path: /run/containerd, type: Directory}}
        - {name: netns, hostPath: {path: /run/netns, type: DirectoryOrCreate}}
