package epoch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
)

// replaceOnlyMember returns a successor of previous whose only member is a new node with machineID.
func replaceOnlyMember(previous *Epoch, machineID string) *Epoch {
	next := &Epoch{Domain: 1, Number: previous.Number + 1, Extensions: previous.Extensions}
	next.Members = []*Member{{ID: hostid.ID{Domain: 1, Node: hostid.Node(next.Number)}, MachineID: machineID}}
	next.recordFormerMachines(previous)
	return next
}

// createEpochAfterDepartures has had members with the machine IDs "m0" to "mCOUNT", one after another.
func createEpochAfterDepartures(count int) *Epoch {
	newest := &Epoch{}
	for index := range count + 1 {
		newest = replaceOnlyMember(newest, fmt.Sprint("m", index))
	}
	return newest
}

func TestEpochKeepsTheLatestFormerMachineIDsInBoundedSpace(t *testing.T) {
	const departureCount = HistoryLength + 1000
	newest := createEpochAfterDepartures(departureCount)
	for index, expected := range map[int]bool{departureCount - HistoryLength + 1: true, departureCount: true, departureCount + 1: false} {
		machineID := fmt.Sprint("M", index)
		next := replaceOnlyMember(newest, machineID)
		require.Equal(t, expected, FindSharedMachineIDs([]*Epoch{next})[machineID], machineID)
		require.Less(t, len(codec.Encode(newest.ComputeDelta(next))), 400)
	}
	require.Less(t, len(codec.Encode(newest)), 80<<10)
}

func TestRecordedMachineIDStaysSharedWithoutAFormerMember(t *testing.T) {
	newest := createEpochAfterDepartures(0)
	newest.SharedMachineIDs = []string{"m0"}
	require.True(t, FindSharedMachineIDs([]*Epoch{newest})["m0"])
}

func TestNodeSharesNoMachineIDWithItsOwnFormerIdentity(t *testing.T) {
	rejoined := &Epoch{Domain: 2, Members: []*Member{{ID: hostid.ID{Domain: 2, Node: 1}, MachineID: "m0"}}}
	require.Empty(t, FindSharedMachineIDs([]*Epoch{createEpochAfterDepartures(2), rejoined}))
}

func TestMachineIDsThatOneListEntryMatchesAreShared(t *testing.T) {
	newest := &Epoch{}
	for index, machineID := range []string{"Rack/7", "rack:7", "東京-07", "大阪-07", "", ""} {
		newest.Members = append(newest.Members, &Member{ID: hostid.ID{Node: hostid.Node(index + 1)}, MachineID: machineID})
	}
	require.Equal(t, map[string]bool{"Rack/7": true, "rack:7": true}, FindSharedMachineIDs([]*Epoch{newest}))
}
