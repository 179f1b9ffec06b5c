{{- /* The agents watch this object, so a change of the pools restarts no pod. */ -}}
apiVersion: v1
kind: ConfigMap
metadata: {name: ringlet-pools, namespace: {{ .Release.Namespace }}}
data:
  pools.json: {{ .Values.pools | default list | toJson | quote }}
