package gc

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/runtimetest"
)

var defaultOptions = Options{MinAge: DefaultMinAge}

// newStore returns a store in which each of ids was allocated an hour ago.
func newStore(t *testing.T, ids ...string) (*runtimetest.Host, *LocalStore) {
	host := runtimetest.NewHost(t)
	for _, id := range ids {
		host.MustAllocate(t, id)
	}
	host.AdvanceClock(time.Hour)
	return host, NewLocalStore(host, 0, slog.New(slog.DiscardHandler))
}

func newListSource(t *testing.T, content string, networks ...string) ListSource {
	path := filepath.Join(t.TempDir(), "live.txt")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	return ListSource{File: file, Networks: networks}
}

func formatID(containerID string) string { return "cni/pods/" + containerID + "/eth0" }

func TestOnlyCoveredUnlistedAllocationsAreReleased(t *testing.T) {
	kept := []string{formatID("live"), "cni/other/dead/eth0", "docker/A", "interface/10.32.0.9", "manual"}
	host, store := newStore(t, append(kept, formatID("dead"))...)

	report, err := CollectGarbage(t.Context(), store, newListSource(t, "live\n", "pods"), Options{DryRun: true})
	require.NoError(t, err)
	require.Len(t, report.Released, 1)
	require.Len(t, host.ListIDs(), 6)

	report, err = CollectGarbage(t.Context(), store, newListSource(t, "live\n", "pods"), defaultOptions)
	require.NoError(t, err)
	require.Equal(t, Report{Released: report.Released[:1], LiveCount: 1, OtherCount: 4}, report)
	require.Equal(t, kept, host.ListIDs())
	require.True(t, host.IsDurable())
}

func TestListWithoutNetworksCoversAPIAllocations(t *testing.T) {
	kept := []string{"web 1", "#2", formatID("a"), "docker/A"}
	host, store := newStore(t, append(kept, "web")...)
	_, err := CollectGarbage(t.Context(), store, newListSource(t, "web 1\n#2"), defaultOptions)
	require.NoError(t, err)
	require.Equal(t, kept, host.ListIDs())
}

// No runtime lists the IDs that an import generates, although their addresses are in use.
func TestListKeepsIDsGeneratedByImport(t *testing.T) {
	kept := []string{"web", "interface/10.32.0.1", "imported/10.32.0.2"}
	host, store := newStore(t, append(kept, "ended")...)
	_, err := CollectGarbage(t.Context(), store, newListSource(t, "web"), defaultOptions)
	require.NoError(t, err)
	require.Equal(t, kept, host.ListIDs())
}

func TestListToleratesFormattingAndAbbreviation(t *testing.T) {
	kept := []string{formatID("first"), formatID(strings.Repeat("ab", 32)), formatID("last")}
	host, store := newStore(t, append(kept, formatID(strings.Repeat("cd", 32)))...)
	_, err := CollectGarbage(t.Context(), store, newListSource(t, "\ufefffirst\r\n\r\n# a comment\r\n  ABABABABABAB \r\ncd\r\nlast", "pods"), defaultOptions)
	require.NoError(t, err)
	require.Equal(t, kept, host.ListIDs())
}

// A host reboots 50 times; its containers get new IDs and no DEL arrives.
func TestHeldCountReturnsToLiveCountAfterReboots(t *testing.T) {
	host, store := newStore(t)
	var liveIDs []string
	for bootIndex := range 50 {
		liveIDs = nil
		for containerIndex := range 5 {
			liveIDs = append(liveIDs, fmt.Sprintf("boot%d-%d", bootIndex, containerIndex))
			host.MustAllocate(t, formatID(liveIDs[containerIndex]))
		}
		host.AdvanceClock(time.Hour)
	}
	report, err := CollectGarbage(t.Context(), store, newListSource(t, strings.Join(liveIDs, "\n"), "pods"), defaultOptions)
	require.NoError(t, err)
	require.Equal(t, 5, report.LiveCount)
	require.Len(t, host.ListIDs(), 5)
}

// racingSource calls afterRead between reading the live set and applying it.
type racingSource struct {
	Source
	afterRead func()
}

func (s racingSource) ReadLiveSet(ctx context.Context) (LiveSet, error) {
	defer s.afterRead()
	return s.Source.ReadLiveSet(ctx)
}

// An allocation is made, or repeated, between taking the list and applying it.
func TestAllocationDuringCollectionSurvives(t *testing.T) {
	host, store := newStore(t, "live", "repeated", "recreated", "dead")
	source := racingSource{newListSource(t, "live"), func() {
		host.Allocator().Release("recreated")
		for _, id := range []string{"repeated", "recreated", "new"} {
			host.MustAllocate(t, id)
		}
		host.AdvanceClock(time.Hour)
	}}
	report, err := CollectGarbage(t.Context(), store, source, Options{})
	require.NoError(t, err)
	require.Equal(t, 2, report.RecentCount)
	require.Equal(t, []string{"live", "repeated", "recreated", "new"}, host.ListIDs())
}

// The list is a file that is older than an allocation.
func TestAllocationNewerThanTheListSurvives(t *testing.T) {
	for _, listAge := range []time.Duration{2 * time.Hour, time.Hour - time.Minute} {
		host, store := newStore(t, "live", "newer")
		source := newListSource(t, "live")
		require.NoError(t, os.Chtimes(source.File.Name(), time.Time{}, time.Now().Add(-listAge)))
		report, err := CollectGarbage(t.Context(), store, source, defaultOptions)
		require.NoError(t, err)
		require.Equal(t, 1, report.RecentCount)
		require.Len(t, host.ListIDs(), 2)
	}
}

func TestBatchOfAnEarlierDaemonIsRefused(t *testing.T) {
	_, earlier := newStore(t, "web")
	batch, err := earlier.ListCandidates(t.Context())
	require.NoError(t, err)
	host, later := newStore(t, "web")
	_, err = later.ReleaseUnchanged(t.Context(), batch)
	require.ErrorIs(t, err, ErrStaleBatch)
	require.Len(t, host.ListIDs(), 1)
}

// The list is empty, malformed or of something else.
func TestBadListReleasesNothing(t *testing.T) {
	host, store := newStore(t, formatID("a"), formatID("b"))
	for content, expected := range map[string]string{
		"":                          "--allow-all",
		"name-instead-of-id\n":      "--allow-all",
		"a\nError: cannot connect":  "line 2",
		`["a"]`:                     "line 1",
		"\xff\xfea\x00\r\x00\n\x00": "UTF-8",
		"a\rb\r":                    "control character",
	} {
		_, err := CollectGarbage(t.Context(), store, newListSource(t, content, "pods"), defaultOptions)
		require.ErrorContains(t, err, expected)
		require.Len(t, host.ListIDs(), 2)
	}
	source := newListSource(t, "", "pods")
	source.AllowAll = true
	_, err := CollectGarbage(t.Context(), store, source, defaultOptions)
	require.NoError(t, err)
	require.Empty(t, host.ListIDs())
}
