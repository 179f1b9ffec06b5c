package compatibility_test

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/container"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/eventloop"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/protocol/node"
)

// replayedState is what a host saves from cluster version 3 and the local API does not report.
type replayedState struct {
	AllocationKinds map[string]container.Kind `json:"allocation_kinds"`
	// HookStatuses is by host name, and ClosureProgress by open domain.
	HookStatuses    map[string]string                `json:"hook_statuses"`
	ClosureProgress map[string]epoch.ClosureProgress `json:"closure_progress"`
	// Entries holds the comparedEntries of a new snapshot, in CBOR's diagnostic notation.
	Entries map[string]string `json:"entries"`
	// ChangeCount is 0 before cluster version 4.
	ChangeCount uint64 `json:"change_count,omitempty"`
}

// comparedEntries names the entry kinds whose state has no complete accessor.
var comparedEntries = map[env.EntryKind]string{0x11: "peer_counts", 0x12: "deferral", 0x36: "closures", 0x40: "identity", 0x47: "unreported"}

func parseLog(t *testing.T, dataDirectory string) logformat.Contents {
	data, err := os.ReadFile(filepath.Join(dataDirectory, "state.log"))
	require.NoError(t, err)
	contents, err := logformat.ParsePrefix(data)
	require.NoError(t, err)
	return contents
}

// restoreNode restores the log of a stopped host into a node that never starts.
func restoreNode(t *testing.T, host *daemontest.Host) *node.Node {
	loop := eventloop.Start()
	t.Cleanup(loop.Stop)
	restored := node.New(node.Config{Block: host.Config.Block}, &env.Environment{
		Loop: loop, Random: rand.New(rand.NewPCG(0, 0)), Log: env.NewLog(nil), Logger: slog.New(slog.DiscardHandler), Counters: env.Counters{},
	}, nil)
	require.NoError(t, logformat.VisitEntries(parseLog(t, host.Config.Storage.DataDirectory).State.Entries, restored.Restore))
	return restored
}

func replayLog(t *testing.T, host *daemontest.Host) *replayedState {
	restored := restoreNode(t, host)
	state := &replayedState{
		AllocationKinds: map[string]container.Kind{}, HookStatuses: map[string]string{},
		ClosureProgress: map[string]epoch.ClosureProgress{}, Entries: map[string]string{},
	}
	state.ChangeCount, _ = restored.Allocator.GetChangeCount()
	allocations, _ := restored.Allocator.ListAllocations()
	for _, allocation := range allocations {
		state.AllocationKinds[allocation.ID] = allocation.Kind
	}
	for _, newest := range restored.Replica.Epochs() {
		state.ClosureProgress[newest.Domain.String()] = newest.Closure
		for _, member := range newest.Members {
			state.HookStatuses[member.Name] = newest.DecodeHookRecord().GetStatus(member.ID).String()
		}
	}
	restored.EmitSnapshot(func() {}, func(kind env.EntryKind, payload []byte) {
		if name, isCompared := comparedEntries[kind]; isCompared {
			var err error
			state.Entries[name], err = cbor.Diagnose(payload)
			require.NoError(t, err)
		}
	})
	return state
}
