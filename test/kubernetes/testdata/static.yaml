apiVersion: v1
kind: Pod
metadata:
  name: static
  annotations: {ringlet/address: 10.32.3.77}
spec:
  nodeName: a-1
  terminationGracePeriodSeconds: 1
  containers:
    - name: web
      image: localhost/busybox:test
      command: [serve-http]
      ports: [{containerPort: 80, hostPort: 8080}]
