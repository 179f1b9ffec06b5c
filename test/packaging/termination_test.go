package packaging

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChartNamesABadTerminationValue(t *testing.T) {
	const clusterAPI = "cluster: fleet/shop, finalizer: f, resource: awsmachines.v1beta2.infrastructure.cluster.x-k8s.io"
	for values, expected := range map[string]string{
		"{controller: karpenter}":                                                      "controller",
		"{clusterAPI: {" + clusterAPI + "}}":                                           "needs termination.controller",
		"{controller: a/b, clusterAPI: {cluster: fleet/shop}}":                         "set termination.clusterAPI.resource",
		"{controller: a/b, clusterAPI: {resource: machines.v1beta2.cluster.x-k8s.io}}": "resource",
		"{controller: a/b, clusterAPI: {workloadNamespace: c, " + clusterAPI + "}}":    "needs --namespace fleet",
	} {
		output, err := renderChart(t, "termination: "+values)
		require.Error(t, err, values)
		require.Contains(t, output, expected, values)
	}
	// `helm upgrade --reuse-values` from an earlier chart has no such value.
	output, err := renderChart(t, "termination: null")
	require.NoError(t, err, output)
	require.NotContains(t, output, "ringlet-termination")
}
