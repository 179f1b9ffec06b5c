package overlay

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/replica"
	"ringlet/internal/testing/knownbug"
)

// checkOldDisksAfterJoins restores each host that is no seed from an image that precedes the joins and the raise.
// The image's daemon lacks the new version. It returns an error unless a peer names a clone to each.
func checkOldDisksAfterJoins(t *testing.T, joinerCount int) error {
	const founderCount = 6
	for index := 3; index < founderCount; index++ {
		f := startClusterAt(t, replica.Version5, 1, smallCIDR, founderCount)
		author, restored := f.hosts[0], f.hosts[index]
		image := restored.disk.CopyImage()
		for range joinerCount {
			joiner := f.addHost("a")
			f.startHosts(joiner)
			f.admitHosts(author, joiner)
		}
		f.runFor(4 * settleTime)
		require.NoError(t, author.State.RaiseVersion(replica.Version6))
		f.runFor(settleTime)
		require.False(t, slices.ContainsFunc(f.hosts, func(current *host) bool { return current.State.Version() != replica.Version6 }))

		f.killHosts(restored)
		restored.disk.RestoreImage(image)
		restored.peer.MaxVersion = replica.Version5
		f.startHosts(restored)
		f.runFor(settleTime)
		require.Contains(t, restored.ExplainProblems()+restored.logOutput.String(), "upgrade it", "no peer has answered")
		if f.counters["overlay.old_disks_superseded"] == 0 {
			return fmt.Errorf("no peer has superseded the old disk of %s", restored.peer.Name)
		}
	}
	return nil
}

// N708: only a host's neighbors record its version, and the image dials only the members that it knows.
func TestOldDiskIsSupersededAfterHostsHaveJoined(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkOldDisksAfterJoins(t, 0))
	knownbug.ExpectFailure(t, "N478", checkOldDisksAfterJoins(t, 60), "no peer has superseded the old disk")
}
