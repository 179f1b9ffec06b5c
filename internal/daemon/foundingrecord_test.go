package daemon

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/storage"
)

func TestFoundingRecordMatchesEitherDirectoryInAnySpelling(t *testing.T) {
	root := t.TempDir() + "/"
	require.NoError(t, os.Mkdir(root+"data", 0o700))
	require.NoError(t, os.Symlink("data", root+"link"))
	buildConfig := func(dataDirectory, runtimeDirectory string) *Config {
		return &Config{KeyFile: root + "key", Storage: storage.Options{DataDirectory: root + dataDirectory, RuntimeDirectory: root + runtimeDirectory}}
	}
	require.NoError(t, buildConfig("data/", "run").saveFoundingRecord("1234"))
	for _, config := range []*Config{buildConfig("data", "run2"), buildConfig("link", "run2"), buildConfig("data2", "run")} {
		require.Contains(t, config.explainEarlierCluster(), "cluster 1234", config.Storage.DataDirectory)
	}
	require.Empty(t, buildConfig("data2", "run2").explainEarlierCluster())
}
