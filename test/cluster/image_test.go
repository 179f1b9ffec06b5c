package cluster_test

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/cluster"
)

// diskImage is a snapshot of a host's disks.
type diskImage struct {
	dataDirectory string
	// recordPath and record are the path and the content of the host's location record.
	recordPath string
	record     []byte
	source     *cluster.Host
}

func getLocationDirectory(host *cluster.Host) string {
	return cmp.Or(host.Flags["location-dir"], filepath.Dir(host.Flags["key-file"]))
}

// readLocationRecord finds the record of host in the directory that all hosts share.
func (f *fixture) readLocationRecord(host *cluster.Host) (path string, content []byte) {
	dataDirectory, err := filepath.EvalSymlinks(host.DataDirectory)
	require.NoError(f.t, err)
	paths, err := filepath.Glob(filepath.Join(getLocationDirectory(host), "ringlet-location-*.json"))
	require.NoError(f.t, err)
	for _, path := range paths {
		var record struct {
			ResolvedPath string `json:"resolved_path"`
		}
		content, err := os.ReadFile(path)
		if err == nil && json.Unmarshal(content, &record) == nil && record.ResolvedPath == dataDirectory {
			return path, content
		}
	}
	require.FailNow(f.t, "no location record names "+dataDirectory, "records: %v", paths)
	return "", nil
}

// captureImage reads the record first, so that it is never newer than the state of a running host.
func (f *fixture) captureImage(host *cluster.Host) diskImage {
	image := diskImage{dataDirectory: f.t.TempDir(), source: host}
	image.recordPath, image.record = f.readLocationRecord(host)
	require.NoError(f.t, cluster.ReplaceDirectory(image.dataDirectory, host.DataDirectory))
	return image
}

// installImage stops host and gives it image: every local check passes, and the runtime directory is empty.
func (f *fixture) installImage(host *cluster.Host, image diskImage) {
	require.NoError(f.t, host.EraseState())
	require.NoError(f.t, cluster.ReplaceDirectory(host.DataDirectory, image.dataDirectory))
	// Another host has another runtime directory, and so another name for its record.
	if host == image.source {
		require.NoError(f.t, os.WriteFile(image.recordPath, image.record, 0o600))
	}
	// A snapshot keeps the inodes and birth times, which this copy has changed.
	_, err := host.RunCommand(f.newContext(), "adopt-state", "--data-dir", host.DataDirectory, "--location-dir", getLocationDirectory(host))
	require.NoError(f.t, err)
	// An image has no trace of the adoption, so it can pass as a recent one.
	require.NoError(f.t, os.Remove(filepath.Join(host.DataDirectory, "long-downtime")))
	f.forgetContainers(host)
}
