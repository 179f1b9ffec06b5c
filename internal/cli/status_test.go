package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
)

// The explanation of the site that decides the address plan is longer than that of its hosts.
func TestStatusListsAnUnreachableSiteOnce(t *testing.T) {
	const explanation = `no quorum of site "b"`
	report := api.HostReport{Missing: "quorum", Explanation: explanation}
	report.Site = "b"
	overview := api.Overview{
		Sites:            []api.Site{{Name: "b", QuorumError: explanation + "; the address plan cannot change"}},
		UnreachableHosts: []api.HostReport{report, report},
	}
	var output strings.Builder
	require.NoError(t, (&application{output: &output}).printResult(overview, func(text *printer) { printOverview(text, overview) }))
	require.Equal(t, 1, strings.Count(output.String(), explanation), output.String())
}

func TestLoggedIdentityIsAnArgumentOfReclaim(t *testing.T) {
	expected := hostid.ID{Domain: 0xabc, Epoch: 7, Node: 0xdef}
	var output strings.Builder
	logger, err := (&daemonFlags{logLevel: "info", logFormat: "json"}).newLogger(&output)
	require.NoError(t, err)
	logger.Info("a member changed state", "identity", expected)
	var line struct{ Identity string }
	require.NoError(t, json.Unmarshal([]byte(output.String()), &line))
	parsed, err := hostid.Parse(line.Identity)
	require.NoError(t, err)
	require.Equal(t, expected, parsed)
}

func TestStatusExplainsAFailedSeedToUsersOfTheChart(t *testing.T) {
	overview := api.Overview{PeerProblems: []api.PeerProblem{{Endpoint: "192.0.2.1:6790", Message: "refused"}}}
	var output strings.Builder
	printText := func(text *printer) { printOverview(text, overview) }
	require.NoError(t, (&application{output: &output}).printResult(overview, printText))
	require.Contains(t, output.String(), "while that seed restarts")
	require.Contains(t, output.String(), "extraSeeds")
}

func TestUsedShareIgnoresAddressesThatArrivedAfterTheLastReport(t *testing.T) {
	joined := api.Site{OwnedCount: 256}
	require.Equal(t, "unknown", formatUsedShare(joined))
	grown := api.Site{OwnedCount: 4000, AllocatedEstimate: 100, FreeEstimate: 900}
	require.Equal(t, "~10.0%", formatUsedShare(grown))
	// Only the free count of a small site is known elsewhere.
	small := api.Site{OwnedCount: 1000, FreeEstimate: 700, IsFreeUnknown: true, IsFreeAveraged: true}
	require.Equal(t, "~20.0%", formatUsedShare(sumSites([]api.Site{grown, small})))
}

func TestStatusShowsNoMoreFreeAddressesThanAPoolHas(t *testing.T) {
	estimate := 257
	pools := []api.PoolStatus{{Size: 256, ReachableFreeCount: &estimate}}
	var output strings.Builder
	require.NoError(t, (&application{output: &output}).printResult(pools, func(text *printer) { printPoolStatus(text, pools) }))
	require.Contains(t, output.String(), "about 256 of 256 free")
}
