package kubernetes

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/prerequisite"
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

// checkWithStandardPlugins checks the network configuration that has fields.
func checkWithStandardPlugins(t *testing.T, fields string) error {
	values := options{pluginDirectory: "/usr/lib/cni", networkConfigFile: "10-ringlet.conflist", networkConfig: `{"cniVersion": "1.0.0", "name": "pods", ` + fields + "}"}
	prerequisite.RequirePrograms(t, values.pluginDirectory+"/portmap")
	local := agent{options: &values, directories: &nodeDirectories{}}
	return local.checkPluginVersions(t.Context())
}

func TestNetworkConfigThatAttachesNoPodHaltsTheRollout(t *testing.T) {
	for fields, expected := range map[string]string{
		`"plugins": [{"type": "bandwidth"}]`:                                         "creates no interface",
		`"plugins": [{"type": "portmap"}, {"type": "ringlet-veth"}]`:                 "creates no interface",
		`"plugins": [{"type": "ringlet-veth"}, {"type": "portmap", "snat": "true"}]`: "snat",
		`"plugins": [{"type": "ringlet-veth"}, {"type": "tuning", "mtu": "1400"}]`:   "mtu",
		`"plugins": [{"type": "ringlet-veth"}], "disableCheck": "true"`:              "of type bool",
	} {
		require.ErrorContains(t, checkWithStandardPlugins(t, fields), expected)
	}
	require.NoError(t, checkWithStandardPlugins(t, `"disableCheck": true, "plugins": [{"type": "ringlet-veth"}, {"type": "tuning", "mtu": 1400},
		{"type": "portmap", "snat": true, "capabilities": {"portMappings": true}}, {"type": "bandwidth", "capabilities": {"bandwidth": true}}]`))
}

func TestOptionThatFailsOnlyTheAddOfAChainedPluginHaltsTheRollout(t *testing.T) {
	var violation error
	if checkWithStandardPlugins(t, `"plugins": [{"type": "ringlet-veth"}, {"type": "tuning", "sysctl": {"net.absent": "1"}}]`) == nil {
		violation = errors.New("a sysctl that does not exist is accepted")
	}
	knownbug.ExpectFailure(t, "N402", violation, "a sysctl that does not exist is accepted")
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
