package storage

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/core/provenance"
	"ringlet/internal/testing/crashfs"
	"ringlet/internal/testing/loopdisk"
)

// blockCopyHost has two disks for one mount point. The second is a block-level copy of the first.
type blockCopyHost struct {
	*testHost
	disks      [2]removableDisk
	fileSystem *serialDisk
}

// startBlockCopyHost returns a stopped host whose first disk has serial.
func startBlockCopyHost(t *testing.T, serial string) *blockCopyHost {
	host := &blockCopyHost{testHost: &testHost{t: t, options: createOptions(t)}, fileSystem: &serialDisk{serial: serial}}
	original, mountPoint := loopdisk.Mount(t), host.options.DataDirectory
	host.options.FileSystem = host.fileSystem
	host.runScript("mkdir data")
	host.disks[0] = removableDisk{t, original.MountPoint, mountPoint}
	host.disks[0].mountDisk()
	t.Cleanup(func() { _ = unix.Unmount(mountPoint, unix.MNT_DETACH) }) // It may be unmounted.
	host.openStore(Fresh)
	host.saveEntries(3)
	killStore(host.store)
	host.disks[1] = removableDisk{t, original.MountCopy().MountPoint, mountPoint}
	return host
}

func (h *blockCopyHost) switchDisk(index int, serial string) {
	h.disks[1-index].unmountDisk()
	h.disks[index].mountDisk()
	h.fileSystem.serial = serial
}

func TestBootWithTheSourceOfABlockLevelCopyWaitsForTheCopy(t *testing.T) {
	for name, row := range map[string]struct {
		previousSerial, serial string
		isAdopted, isRebooted  bool
		outcome                Outcome
	}{
		"adoption":       {"serial=1", "serial=2", true, true, IntactWithoutMirror},
		"mirror":         {"serial=1", "serial=2", false, false, RestoredFromMirror},
		"no serial":      {"", "", false, false, Intact},
		"degraded array": {"member/serial=1\nmember/serial=2", "member/serial=2", false, true, IntactWithoutMirror},
		"new identity":   {"serial=1", "serial=2", false, true, StateArchived},
	} {
		t.Run(name, func(t *testing.T) {
			host := startBlockCopyHost(t, row.previousSerial)
			if row.isRebooted {
				host.rebootMachine()
			}
			host.switchDisk(1, row.serial)
			if row.isAdopted {
				require.NoError(t, host.adoptState())
			}
			host.openStore(row.outcome)
			host.saveEntries(1)
			host.rebootMachine()
			host.switchDisk(0, row.previousSerial)
			host.requireOpenFails(ErrUnmounted)
			host.switchDisk(1, row.serial)
			host.openStore(IntactWithoutMirror)
		})
	}
}

// pvmove replaces the only disk of a logical volume, and the previous disk keeps its blocks.
func TestMemberDiskCanBeReplacedUnderARunningStore(t *testing.T) {
	host := startBlockCopyHost(t, "member/serial=1")
	host.openStore(Intact)
	host.fileSystem.serial = "member/serial=2"
	host.store.checkDataDirectory(false)
	host.requireSurvivesReboot()
	host.rebootMachine()
	host.switchDisk(1, "member/serial=1")
	host.requireOpenFails(ErrUnmounted)
}

func TestPowerLossDuringTheChangeOfTheMarkerKeepsTheState(t *testing.T) {
	fileSystem := crashfs.New(1)
	host := &testHost{t: t, options: createMemoryOptions(fileSystem)}
	host.options.Machine.DiskSerial = "member/serial=1\nmember/serial=2"
	host.openStore(Fresh)
	host.saveEntries(3)
	require.NoError(t, host.store.Close())
	previousID, seed := host.store.writer.marker.FileID, uint64(0)
	host.options.Machine.DiskSerial = "member/serial=2"
	fileSystem.SetInterceptor(func(crashfs.Operation, string) error {
		for range 8 {
			seed++
			booted := *host
			booted.options.FileSystem, booted.options.Machine.BootID = fileSystem.CloneAfterPowerLoss(seed), "boot-2"
			booted.openStore(IntactWithoutMirror)
			require.NotEqual(t, previousID, booted.store.writer.marker.FileID)
			killStore(booted.store)
		}
		return nil
	})
	host.openStore(Intact)
	fileSystem.SetInterceptor(nil)
	require.Positive(t, seed)
}

func TestSymbolicLinkOnAMissingDiskTakesNoNewIdentity(t *testing.T) {
	for _, isTargetOnOtherDisk := range []bool{false, true} {
		t.Run(fmt.Sprintf("isTargetOnOtherDisk=%t", isTargetOnOtherDisk), func(t *testing.T) {
			host := &testHost{t: t, options: createOptions(t)}
			host.options.FileSystem = durableDirectories{}
			disks := []removableDisk{createRemovableDisk(t, host.options.DataDirectory)}
			if isTargetOnOtherDisk {
				disks = append(disks, createRemovableDisk(t, host.options.DataDirectory+"2"))
			}
			visitDisks := func(visit func(removableDisk)) {
				for _, disk := range disks {
					visit(disk)
				}
			}
			visitDisks(removableDisk.mountDisk)
			target := filepath.Join(disks[len(disks)-1].mountPoint, "state")
			host.runScript(fmt.Sprintf("mkdir %q; ln -s %q data/link", target, target))
			host.options.DataDirectory += "/link"
			host.openStore(Fresh)
			host.saveEntries(3)
			host.rebootMachine()
			visitDisks(removableDisk.unmountDisk)
			host.requireOpenFails(provenance.ErrUnmounted)
			require.ErrorIs(t, Reset(host.options), ErrUnmounted)
			visitDisks(removableDisk.mountDisk)
			host.openStore(IntactWithoutMirror)
		})
	}
}
