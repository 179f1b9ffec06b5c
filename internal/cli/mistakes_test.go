package cli_test

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/cli"
	"ringlet/internal/daemon/daemontest"
)

func captureDiagnostics(t *testing.T, runtimeDirectory string, arguments ...string) (exitCode int, text string) {
	var diagnostics strings.Builder
	exitCode = cli.Run(t.Context(), append(arguments, "--runtime-dir", runtimeDirectory, "--config", os.DevNull), nil, io.Discard, &diagnostics)
	return exitCode, diagnostics.String()
}

func TestInitWaitsForAStartingDaemon(t *testing.T) {
	t.Parallel()
	host := daemontest.NewHost(t, "a-1", testCIDR).Start()
	// A late link stands for a late socket, and is independent of the daemon's start time.
	link, linkResult := t.TempDir()+"/run", make(chan error, 1)
	time.AfterFunc(100*time.Millisecond, func() { linkResult <- os.Symlink(host.Config.Storage.RuntimeDirectory, link) })
	require.Regexp(t, `(?s)with 1 host.*second cluster`, runCommand(t, 0, "init", "--runtime-dir", link, "--config", os.DevNull))
	require.NoError(t, <-linkResult)
}

func TestReleaseReportsAnUnknownIDAndSucceeds(t *testing.T) {
	t.Parallel()
	host := daemontest.StartCluster(t, testCIDR, "a-1")[0]
	exitCode, diagnostics := captureDiagnostics(t, host.Config.Storage.RuntimeDirectory, "release", host.MustAllocate("web-1").String())
	require.Zero(t, exitCode)
	require.Contains(t, diagnostics, "no allocation of this host has the ID")
	require.Len(t, host.ListAddresses(), 1)

	exitCode, diagnostics = captureDiagnostics(t, host.Config.Storage.RuntimeDirectory, "release", "web-1")
	require.Zero(t, exitCode)
	require.Empty(t, diagnostics)
	require.Empty(t, host.ListAddresses())
}

func TestImportDoesNotFinishWhileAHostIsRefused(t *testing.T) {
	t.Parallel()
	seed := daemontest.NewHost(t, "a-1", testCIDR).Start()
	daemontest.NewHost(t, "a-2", "10.32.0.0/19", seed).Start()
	seed.WaitUntil("a refusal", func(overview api.Overview) bool { return len(overview.PeerProblems) > 0 })
	require.Equal(t, 1, strings.Count(runOnHost(t, seed, 0, "status"), "10.32.0.0/19"))
	require.Regexp(t, `were refused \(1\)\n.*"a-2"`, runOnHost(t, seed, 0, "init", "--import"))
	runOnHost(t, seed, 0, "import", "--empty")
	require.Regexp(t, `was refused.*"a-2"`, runOnHost(t, seed, 1, "import", "--finish"))
	require.Equal(t, "importing", seed.GetOverview().State)
	runOnHost(t, seed, 0, "import", "--finish", "--force")
	seed.WaitUntilServing()
}

// A search by name would report that no allocation is recorded.
func TestAnAddressIsNotSearchedAsAName(t *testing.T) {
	t.Parallel()
	host := daemontest.StartCluster(t, testCIDR, "a-1")[0]
	address := host.MustAllocate("web-1").String()
	for expected, arguments := range map[string][]string{
		"`ringlet history " + address + "`": {"explain", address},
		"is not an IP address":              {"history", address + ":80"},
	} {
		exitCode, diagnostics := captureDiagnostics(t, host.Config.Storage.RuntimeDirectory, arguments...)
		require.Equal(t, 1, exitCode)
		require.Contains(t, diagnostics, expected)
	}
}

func TestRefusedPoolNamesThePoolListing(t *testing.T) {
	t.Parallel()
	host := daemontest.StartCluster(t, testCIDR, "a-1")[0]
	_, diagnostics := captureDiagnostics(t, host.Config.Storage.RuntimeDirectory, "pool", "add", "payments", "192.0.2.0/24")
	require.Contains(t, diagnostics, "`ringlet pool list`")
}
