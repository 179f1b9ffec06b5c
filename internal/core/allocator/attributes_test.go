package allocator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
)

var webAttributes = Attributes{Name: "default/web", Namespace: Namespace{Path: "/run/netns/web", Inode: 7, Cookie: 70}, Kind: KindImported}

func (f *fixture) allocateWithAttributes(t *testing.T, id string, attributes Attributes) Allocation {
	allocation, err := f.Allocate(id)
	require.NoError(t, err)
	return f.SetAttributes(allocation, attributes)
}

// restoreInBoot returns the allocators that the log of f, and a snapshot of f, restore.
func (f *fixture) restoreInBoot(t *testing.T, boot Boot) []*fixture {
	snapshot := &fixture{}
	f.CaptureSnapshot(func() {}).EmitEntries(func(kind env.EntryKind, payload []byte) { snapshot.Append(kind, payload) })
	var all []*fixture
	for _, entries := range [][]logEntry{f.entries, snapshot.entries} {
		restored := newFixture(t)
		restored.EnableGate(func(bool) {})
		for _, entry := range entries {
			if entry.kind&env.ComponentMask == env.AttributeEntries {
				require.NoError(t, restored.RestoreAttributes(entry.kind, entry.payload))
			} else {
				require.NoError(t, restored.Restore(entry.kind, entry.payload))
			}
		}
		restored.SetBoot(boot)
		all = append(all, restored)
	}
	return all
}

func TestAttributesAndBootsSurviveARestart(t *testing.T) {
	f := newFixture(t, block.NewSpan(0, 8))
	f.SetBoot(1)
	f.allocateWithAttributes(t, "before saving", webAttributes)
	f.SaveAttributes()
	f.allocateWithAttributes(t, "returning", webAttributes)
	f.SetBoot(2)
	f.allocateWithAttributes(t, "returning", Attributes{})
	f.allocateWithAttributes(t, "repeated", webAttributes)
	require.Equal(t, uint64(len(f.entries)), f.allocateWithAttributes(t, "repeated", Attributes{}).Sequence)
	f.allocateWithAttributes(t, "plain", Attributes{})
	for _, restored := range f.restoreInBoot(t, 3) {
		for id, expected := range map[string]storedAttributes{
			"before saving": {Attributes: webAttributes, Boot: 1}, "returning": {Attributes: Attributes{Name: webAttributes.Name, Kind: KindImported}, Boot: 2},
			"repeated": {Attributes: webAttributes, Boot: 2}, "plain": {Attributes: Attributes{Kind: KindPlain}, Boot: 2},
		} {
			allocation, _ := restored.LookupID(id)
			require.Equal(t, expected, storedAttributes{Attributes: allocation.Attributes, Boot: allocation.Boot}, id)
		}
	}
}

func TestLogHasOnlyVersion1EntriesUntilSaveAttributes(t *testing.T) {
	f := newFixture(t, block.NewSpan(0, 8))
	f.SetBoot(1)
	f.allocateWithAttributes(t, "web", webAttributes)
	f.CaptureSnapshot(func() {}).EmitEntries(func(kind env.EntryKind, payload []byte) { f.Append(kind, payload) })
	require.False(t, slices.ContainsFunc(f.entries, func(entry logEntry) bool { return entry.kind&env.ComponentMask != env.AllocatorEntries }))

	f = newFixture(t, block.NewSpan(0, 8))
	f.allocateWithAttributes(t, "web", webAttributes)
	for _, restored := range f.restoreInBoot(t, 2) {
		allocation, _ := restored.LookupID("web")
		require.Equal(t, Boot(2), allocation.Boot, "an unknown boot must not look like an earlier one")
	}
}

func TestKindIsThatOfTheFirstRequest(t *testing.T) {
	const holdID, dockerID = "releasing/10.0.0.2/7/run/netns/web", "docker/ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	f := newFixture(t, block.NewSpan(0, 8))
	f.SaveAttributes()
	expected := map[string]Kind{holdID: KindPlain, dockerID: KindPlain, "cni/web": KindPlain, "cni/pods/web/eth0": KindCNI}
	for id := range expected {
		f.allocateWithAttributes(t, id, Attributes{Kind: SelectAPIKind(id, false)})
		f.allocateWithAttributes(t, id, Attributes{Kind: KindDocker})
	}
	for _, restored := range f.restoreInBoot(t, 1) {
		for id, kind := range expected {
			allocation, _ := restored.LookupID(id)
			require.Equal(t, kind, allocation.Kind, id)
		}
	}
}

func TestKindOfALogWithoutKinds(t *testing.T) {
	for id, expected := range map[string]Kind{
		"releasing/10.0.0.2/7/run/netns/web": KindVersion1Hold, "releasing/web-1": KindPlain,
		"docker/ABCDEFGHIJKLMNOPQRSTUVWXYZ": KindDocker, "docker/web": KindPlain, "shop/web": KindImported,
	} {
		f := newFixture(t, block.NewSpan(0, 8))
		require.NoError(t, f.Restore(entryAssign, encodeAssignment(nil, id, 2)))
		require.NoError(t, f.RestoreAttributes(entryAttributes, append(encodeOffset(nil, 2), codec.Encode(storedAttributes{IsImported: expected == KindImported})...)))
		allocation, _ := f.LookupID(id)
		require.Equal(t, expected, allocation.Kind, id)
	}
}
