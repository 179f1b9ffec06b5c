package kubernetes

import (
	"os"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildDirectory holds the executables that all tests share. One linker for each test would delay the daemons of the others.
var buildDirectory string

var runBuildOnce = sync.OnceValues(func() (output []byte, err error) {
	if buildDirectory, err = os.MkdirTemp("", "ringlet-bin"); err != nil {
		return nil, err
	}
	return exec.Command("go", "build", "-trimpath", "-o", buildDirectory, "ringlet/cmd/ringlet", "ringlet/cmd/ringlet-veth").CombinedOutput()
})

func TestMain(m *testing.M) {
	m.Run()
	_ = os.RemoveAll(buildDirectory)
}

func buildExecutables(t *testing.T) string {
	output, err := runBuildOnce()
	require.NoError(t, err, "%s", output)
	return buildDirectory
}
