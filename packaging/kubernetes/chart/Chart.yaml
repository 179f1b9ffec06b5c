apiVersion: v2
name: ringlet
description: A leaderless IP address allocator for pods
type: application
# packaging/kubernetes/build.sh sets both versions.
version: 0.0.0
appVersion: "0.0.0"
# The DaemonSet needs maxSurge.
kubeVersion: ">= 1.25.0-0"
