package cniconfig

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRenamedNetworkConfigReplacesThePreviousFile(t *testing.T) {
	directory, dataDirectory := t.TempDir(), t.TempDir()
	requireFilesAfterInstalling := func(name string, expected ...string) {
		t.Helper()
		values := Config{DataDirectory: dataDirectory, Contents: "for " + name}
		if name != "" {
			values.Path = filepath.Join(directory, name)
		}
		require.NoError(t, values.Install())
		require.NoError(t, values.RecordInstallation())
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		var actual []string
		for _, entry := range entries {
			actual = append(actual, entry.Name())
		}
		require.Equal(t, expected, actual)
	}
	writeFile := func(name string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("{}"), 0o600))
	}

	requireFilesAfterInstalling("10.conflist", "10.conflist")
	requireFilesAfterInstalling("20.conflist", "20.conflist")
	requireFilesAfterInstalling("30.conflist", "30.conflist")
	requireFilesAfterInstalling("", "30.conflist")
	writeFile("90-user.conf")
	requireFilesAfterInstalling("", "90-user.conf")
	writeFile("30.conflist")
	requireFilesAfterInstalling("", "30.conflist", "90-user.conf")
}
