package containers

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// leakedContainer has an ID of the form that runtimes generate.
var leakedContainer = pluginCall{containerID: strings.Repeat("d", 64)}

// collectGarbage runs ringlet gc without a minimum age and returns the released addresses.
func (h *host) collectGarbage(input string, flags ...string) (addresses []string) {
	h.t.Helper()
	command := newCommand(h.formatCommand(append([]string{"gc", "--json", "--min-age", "0s"}, flags...)...)...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(h.t, err, "%s", output)
	var report struct{ Released []struct{ Address string } }
	require.NoError(h.t, json.Unmarshal(output, &report))
	for _, released := range report.Released {
		addresses = append(addresses, released.Address)
	}
	return addresses
}

// A host reboots 50 times; its containers get new IDs and no DEL arrives.
func TestGCCommandRecoversTheLeaksOfReboots(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, fleetBlock)
	var leaked []string
	for bootIndex := range 50 {
		leaked = append(leaked, host.addContainer(pluginCall{containerID: fmt.Sprint("boot", bootIndex)}))
		host.rebootMachine()
	}
	expected := map[string]string{"cni/pods/web/eth0": host.addContainer(webContainer)}
	require.ElementsMatch(t, leaked, host.collectGarbage("web\n", "--list", "-", "--network", "pods", "--dry-run"))
	require.ElementsMatch(t, leaked, host.collectGarbage("web\n", "--list", "-", "--network", "pods"))
	host.rebootMachine()
	require.Equal(t, expected, host.listAllocations())
}

// An allocation is made after the list was taken, or the list is absent.
func TestGCCommandKeepsAnAllocationNewerThanTheList(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, fleetBlock)
	host.addContainer(webContainer)
	listPath := filepath.Join(t.TempDir(), "live.txt")
	require.Error(t, newCommand(host.formatCommand("gc", "--list", listPath, "--network", "pods", "--min-age", "0s")...).Run())
	writeFile(t, listPath, "web\n")
	host.addContainer(pluginCall{containerID: "new"})
	require.Contains(t, host.runRinglet("gc", "--list", listPath, "--network", "pods"), "1 too recent")
	require.Empty(t, host.collectGarbage("", "--list", listPath, "--network", "pods"))
	require.Len(t, host.listAllocations(), 2)
}
