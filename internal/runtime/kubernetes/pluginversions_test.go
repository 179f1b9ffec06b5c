package kubernetes

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChainedPluginMustSupportTheNegotiatedCNIVersion(t *testing.T) {
	local := newAgent(t, newFakeAPIServer())
	local.directories = &nodeDirectories{}
	local.options.pluginDirectory, local.options.networkConfigFile = t.TempDir(), "10-ringlet.conflist"
	// A file that this process had open for writing could be busy in a concurrent fork.
	write := exec.Command("install", "/dev/stdin", local.options.pluginDirectory+"/outdated")
	write.Stdin = strings.NewReader("#!/bin/sh\n" + `echo '{"supportedVersions": ["1.0.0"]}'`)
	require.NoError(t, write.Run())
	checkVersion := func(runtime, offeredVersion string) error {
		local.settings.Runtime = runtime
		local.options.networkConfig = `{"cniVersion": "1.0.0", "cniVersions": ["` + offeredVersion + `", "0.4.0"], "plugins": [{"type": "outdated"}]}`
		return local.checkPluginVersions(t.Context())
	}
	require.ErrorContains(t, checkVersion("containerd://2.0.0", "1.1.0"), `with cniVersion "1.1.0"`)
	require.NoError(t, checkVersion("containerd://2.0.0", "2.0.0"))
	require.NoError(t, checkVersion("containerd://1.7.28", "1.1.0"))
}
