{{- /* The agents find each other in this Service's EndpointSlices. Nothing resolves its name. */ -}}
apiVersion: v1
kind: Service
metadata: {name: ringlet-peers, namespace: {{ .Release.Namespace }}}
spec:
  clusterIP: None
  ipFamilyPolicy: PreferDualStack
  selector: {app.kubernetes.io/name: ringlet}
