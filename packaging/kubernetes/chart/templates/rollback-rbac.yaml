{{- /*
A deleted pod lists pods to read its own deadline, also after a rollback to a chart whose role does not permit that.
A rollback keeps what a hook has created. The second hook replaces those objects after an uninstallation, and Helm then deletes them.
Without access to the cluster, as under Argo CD, the hooks are left out.
*/ -}}
{{- if lookup "v1" "Service" "default" "kubernetes" }}
{{- range $hook, $policy := dict "pre-upgrade" "before-hook-creation" "post-delete" "before-hook-creation,hook-succeeded" }}
{{- $metadata := dict "name" "ringlet-rollback" "namespace" $.Release.Namespace "annotations" (dict "helm.sh/hook" $hook "helm.sh/hook-delete-policy" $policy) }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{ toJson $metadata }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{ toJson $metadata }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: ringlet-rollback}
subjects:
  - {kind: ServiceAccount, name: ringlet, namespace: {{ $.Release.Namespace }}}
{{- end }}
{{- end }}
