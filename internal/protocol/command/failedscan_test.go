package command_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func TestUnusedBlockIsAddedAlthoughAHostCannotScan(t *testing.T) {
	_, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	sites[0][2].Kernel.FailsScans = true
	added, err := block.New(netip.MustParsePrefix("10.200.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "K26", sites[0][0].ChangePlan(block.Change{AddedBlock: &added}).Wait().Err,
		"have no complete scan")
}
