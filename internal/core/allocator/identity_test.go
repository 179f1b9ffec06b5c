package allocator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
)

func TestIdentityLastsAsLongAsItsAllocation(t *testing.T) {
	f := newFixture(t, block.NewSpan(2, 3))
	startContainer := func() uint64 {
		allocation, err := f.Allocate(Request{ID: "web"})
		require.NoError(t, err)
		return f.SetAttributes(allocation, Attributes{}).Identity
	}
	require.Zero(t, startContainer())
	require.Positive(t, f.EnableIdentities(100))
	first := startContainer()
	require.Greater(t, first, uint64(100))
	f.Release("web")
	second := startContainer()
	require.NotContains(t, []uint64{0, first}, second)

	var snapshot []logEntry
	f.CaptureSnapshot(func() {}).EmitEntries(func(kind env.EntryKind, payload []byte) {
		snapshot = append(snapshot, logEntry{kind, append([]byte{}, payload...)})
	})
	for _, entries := range [][]logEntry{f.entries, snapshot} {
		restarted := newFixture(t)
		for _, entry := range entries {
			require.NoError(t, restarted.Restore(entry.kind, entry.payload))
		}
		require.Zero(t, restarted.EnableIdentities(200))
		allocation, _ := restarted.LookupID("web")
		require.Equal(t, second, allocation.Identity)
	}
}

// The bytes are a stored format. Never change them.
func TestStoredIdentityIsRead(t *testing.T) {
	var allocation Allocation
	require.NoError(t, decodeAttributes([]byte("\xa2\x01\x63web\x17\x1b\x01\x02\x03\x04\x05\x06\x07\x08"), &allocation))
	require.Equal(t, Attributes{Name: "web", Identity: 0x0102030405060708}, allocation.Attributes)
}
