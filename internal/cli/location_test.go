package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/storage"
)

func TestDaemonRefusesALocationRecordThatIsLessDurableThanItsState(t *testing.T) {
	// The check reads only the type of a filesystem, and /proc is never a tmpfs.
	const volatilePath, otherPath = "/dev/shm/missing", "/proc/missing"
	buildConfig := func(dataDirectory, locationDirectory string) error {
		flags := daemonFlags{cidr: "10.32.0.0/12"}
		flags.config.Storage = storage.Options{DataDirectory: dataDirectory, LocationDirectory: locationDirectory}
		_, err := flags.buildConfig("run")
		return err
	}
	require.ErrorContains(t, buildConfig(otherPath, volatilePath), "--location-dir /dev/shm/missing is on a tmpfs")
	require.NoError(t, buildConfig(volatilePath, volatilePath))
	require.NoError(t, buildConfig(volatilePath, otherPath))
	require.NoError(t, buildConfig(otherPath, otherPath))
}
