package packaging

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheAgentLinksKubernetesLibraries(t *testing.T) {
	for name, isExpected := range map[string]bool{"ringlet": false, "ringlet-ipam": false, "ringlet-veth": false, "ringlet-kubernetes": true} {
		packages, err := exec.Command("go", "list", "-deps", "ringlet/cmd/"+name).CombinedOutput()
		require.NoError(t, err, "%s", packages)
		if isExpected {
			require.Contains(t, string(packages), "k8s.io/client-go/", name)
		} else {
			require.NotContains(t, string(packages), "k8s.io/", name)
		}
	}
}
