package cniconfig

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/kubernetes/nodefs"
)

func TestOnlyAPodOfAnotherAllocatorIsForeign(t *testing.T) {
	directory := t.TempDir()
	podArguments := [][2]string{{"K8S_POD_UID", "1"}, {"K8S_POD_NAMESPACE", "shop"}, {"K8S_POD_NAME", "web"}}
	bridge := []byte(`{"type": "bridge", "ipam": {"type": "host-local"}}`)
	for name, result := range map[string]Result{
		"foreign":           {"foreign", "eth0", bridge, podArguments},
		"own":               {"own", "eth0", []byte(`{"type": "ptp", "ipam": {"type": "ringlet-ipam"}}`), podArguments},
		"loopback":          {"starting", "lo", []byte(`{"type": "loopback"}`), podArguments},
		"multus":            {"delegated", "eth0", []byte(`{"type": "multus-shim"}`), podArguments},
		"delegate":          {"delegated", "eth0", bridge, podArguments},
		"Podman's, not pod": {"podman", "eth0", bridge, podArguments[1:]},
	} {
		require.NoError(t, nodefs.SaveJSON(filepath.Join(directory, name), result))
	}
	sandboxes := ListForeignSandboxes(directory)
	require.Len(t, sandboxes, 1)
	require.Equal(t, []string{"foreign", "shop/web"}, []string{sandboxes[0].ID, sandboxes[0].PodName})
}
