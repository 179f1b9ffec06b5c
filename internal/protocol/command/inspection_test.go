package command

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/overlap"
	"ringlet/internal/protocol/audit"
)

func createRunner() *Runner { return &Runner{environment: &env.Environment{Counters: env.Counters{}}} }

func TestOverlapThatNoFlagOverridesIsReportedFirst(t *testing.T) {
	added, ipv6 := block.Change{AddedBlock: &block.Block{}}, block.Change{IPv6Prefix: netip.MustParsePrefix("fd00::/64")}
	for name, test := range map[string]struct {
		request  PlanRequest
		kind     overlap.Kind
		expected advice.Cause
	}{
		"block, route":            {PlanRequest{Change: added}, overlap.Route, advice.CauseRouteOverlap},
		"IPv6, route":             {PlanRequest{Change: ipv6}, overlap.Route, advice.CauseRouteOverlap},
		"block, address":          {PlanRequest{Change: added}, overlap.InterfaceAddress, advice.CauseOverlap},
		"routed block, route":     {PlanRequest{Change: added, AllowsRouted: true}, overlap.Route, ""},
		"routed block, address":   {PlanRequest{Change: added, AllowsRouted: true}, overlap.InterfaceAddress, advice.CauseOverlap},
		"existing block, address": {PlanRequest{}, overlap.InterfaceAddress, ""},
		"existing block, network": {PlanRequest{}, overlap.InterfaceNetwork, advice.CauseOverlap},
	} {
		inspections := []audit.Inspection{{Overlaps: overlap.Findings{{Kind: overlap.Route}}}, {Overlaps: overlap.Findings{{Kind: test.kind}}}}
		err := createRunner().checkOverlaps(inspections, test.request.getToleratedOverlap())
		require.Equal(t, test.expected == "", err == nil, name)
		if err != nil {
			require.Equal(t, test.expected, api.ConvertError(err).Cause, name)
		}
	}
}

func TestOneOutdatedHostPreventsARaise(t *testing.T) {
	hosts := []api.Host{{Name: "outdated"}, {Name: "second"}, {Name: "third"}}
	require.NoError(t, createRunner().checkUpgraded(&api.ClusterVersion{}, hosts))
	require.ErrorContains(t, createRunner().checkUpgraded(&api.ClusterVersion{Outdated: hosts[:1]}, hosts), `"outdated"; upgrade them first`)
}

func TestListCountsTheElementsThatItOmits(t *testing.T) {
	listed := strings.Repeat("0, ", maxListedCount-1) + "0"
	for count, expected := range map[int]string{0: "none", maxListedCount: listed, maxListedCount + 1: listed + ", and 1 more"} {
		require.Equal(t, expected, formatList("%d", make([]int, count)))
	}
}

func TestHostWithARestrictedScanIsUnchecked(t *testing.T) {
	inspections := []audit.Inspection{{Host: api.Host{Name: "a-1"}}, {Host: api.Host{Name: "a-2"}, Restriction: "unprivileged"}}
	require.Equal(t, []api.UncheckedHost{{Host: inspections[1].Host, Reason: "unprivileged"}}, listUnchecked(&audit.Survey{}, inspections))
}

// CheckSandboxes exposes checkSandboxes to the tests that need a simulated cluster.
func (r *Runner) CheckSandboxes(inspections []audit.Inspection) error {
	return r.checkClosedSuccessorScans(inspections)
}
