package allocator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/container"
	"ringlet/internal/core/env"
)

var webAttributes = Attributes{Name: "default/web", Namespace: Namespace{Path: "/run/netns/web", Inode: 7, Cookie: 70}, Kind: container.KindImported}

func (f *fixture) allocateWithAttributes(t *testing.T, id string, attributes Attributes) Allocation {
	allocation, err := f.Allocate(Request{ID: id})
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
		restored.Quarantine.EnableGate(func(bool) {})
		for _, entry := range entries {
			require.NoError(t, restored.Restore(entry.kind, entry.payload))
		}
		restored.SetBoot(boot)
		all = append(all, restored)
	}
	return all
}

func TestAttributesAndBootsSurviveARestart(t *testing.T) {
	f := newFixture(t, block.NewSpan(0, 8))
	f.SetBoot(1)
	f.allocateWithAttributes(t, "first boot", webAttributes)
	f.allocateWithAttributes(t, "returning", webAttributes)
	f.SetBoot(2)
	f.allocateWithAttributes(t, "returning", Attributes{})
	f.allocateWithAttributes(t, "repeated", webAttributes)
	require.Equal(t, uint64(len(f.entries)), f.allocateWithAttributes(t, "repeated", Attributes{}).Sequence)
	f.allocateWithAttributes(t, "plain", Attributes{})
	for _, restored := range f.restoreInBoot(t, 3) {
		for id, expected := range map[string]storedAttributes{
			"first boot": {Attributes: webAttributes, Boot: 1}, "returning": {Attributes: Attributes{Name: webAttributes.Name, Kind: container.KindImported}, Boot: 2},
			"repeated": {Attributes: webAttributes, Boot: 2}, "plain": {Attributes: Attributes{Kind: container.KindPlain}, Boot: 2},
		} {
			allocation, _ := restored.LookupID(id)
			require.Equal(t, expected, storedAttributes{Attributes: allocation.Attributes, Boot: allocation.Boot}, id)
		}
	}
}

// A log of cluster version 1 has no boot.
func TestUnknownBootCountsAsTheCurrentOne(t *testing.T) {
	f := newFixture(t, block.NewSpan(0, 8))
	f.allocateOffset(t, "web")
	for _, restored := range f.restoreInBoot(t, 2) {
		allocation, _ := restored.LookupID("web")
		require.Equal(t, Boot(2), allocation.Boot, "an unknown boot must not look like an earlier one")
	}
}

func TestKindIsThatOfTheFirstRequest(t *testing.T) {
	const holdID, dockerID = "releasing/10.0.0.2/7/run/netns/web", "docker/ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	f := newFixture(t, block.NewSpan(0, 8))
	expected := map[string]container.Kind{holdID: container.KindPlain, dockerID: container.KindPlain, "cni/web": container.KindPlain, "cni/pods/web/eth0": container.KindCNI}
	for id := range expected {
		f.allocateWithAttributes(t, id, Attributes{Kind: container.SelectAPIKind(id, false)})
		f.allocateWithAttributes(t, id, Attributes{Kind: container.KindDocker})
	}
	for _, restored := range f.restoreInBoot(t, 1) {
		for id, kind := range expected {
			allocation, _ := restored.LookupID(id)
			require.Equal(t, kind, allocation.Kind, id)
		}
	}
}

func TestKindOfALogWithoutKinds(t *testing.T) {
	for id, expected := range map[string]container.Kind{
		"releasing/10.0.0.2/7/run/netns/web": container.KindVersion1Hold, "releasing/web-1": container.KindPlain,
		"docker/ABCDEFGHIJKLMNOPQRSTUVWXYZ": container.KindDocker, "docker/web": container.KindPlain, "shop/web": container.KindImported,
	} {
		f := newFixture(t, block.NewSpan(0, 8))
		require.NoError(t, f.Restore(entryAssign, encodeAssignment(nil, id, 2)))
		require.NoError(t, f.Restore(entryAttributes, append(encodeOffset(nil, 2), codec.Encode(storedAttributes{IsImported: expected == container.KindImported})...)))
		allocation, _ := f.LookupID(id)
		require.Equal(t, expected, allocation.Kind, id)
	}
}
