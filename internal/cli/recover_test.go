package cli_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/daemon/daemontest"
)

func TestRecoverChangesNothingWithoutACompleteInventory(t *testing.T) {
	t.Parallel()
	host := daemontest.StartCluster(t, testCIDR, "a-1")[0]
	for program, expected := range map[string]string{
		"echo a-1; exit 3":         "exit status 3",
		"false; echo a-1":          "exit status 1",
		"(echo a-1; exit 4) | cat": "exit status 4",
		"echo":                     "lists no machine",
		"/nonexistent/inventory":   "exit status 127",
		`printf 'a\0-\0001\0'`:     "not UTF-8",
		"yes a-1":                  "exceeds",
	} {
		require.Contains(t, runOnHost(t, host, 1, "recover", "--inventory-command", program), expected)
	}
	require.Regexp(t, `inventory lacks.*\n +site a +a-1`, runOnHost(t, host, 2, "recover", "--inventory-command", "echo a-1.example.com", "--timeout", "0s"))
}

func TestRecoverOnTheLastOfTwoHosts(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2")
	address := hosts[0].MustAllocate("web")
	hosts[1].Stop()
	require.Regexp(t, `voters are in the inventory but silent.*\n +site a`, runOnHost(t, hosts[0], 2, "recover", "--inventory-command", `printf 'a-1\na-2\n'`, "--timeout", "0s"))

	program := fmt.Sprintf("cat '%s'", writeTemporaryFile(t, "\ufeff# exported today\r\n\r\n  A-1 \r\n"))
	result := decodeOutput[api.RecoverResult](t, runOnHost(t, hosts[0], 0, "recover", "--inventory-command", program, "--json"))
	require.Equal(t, []string{"a"}, result.ClosedSites)
	hosts[0].WaitUntil("the whole block", func(overview api.Overview) bool { return overview.OwnedCount == 4096 })
	require.Equal(t, address, hosts[0].ListAddresses()["web"])
}
