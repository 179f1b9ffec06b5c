package kubernetes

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
		values := options{dataDirectory: dataDirectory, networkConfig: "for " + name}
		if name != "" {
			values.networkConfigFile = filepath.Join(directory, name)
		}
		require.NoError(t, values.writeNetworkConfig())
		require.NoError(t, values.recordNetworkConfig())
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

	writeFile(defaultNetworkConfigName)
	requireFilesAfterInstalling("20.conflist", "20.conflist")
	requireFilesAfterInstalling("30.conflist", "30.conflist")
	requireFilesAfterInstalling("", "30.conflist")
	writeFile("90-user.conf")
	requireFilesAfterInstalling("", "90-user.conf")
	writeFile("30.conflist")
	requireFilesAfterInstalling("", "30.conflist", "90-user.conf")
}

func TestNetworkConfigMustSuitTheRuntime(t *testing.T) {
	for _, test := range []struct {
		runtime, version, name string
		isValid                bool
	}{
		{"containerd://1.6.20~ds1", "1.0.0", "a.conflist", true}, {"containerd://2.0.0", "1.1.0", "a.conflist", true},
		{"containerd://1.7.28", "1.1.0", "a.conflist", false}, {"containerd://2.0.0", "0.2.0", "a.conflist", false},
		{"containerd://2.0.0", "1.0.0", "a.txt", false},
		{"cri-o://1.24.0", "1.1.0", "a.conflist", false}, {"cri-o://1.29.4", "1.0.0", "a.conflist", true}, {"cri-o://1.32.0", "1.1.0", "a.conflist", true},
	} {
		values := options{networkConfigFile: test.name, networkConfig: `{"cniVersion": "` + test.version + `"}`}
		require.Equal(t, test.isValid, values.checkRuntimeSupport(test.runtime) == nil, "%+v", test)
	}
}

func TestOutdatedCRIOKeepsItsInstalledCNIVersion(t *testing.T) {
	values := options{networkConfigFile: t.TempDir() + "/a.conflist", networkConfig: `{"cniVersion": "1.1.0"}`}
	require.NoError(t, os.WriteFile(values.networkConfigFile, []byte(values.networkConfig), 0o600))
	require.NoError(t, values.checkRuntimeSupport("cri-o://1.29.4"))
}
