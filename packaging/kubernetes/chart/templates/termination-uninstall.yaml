{{- if (.Values.termination).controller }}
# Removes Ringlet's finalizers, which would otherwise block the deletion of every machine.
apiVersion: v1
kind: Pod
metadata:
  name: ringlet-termination-uninstall
  namespace: {{ .Release.Namespace }}
  annotations: {helm.sh/hook: pre-delete, helm.sh/hook-delete-policy: "before-hook-creation,hook-succeeded"}
spec:
  restartPolicy: Never
  {{- include "ringlet.reporterPodSpec" . | nindent 2 }}
        - --uninstall
{{- end }}
