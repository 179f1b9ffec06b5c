package containers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

// Only an import takes over a configured address. A new container does not.
func TestNewContainerCannotClaimAConfiguredAddressDuringAnImport(t *testing.T) {
	runIsolated(t, nil, func() {
		const address = "10.32.0.5"
		running, started := netnstest.Create(t, "/run", "running"), netnstest.Create(t, "/run", "started")
		running.AddInterface(address)
		host := startHost(t, nil, "--cidr", smallBlock, "--name", "a-001", "--listen", "127.0.0.1:6790")
		host.runRinglet("init", "--import")
		waitUntil(t, "the host is importing", func() bool { return host.getState() == "importing" })
		result := host.callPlugin(pluginCall{
			command: "ADD", containerID: "started", namespacePath: started.Path, fields: `"runtimeConfig": {"ips": ["` + address + `"]},`,
		})
		require.Contains(t, result.Msg, "is on an interface of this host")
		require.Contains(t, host.failRinglet("allocate", "plain", "--address", address), "is on an interface of this host")

		host.runRinglet("import", "--empty")
		host.runRinglet("import", "--finish")
		require.Contains(t, host.failRinglet("allocate", "plain", "--address", address), "is on an interface of this host")
	})
}
