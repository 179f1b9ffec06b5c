package containers

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// File system requests of linux/fs.h.
const (
	freezeRequest = 0xc0045877
	thawRequest   = 0xc0045878
)

func TestAddAndCheckSurviveARestartOfTheDaemon(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, fleetBlock)
	address := host.addContainer(webContainer)
	host.stopWithSignal(os.Kill)
	require.Zero(t, host.callPlugin(pluginCall{command: "CHECK", containerID: "web", fields: `"prevResult": {"ips": [{"address": "` + address + `/12"}]},`}))

	const minWaitDuration = 1500 * time.Millisecond
	call := pluginCall{command: "ADD", containerID: "during-restart"}
	var output strings.Builder
	add := host.newPluginCommand(call)
	add.Stdout = &output
	start := time.Now()
	require.NoError(t, add.Start())
	addDurations := make(chan time.Duration, 1)
	go func() {
		_ = add.Wait() // The output holds the error.
		addDurations <- time.Since(start)
	}()
	host.restartDaemon()
	restartDuration, addDuration := time.Since(start), <-addDurations
	var result pluginResult
	require.NoError(t, json.Unmarshal([]byte(output.String()), &result))
	if result.Code != 0 {
		// On a loaded machine the restart can outlast the plugin's deadline.
		require.Greater(t, min(restartDuration, addDuration), minWaitDuration, "ADD did not wait for the restart: %s", &output)
		require.Equal(t, 11, result.Code, result.Msg)
		result = host.callPlugin(call)
	}
	require.Len(t, result.IPs, 1, result.Msg)
	require.Equal(t, host.listAllocations()["cni/pods/during-restart/eth0"]+"/12", result.IPs[0].Address)
}

// startHostOnSmallDisks starts a host whose data directory is on its own ext4 file
// system, and whose runtime directory is on its own tmpfs.
func startHostOnSmallDisks(t *testing.T) *host {
	runCommand(t, "sh", "-ec", `mkdir -p /run/disks/data /run/disks/run
		truncate --size 32M /run/disks/image
		mkfs.ext4 -q -m 0 /run/disks/image
		mount -o loop /run/disks/image /run/disks/data
		mount -t tmpfs -o size=16M tmpfs /run/disks/run`)
	started := &host{t: t, runtimeDirectory: "/run/disks/run/ringlet", dataDirectory: "/run/disks/data/ringlet"}
	started.arguments = started.formatCommand("daemon", "--site", "a", "--key-file", createKeyFile(t), "--data-dir", started.dataDirectory,
		"--location-dir", "/run/disks/data/location", "--cidr", fleetBlock, "--name", "a-001", "--listen", "127.0.0.1:0")
	started.process = startProcess(t, started.arguments...)
	waitUntil(t, "the daemon answers", func() bool { return started.getState() != "" })
	started.runRinglet("init")
	started.waitUntilServing()
	return started
}

// fillFileSystem leaves no free block on the file system of directory.
func fillFileSystem(t *testing.T, directory string) (repair func()) {
	path := filepath.Join(directory, "filler")
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	for block := make([]byte, 1024); err == nil; {
		_, err = file.Write(block)
	}
	require.ErrorIs(t, err, unix.ENOSPC)
	return func() { require.NoError(t, os.Remove(path)) }
}

func freezeFileSystem(t *testing.T, mountPoint string) (repair func()) {
	directory, err := os.Open(mountPoint)
	require.NoError(t, err)
	require.NoError(t, unix.IoctlSetInt(int(directory.Fd()), freezeRequest, 0))
	thaw := sync.OnceFunc(func() {
		assert.NoError(t, unix.IoctlSetInt(int(directory.Fd()), thawRequest, 0))
		assert.NoError(t, directory.Close())
	})
	t.Cleanup(thaw)
	// A process that waits for a frozen file system cannot be killed.
	watchdog := time.AfterFunc(waitTimeout, func() {
		t.Error("a command waited for the frozen disk")
		thaw()
	})
	return func() {
		watchdog.Stop()
		thaw()
	}
}

func TestDeleteSucceedsOnAFailingDisk(t *testing.T) {
	runIsolated(t, []string{"mkfs.ext4"}, func() {
		host := startHostOnSmallDisks(t)
		for _, fault := range []struct {
			name        string
			inject      func(*testing.T, string) (repair func())
			mountPoint  string
			stopsDaemon bool
		}{
			{"full runtime directory", fillFileSystem, "/run/disks/run", false},
			{"full data disk", fillFileSystem, "/run/disks/data", false},
			{"full data disk, no daemon", fillFileSystem, "/run/disks/data", true},
			{"frozen data disk", freezeFileSystem, "/run/disks/data", false},
			{"frozen data disk, no daemon", freezeFileSystem, "/run/disks/data", true},
		} {
			t.Log(fault.name)
			waitUntil(t, "ADD succeeds", func() bool { return host.callPlugin(pluginCall{command: "ADD", containerID: "web"}).Code == 0 })
			if fault.stopsDaemon {
				host.stopWithSignal(os.Kill)
			}
			repair := fault.inject(t, fault.mountPoint)
			host.deleteContainer(webContainer)
			repair()
			if fault.stopsDaemon {
				host.restartDaemon()
			}
			waitUntil(t, "the release is applied", func() bool {
				var list struct{ Allocations *[]any }
				return host.getJSON("/v1/allocations", &list) == nil && list.Allocations != nil && len(*list.Allocations) == 0
			})
		}
	})
}
