apiVersion: apps/v1
kind: Deployment
metadata: {name: churn}
spec:
  replicas: 3
  revisionHistoryLimit: 0
  selector: {matchLabels: {app: churn}}
  strategy: {rollingUpdate: {maxSurge: 100%}}
  template:
    metadata: {labels: {app: churn}}
    spec:
      terminationGracePeriodSeconds: 1
      automountServiceAccountToken: false
      containers: [{name: idle, image: "localhost/busybox:test"}]
