#!/bin/sh
# Usage: node.sh ADDRESS LABELS PLUGIN_DIRECTORY IPV6_PREFIX
# Starts a Kubernetes node without a pod network. It sets no resource limits, since its cgroup has no controllers.
set -eu
ip address add "$1/24" dev eth0
ipv6_address=$4${1##*.}
ip address add "$ipv6_address/64" dev eth0 nodad
ip link set eth0 up
ip route add default via "${1%.*}.1"
ip route add default via "${4}1"
cp "$3/loopback" "$3/ptp" "$3/portmap" /opt/cni/bin

cat >/etc/containerd/config.toml <<END
version = 2
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "localhost/busybox:test"
disable_apparmor = true
disable_cgroup = true
restrict_oom_score_adj = true
cni.bin_dir = "/opt/cni/bin"
END
containerd >/var/log/containerd.log 2>&1 &
timeout 60 sh -c 'until [ -S /run/containerd/containerd.sock ]; do sleep 0.1; done'
for image in "$SHARED"/image-*.tar; do ctr --connect-timeout 60s --namespace k8s.io images import "$image"; done

cat >/etc/kubelet.yaml <<END
kind: KubeletConfiguration
apiVersion: kubelet.config.k8s.io/v1beta1
authentication: {webhook: {enabled: false}, anonymous: {enabled: true}}
authorization: {mode: AlwaysAllow}
cgroupsPerQOS: false
enforceNodeAllocatable: []
localStorageCapacityIsolation: false
evictionHard: {memory.available: "0%"}
imageGCHighThresholdPercent: 100
failSwapOn: false
maxOpenFiles: $(ulimit -Hn)
oomScoreAdj: 0
resolvConf: ""
# How soon a pod sees a change of a Secret or ConfigMap. The default is a minute.
syncFrequency: 3s
END
kubelet --config /etc/kubelet.yaml --kubeconfig "$KUBECONFIG" --node-ip "$1,$ipv6_address" --node-labels "$2" >/var/log/kubelet.log 2>&1 &
kube-proxy --kubeconfig "$KUBECONFIG" --proxy-mode nftables --oom-score-adj 0 --conntrack-max-per-core 0 \
	--conntrack-tcp-timeout-established 0 --conntrack-tcp-timeout-close-wait 0 >/var/log/kube-proxy.log 2>&1 &
