#!/bin/sh
# Usage: report-terminated.sh MACHINE_ID...
# Tells the fence hook that machines will never run again, so that their addresses
# return. Call it when the provider confirms a termination. A deleted Node, or a
# machine that is unreachable or stopped, is no such confirmation: reporting one
# causes duplicate addresses. Calls may be concurrent.
set -eu

: "${1:?usage: report-terminated.sh MACHINE_ID...}"
namespace=${RINGLET_NAMESPACE:-kube-system}
now=$(date +%s)
# Each key of the ConfigMap is an ID, and its value the time of the report. Dropping
# those older than three days keeps the ConfigMap far below its limit of 1 MiB.
changes=$(kubectl --namespace "$namespace" get configmap ringlet-terminated --output \
	"go-template={{range \$id, \$time := .data}}{{if and (eq (len \$time) ${#now}) (lt \$time \"$((now - 3 * 86400))\")}}\"{{\$id}}\": null, {{end}}{{end}}")
for id; do
	# A key cannot hold the other characters of a provider ID. The hook makes the same replacement.
	changes="$changes\"$(printf %s "$id" | tr -c 'A-Za-z0-9._-' _)\": \"$now\", "
done
kubectl --namespace "$namespace" patch configmap ringlet-terminated --type merge --patch "{\"data\": {${changes%, }}}"
