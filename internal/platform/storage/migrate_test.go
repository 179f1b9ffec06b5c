package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/statedir"
)

// These tests write the side files of commit 4c224661. test/cluster runs that release itself.

const legacyProgress = `{"phase":"confirmed"}`

// writeLegacyManifest stops the host, and writes the files that a start of commit 4c224661 leaves in the runtime directory.
func (h *testHost) writeLegacyManifest() (progressPath string) {
	usage, salt := h.store.Directories().GetUsage(), h.store.writer.mirrorSalt
	killStore(h.store)
	location := fmt.Appendf(nil, "%q %q %q %q %d %d %d %d %d %t\n", h.options.Machine.BootID, usage.Path, usage.ResolvedPath,
		usage.MountPoint, usage.Device, usage.Inode, usage.Birth, usage.FirstSequence, salt, usage.IsTmpfs)
	require.NoError(h.t, os.WriteFile(filepath.Join(h.options.RuntimeDirectory, "mirror/location"), location, 0o600))
	progressPath = filepath.Join(h.options.RuntimeDirectory, "verified-"+h.options.Machine.BootID)
	require.NoError(h.t, os.WriteFile(progressPath, []byte(legacyProgress), 0o600))
	return progressPath
}

func TestUpgradeKeepsTheVerificationOfThisBoot(t *testing.T) {
	for script, expected := range map[string]statedir.Verification{
		"true":                           {Progress: []byte(legacyProgress)},
		"rm run/mirror/location":         {Progress: []byte(legacyProgress)},
		": > run/verified-boot-1":        {Progress: []byte("{}")},
		"echo { > run/verified-boot-1":   {},
		"touch run/restored-from-mirror": {Progress: []byte(legacyProgress), IsRestored: true},
	} {
		host := startHost(t)
		host.writeLegacyManifest()
		host.runScript("rm -r etc run/mirror/manifest.json; " + script)
		for range 2 {
			host.openStore(Intact)
			require.Equal(t, expected, host.store.Directories().GetVerification(), script)
			killStore(host.store)
		}
		require.FileExists(t, host.getRecordPath())
	}
}

func TestSideFilesOfARollbackOutdateTheManifest(t *testing.T) {
	host := startHost(t)
	require.NoError(t, host.store.Directories().SaveVerification(statedir.Verification{Progress: []byte(legacyProgress)}))
	// The older release has since found a state without a mirror, and has not verified it yet.
	require.NoError(t, os.Remove(host.writeLegacyManifest()))
	host.openStore(Intact)
	require.Empty(t, host.store.Directories().GetVerification())
}

func TestRollbackFindsItsVerificationOnlyWhileThatHolds(t *testing.T) {
	for script, outcome := range map[string]Outcome{
		"true":                    Intact,
		"rm run/mirror/state.log": IntactWithoutMirror,
		"rm -r data":              RestoredFromMirror,
	} {
		host := startHost(t)
		progressPath := host.writeLegacyManifest()
		host.runScript(script)
		host.openStore(outcome)
		_, err := os.Stat(progressPath)
		require.Equal(t, outcome == Intact, err == nil, script)
	}
}

// upgradeWithMountRecord returns a rebooted host whose state is on a mounted disk, and was last run by commit 4c224661.
func upgradeWithMountRecord(t *testing.T) (_ *testHost, _ removableDisk, mountRecordPath string) {
	host, disk := rebootOnCoveredCopy(t)
	disk.mountDisk()
	marker := host.store.writer.marker
	mountRecordPath = filepath.Join(filepath.Dir(disk.mountPoint), ".ringlet-mount-data")
	content := fmt.Appendf(nil, "%s\n%d %d 0 true 0", disk.mountPoint, marker.StateID, marker.FileID.Birth)
	require.NoError(t, os.WriteFile(mountRecordPath, content, 0o600))
	require.NoError(t, os.Remove(host.getRecordPath()))
	return host, disk, mountRecordPath
}

func TestFirstBootAfterAnUpgradeWaitsForTheDiskOfTheMountRecord(t *testing.T) {
	host, disk, mountRecordPath := upgradeWithMountRecord(t)
	disk.unmountDisk()
	require.ErrorIs(t, Reset(host.options), ErrUnmounted)
	require.ErrorIs(t, host.adoptState(), ErrUnmounted)
	host.requireOpenNeedsDisk(disk)
	host.saveEntries(1)
	require.FileExists(t, mountRecordPath, "a rollback needs it")

	host.rebootMachine()
	require.NoError(t, os.Remove(mountRecordPath))
	disk.unmountDisk()
	host.requireOpenNeedsDisk(disk)
}

// A remaining mount record would make the older release wait for the disk after a rollback.
func TestGivingUpADiskRemovesItsMountRecord(t *testing.T) {
	for _, isReset := range []bool{false, true} {
		host, disk, mountRecordPath := upgradeWithMountRecord(t)
		disk.unmountDisk()
		if isReset {
			host.options.IsDiskLost = true
			require.NoError(t, Reset(host.options))
			host.openStore(Fresh)
		} else {
			host.runScript(fmt.Sprintf("rm data/*; cp -a %q/. data", disk.source))
			require.NoError(t, host.adoptState())
			host.openStore(IntactWithoutMirror)
		}
		require.NoFileExists(t, mountRecordPath)
		host.requireSurvivesReboot()
	}
}

func TestCopyThatAnOlderReleaseHasMarkedNeedsAnAdoption(t *testing.T) {
	for _, isReset := range []bool{false, true} {
		host := startHost(t)
		host.rebootMachine()
		host.runScript(fmt.Sprintf(`rm -r etc; echo '%d 3 "/elsewhere" 3' > data/adopted-copy`, host.store.stateID))
		host.requireOpenFails(provenance.ErrOtherState)
		if isReset {
			// The older release leaves the mark.
			host.runScript("mv data/adopted-copy .")
			require.NoError(t, Reset(host.options))
			host.runScript("mv adopted-copy data")
			host.openStore(Fresh)
		} else {
			require.NoError(t, host.adoptState())
			host.openStore(IntactWithoutMirror)
		}
		host.requireSurvivesReboot()
	}
}

func TestIdentityThatAnOlderReleaseHasCreatedOpens(t *testing.T) {
	host := startHost(t)
	killStore(host.store)
	host.runAsOlderRelease(func() {
		require.NoError(t, Reset(host.options))
		host.openStore(Fresh)
		host.saveEntries(1)
	})
	host.rebootMachine()
	host.openStore(IntactWithoutMirror)
}

func TestMountRecordOfAPreviousPathDoesNotOverrideTheLocationRecord(t *testing.T) {
	host, _, _ := upgradeWithMountRecord(t)
	host.openStore(IntactWithoutMirror)
	killStore(host.store)
	previousPath := host.options.DataDirectory
	host.runScript("cp -a data moved")
	host.options.DataDirectory = filepath.Join(filepath.Dir(previousPath), "moved")
	host.options.FileSystem = durableDirectories{}
	require.NoError(t, host.adoptState())
	host.openStore(IntactWithoutMirror)
	host.saveEntries(1)
	host.rebootMachine()
	host.options.DataDirectory = previousPath
	host.requireOpenFails(provenance.ErrOtherState)
}
