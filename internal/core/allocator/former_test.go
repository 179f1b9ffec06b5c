package allocator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
)

// allocateAndRelease returns the offset that request had.
func (f *fixture) allocateAndRelease(t *testing.T, request Request) block.Offset {
	allocation, err := f.Allocate(request)
	require.NoError(t, err)
	f.SetAttributes(allocation, Attributes{Name: request.Name, Network: request.Network})
	f.Release(request.ID)
	return allocation.Offset
}

func (f *fixture) restoreInNextBoot(t *testing.T, usesSnapshot bool) *fixture {
	next := newFixture(t)
	restore := func(kind env.EntryKind, payload []byte) { require.NoError(t, next.Restore(kind, payload)) }
	if usesSnapshot {
		f.CaptureSnapshot(func() {}).EmitEntries(restore)
	} else {
		for _, entry := range f.entries {
			restore(entry.kind, entry.payload)
		}
	}
	next.SetBoot(f.GetBoot() + 1)
	require.NoError(t, next.CheckInvariants())
	return next
}

func TestOnlyTheSameContainerGetsItsFormerAddressAfterABoot(t *testing.T) {
	const attachment = "cni/pods/first/eth0"
	for name, test := range map[string]struct {
		earlier, later Request
		isKept         bool
	}{
		"container ID":       {Request{ID: attachment}, Request{ID: attachment}, true},
		"imported container": {Request{ID: attachment}, Request{ID: attachment, Name: "web"}, true},
		"pod":                {Request{ID: attachment, Name: "a/web"}, Request{ID: "cni/pods/second/eth0", Name: "a/web"}, true},
		"Docker":             {Request{ID: "a", Name: "web", Network: "pool"}, Request{ID: "b", Name: "web", Network: "pool"}, true},
		"another container":  {Request{ID: attachment}, Request{ID: "cni/pods/second/eth0"}, false},
		"another interface":  {Request{ID: attachment, Name: "web"}, Request{ID: "cni/pods/first/net1", Name: "web"}, false},
		"another pool":       {Request{ID: "a", Name: "web", Network: "pool"}, Request{ID: "b", Name: "web", Network: "other"}, false},
		"plain ID":           {Request{ID: "web", Name: "web"}, Request{ID: "web", Name: "web"}, false},
		"another subnet":     {Request{ID: attachment}, Request{ID: attachment, Allowed: block.NewSet(block.NewSpan(5, 9))}, false},
	} {
		for _, usesSnapshot := range []bool{false, true} {
			f := newFixture(t, block.NewSpan(2, 10))
			f.SetBoot(1)
			// The first address is then every other request's choice.
			f.allocateAndRelease(t, Request{ID: "filler"})
			former := f.allocateAndRelease(t, test.earlier)
			f.now += 2 * reuseDelay
			actual, err := f.restoreInNextBoot(t, usesSnapshot).Allocate(test.later)
			require.NoError(t, err)
			require.Equal(t, test.isKept, actual.Offset == former, name)
		}
	}
}

func TestFormerAddressIsNeitherHeldBackNorTakenFromItsNextHolder(t *testing.T) {
	request := Request{ID: "cni/pods/first/eth0"}
	f := newFixture(t, block.NewSpan(2, 4))
	f.SetBoot(1)
	earliest := f.allocateAndRelease(t, request)
	former := f.allocateAndRelease(t, request)
	require.NotEqual(t, earliest, former, "within one boot, the reuse delay applies")

	f = f.restoreInNextBoot(t, false)
	require.EqualValues(t, earliest, f.allocateOffset(t, "second"))
	require.EqualValues(t, former, f.allocateOffset(t, "third"))
	_, err := f.Allocate(request)
	require.ErrorIs(t, err, ErrNoSpace)
}

func TestSnapshotDropsAnExpiredFormerHolder(t *testing.T) {
	f := newFixture(t, block.NewSpan(2, 10))
	f.allocateAndRelease(t, Request{ID: "cni/pods/first/eth0"})
	require.Len(t, f.CaptureSnapshot(func() {}).formers, 1)
	f.now += formerRetention + 1
	require.Empty(t, f.CaptureSnapshot(func() {}).formers)
	require.Empty(t, f.formers.byKey)
}

func TestFailedReturnSurvivesARestart(t *testing.T) {
	request := Request{ID: "cni/pods/first/eth0", Name: "web", AwaitsFormer: true}
	f := newFixture(t, block.NewSpan(2, 10))
	f.SetBoot(1)
	f.allocateAndRelease(t, Request{ID: "filler"})
	former := f.allocateAndRelease(t, request)
	f.SetBoot(2)
	require.Equal(t, former, f.allocateAndRelease(t, request))
	for _, restored := range f.restoreInBoot(t, 2) {
		_, err := restored.Allocate(request)
		require.Equal(t, &FormerAddressError{former}, err)
	}
}
