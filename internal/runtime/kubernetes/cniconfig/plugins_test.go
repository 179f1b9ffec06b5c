package cniconfig

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/kubernetes/nodefs"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/prerequisite"
)

func TestChainedPluginMustSupportTheNegotiatedCNIVersion(t *testing.T) {
	pluginDirectory := t.TempDir()
	// A file that this process had open for writing could be busy in a concurrent fork.
	write := exec.Command("install", "/dev/stdin", pluginDirectory+"/outdated")
	write.Stdin = strings.NewReader("#!/bin/sh\n" + `echo '{"supportedVersions": ["1.0.0"]}'`)
	require.NoError(t, write.Run())
	checkVersion := func(runtime, offeredVersion string) error {
		contents := `{"cniVersion": "1.0.0", "cniVersions": ["` + offeredVersion + `", "0.4.0"], "plugins": [{"type": "outdated"}]}`
		return Config{Path: "10-ringlet.conflist", Contents: contents}.CheckNodePlugins(t.Context(), runtime, &nodefs.Mounts{}, pluginDirectory)
	}
	require.ErrorContains(t, checkVersion("containerd://2.0.0", "1.1.0"), `with cniVersion "1.1.0"`)
	require.NoError(t, checkVersion("containerd://2.0.0", "2.0.0"))
	require.NoError(t, checkVersion("containerd://1.7.28", "1.1.0"))
}

// checkWithStandardPlugins checks the network configuration that has fields.
func checkWithStandardPlugins(t *testing.T, fields string) error {
	values := Config{Path: "10-ringlet.conflist", Contents: `{"cniVersion": "1.0.0", "name": "pods", ` + fields + "}"}
	prerequisite.RequirePrograms(t, "/usr/lib/cni/portmap")
	return values.CheckNodePlugins(t.Context(), "", &nodefs.Mounts{}, "/usr/lib/cni")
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

// This plugin's ADD needs the node's firewall, so no check may call it.
func TestOptionThatFailsOnlyTheAddOfAChainedPluginHaltsTheRollout(t *testing.T) {
	const fields = `"plugins": [{"type": "ringlet-veth"}, {"type": "firewall", "backend": "absent"}]`
	calls, _, err := Config{Path: "a.conflist", Contents: "{" + fields + "}"}.ListPluginCalls("")
	require.NoError(t, err)
	var violation error
	if checkWithStandardPlugins(t, fields) == nil && len(calls[0].ChainedCalls) == 0 {
		violation = errors.New("a backend that does not exist is accepted")
	}
	knownbug.ExpectFailure(t, "N402", violation, "a backend that does not exist is accepted")
}

func TestNetworkConfigMustSuitTheRuntime(t *testing.T) {
	for _, test := range []struct {
		runtime, version, name string
		isValid                bool
	}{
		{"containerd://1.6.20~ds1", "1.0.0", "a.conflist", true}, {"containerd://2.0.0", "1.1.0", "a.conflist", true},
		{"containerd://1.7.28", "1.1.0", "a.conflist", false}, {"containerd://2.0.0", "0.2.0", "a.conflist", false},
		{"containerd://2.0.0", "1.0.0", "a.txt", false},
		{"cri-o://1.24.0", "1.1.0", "a.conf", false}, {"containerd://2.0.0", "1.1.0", "a.conf", true},
		{"cri-o://1.24.0", "1.1.0", "a.conflist", true}, {"cri-o://1.29.4", "1.0.0", "a.conflist", true}, {"cri-o://1.32.0", "1.1.0", "a.conflist", true},
	} {
		values := Config{Path: test.name, Contents: `{"cniVersion": "` + test.version + `"}`}
		require.Equal(t, test.isValid, values.CheckRuntimeSupport(test.runtime) == nil, "%+v", test)
	}
}

func TestNetworkConfigNeedsEachPluginThatItUses(t *testing.T) {
	for plugins, expected := range map[string]string{
		``: "one or more objects", `null`: "one or more objects", `{"type": 1}`: "cannot unmarshal",
		`{"type": "ringlet-veth", "ipam": {"type": "dhcp"}}`: `"dhcp"`,
		`{"type": "ringlet-veth"}, {"type": "bandwidth"}`:    `"bandwidth"`,
	} {
		values := Config{Path: "10-pods.conflist", Contents: `{"plugins": [` + plugins + "]}"}
		require.ErrorContains(t, values.CheckNodePlugins(t.Context(), "", &nodefs.Mounts{}, t.TempDir()), expected)
	}
}

// The Node names the release of Docker, and not that of cri-dockerd, which runs the plugins and may predate CNI 1.1.0.
func TestRuntimeThatLacksTheLatestCNIVersionGetsAnEarlierOne(t *testing.T) {
	directory := t.TempDir()
	values := Config{
		Path: directory + "/10-ringlet.conflist", DataDirectory: directory,
		Contents: `{"cniVersion": "1.1.0", "name": "pods", "plugins": [{"type": "ringlet-veth", "mtu": 1400}]}`,
	}
	require.NoError(t, errors.Join(values.CheckRuntimeSupport("docker://20.10.24"), values.Install(), values.RecordInstallation()))
	require.False(t, values.ReplacesOtherFile())
	installed, err := os.ReadFile(values.Path)
	require.NoError(t, err)
	require.JSONEq(t, `{"cniVersion": "1.0.0", "cniVersions": ["1.1.0"], "name": "pods", "plugins": [{"type": "ringlet-veth", "mtu": 1400}]}`, string(installed))
	values.Path = directory + "/20-ringlet.conflist"
	require.NoError(t, values.Install())
	require.NoFileExists(t, directory+"/10-ringlet.conflist")
}
