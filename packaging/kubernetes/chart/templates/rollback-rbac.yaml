{{- /*
A deleted pod lists pods to read its own deadline, also after a rollback to a chart whose role does not permit that.
So neither Helm nor Argo CD prunes these objects. Helm keeps them at an uninstallation too, after which Kubernetes deletes
them with their owner. Without a ServiceAccount to own them, Helm must delete them itself.
*/ -}}
{{- $annotations := dict "argocd.argoproj.io/sync-options" "Prune=false" "argocd.argoproj.io/compare-options" "IgnoreExtraneous" }}
{{- $metadata := dict "name" "ringlet-pod-reader" "namespace" .Release.Namespace "annotations" $annotations }}
{{- with lookup "v1" "ServiceAccount" .Release.Namespace "ringlet" }}
{{- if hasPrefix "v3." $.Capabilities.HelmVersion.Version }}
{{- /* Helm 3 cannot roll back to a revision with a kept object. It keeps what a hook has created, which Helm 4 would not adopt under the same name. */}}
{{- $_ := set $metadata "name" "ringlet-pod-reader-hook" }}
{{- $_ := set $metadata "annotations" (dict "helm.sh/hook" "pre-upgrade" "helm.sh/hook-delete-policy" "before-hook-creation") }}
{{- else }}
{{- $_ := set $annotations "helm.sh/resource-policy" "keep" }}
{{- end }}
{{- $_ := set $metadata "ownerReferences" (list (dict "apiVersion" "v1" "kind" "ServiceAccount" "name" "ringlet" "uid" .metadata.uid)) }}
{{- end }}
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
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $metadata.name }}}
subjects:
  - {kind: ServiceAccount, name: ringlet, namespace: {{ .Release.Namespace }}}
