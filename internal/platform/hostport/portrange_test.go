package hostport

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/testing/knownbug"
)

// checkCostBesidePortRange fails if another container's range of ports makes operation much more
// expensive. It counts heap allocations, which follow the number of listed rules and do not depend on the load.
func checkCostBesidePortRange(t *testing.T, operation func(small Owner, mappings []Mapping)) error {
	const portCount, maxRatio = 2000, 3
	netnstest.IsolateThread(t)
	directory := t.TempDir()
	small, smallMappings := createOwner(t, directory, "small", "10.32.0.1", 8080, 1)
	large, largeMappings := createOwner(t, directory, "large", "10.32.0.2", 20000, portCount)
	setMappings(t, small, smallMappings)
	countAllocations := func(otherMappings []Mapping) float64 {
		setMappings(t, large, otherMappings)
		return testing.AllocsPerRun(1, func() { operation(small, smallMappings) })
	}
	baseline, actual := countAllocations(largeMappings[:1]), countAllocations(largeMappings)
	if actual > maxRatio*baseline {
		return fmt.Errorf("the cost grows with another container's ports: %.0f allocations beside %d ports, and %.0f beside 1", actual, portCount, baseline)
	}
	return nil
}

// Every commit of another DEL (N539) or of another program (N544) during that listing restarts it.
func TestDeleteDoesNotListThePortRangeOfAnotherContainer(t *testing.T) {
	violation := checkCostBesidePortRange(t, func(small Owner, mappings []Mapping) {
		setMappings(t, small, nil)
		setMappings(t, small, mappings)
	})
	knownbug.ExpectFailure(t, "N539, N544", violation, "the cost grows")
}

// The gate's scan waits for ListDestinations.
func TestListingOfDestinationsDoesNotGrowWithAPortRange(t *testing.T) {
	violation := checkCostBesidePortRange(t, func(_ Owner, mappings []Mapping) {
		destinations, err := ListDestinations()
		require.NoError(t, err)
		require.Contains(t, destinations, mappings[0].Container.Addr())
	})
	knownbug.ExpectFailure(t, "N540", violation, "the cost grows")
}

// An idle daemon runs Repair every 2 s.
func TestRepairWithoutDamageDoesNotGrowWithAPortRange(t *testing.T) {
	violation := checkCostBesidePortRange(t, func(small Owner, _ []Mapping) {
		require.NoError(t, Repair(small.RuntimeDirectory, func(string, netip.Addr) bool { return true }))
	})
	knownbug.ExpectFailure(t, "N543", violation, "the cost grows")
}
