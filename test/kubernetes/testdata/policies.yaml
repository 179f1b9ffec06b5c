# Only the pod a-1 may connect to b-1, and a-2 may connect only to b-1, which refuses it.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: ingress}
spec:
  podSelector: {matchLabels: {run: b-1}}
  policyTypes: [Ingress]
  ingress: [{from: [{podSelector: {matchLabels: {run: a-1}}}]}]
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: egress}
spec:
  podSelector: {matchLabels: {run: a-2}}
  policyTypes: [Egress]
  egress: [{to: [{podSelector: {matchLabels: {run: b-1}}}]}]
