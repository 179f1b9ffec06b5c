package cli_test

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ringlet/internal/api"
	"ringlet/internal/daemon/daemontest"
)

// During and after each step on each host, that host allocates more than half
// of the block, so it needs grants from the peer that allocated before it.
func TestKeyRotationFailsNoAllocation(t *testing.T) {
	t.Parallel()
	const allocationCount = 40
	hosts := daemontest.StartCluster(t, "10.32.0.0/26", "a-1", "b-1", "c-1")
	path := filepath.Join(t.TempDir(), "new.key")
	newKey := decodeOutput[api.KeyList](t, runCommand(t, 0, "keygen", path, "--json")).Fingerprints[0]
	oldKey := strings.Fields(runOnHost(t, hosts[0], 0, "key", "list", "--key-file", hosts[0].Config.KeyFile))[0]
	for _, step := range [][]string{{"add", path}, {"use", newKey}, {"remove", oldKey}} {
		for _, host := range hosts {
			var allocations errgroup.Group
			allocations.Go(func() error {
				for index := range allocationCount {
					if _, err := host.Allocate(t.Context(), fmt.Sprint("web-", index), netip.Addr{}); err != nil {
						return err
					}
				}
				return nil
			})
			require.Contains(t, runOnHost(t, host, 0, "key", step[0], step[1], "--key-file", host.Config.KeyFile), "has reloaded")
			require.NoError(t, allocations.Wait(), "key %s on %s", step[0], host.Config.Name)
			addresses := host.ListAddresses()
			require.Len(t, addresses, allocationCount)
			for id := range addresses {
				runOnHost(t, host, 0, "release", id)
			}
		}
	}
	require.Contains(t, runOnHost(t, hosts[0], 0, "check"), "3 of 3 hosts")
}
