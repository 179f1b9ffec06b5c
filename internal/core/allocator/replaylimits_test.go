package allocator

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/container"
	"ringlet/internal/core/quarantine"
)

func TestNamespacePathThatIsNotUTF8SurvivesARestart(t *testing.T) {
	expected := Attributes{Namespace: Namespace{Path: "/run/netns/caf\xe9", Inode: 7}, Kind: container.KindPlain}
	f := newFixture(t, block.NewSpan(0, 8))
	f.allocateWithAttributes(t, "current", expected)
	// The library's default decoder validates strings, as that of earlier releases does.
	require.NoError(t, cbor.Unmarshal(f.entries[len(f.entries)-1].payload[offsetBytes:], new(any)))
	earlier := f.allocateWithAttributes(t, "earlier release", expected)
	f.Append(entryAttributes, append(encodeOffset(nil, earlier.Offset), codec.Encode(storedAttributes{Attributes: expected})...))
	for _, restored := range f.restoreInBoot(t, 1) {
		for _, id := range []string{"current", "earlier release"} {
			allocation, _ := restored.LookupID(id)
			require.Equal(t, expected, allocation.Attributes, id)
		}
	}
}

func TestReplayIgnoresAGatedOffsetOfADroppedBlock(t *testing.T) {
	f := newFixture(t, block.NewSpan(0, 8))
	f.Quarantine.EnableGate(func(bool) {})
	f.quarantined.AddRelease(quarantine.Release{ID: "released", Offset: f.Plan().Size() + 1, Attributes: webAttributes})
	for _, restored := range f.restoreInBoot(t, 1) {
		require.Zero(t, restored.Counts().Gated)
		require.Equal(t, 8, restored.Counts().Owned)
	}
}
