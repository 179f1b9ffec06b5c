{{- /*
A deleted pod lists pods to read its own deadline, also after a rollback to a chart whose role does not permit that.
A rollback keeps what a hook has created. The ServiceAccount owns those objects, so Kubernetes deletes them after an uninstallation.
Without access to the cluster, as under Argo CD, the hooks are left out.
*/ -}}
{{- with lookup "v1" "ServiceAccount" .Release.Namespace "ringlet" }}
{{- $owner := dict "apiVersion" "v1" "kind" "ServiceAccount" "name" "ringlet" "uid" .metadata.uid }}
{{- $annotations := dict "helm.sh/hook" "pre-upgrade" "helm.sh/hook-delete-policy" "before-hook-creation" }}
{{- $metadata := dict "name" "ringlet-rollback" "namespace" $.Release.Namespace "annotations" $annotations "ownerReferences" (list $owner) }}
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
