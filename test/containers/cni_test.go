package containers

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
)

// pluginDirectory holds the CNI plugins in an isolated test.
const pluginDirectory = "/opt/cni/bin"

// pluginCall is one execution of a CNI plugin.
type pluginCall struct {
	command, containerID, namespacePath, arguments string
	// mainPlugin is empty to execute ringlet-ipam directly.
	mainPlugin string
	// network defaults to pods, version to 1.0.0, and interfaceName to eth0.
	network, version, interfaceName string
	// fields holds more members of the configuration, each followed by a comma.
	fields string
	// ipamField defaults to the member that selects ringlet-ipam.
	ipamField string
}

type pluginResult struct {
	Code              int
	Msg               string
	IPs               []struct{ Address, Gateway string }
	SupportedVersions []string
}

func (h *host) formatIPAMField() string {
	return fmt.Sprintf(`"ipam": {"type": "ringlet-ipam", "runtimeDir": %q, "routes": [{"dst": "0.0.0.0/0"}, {"dst": "::/0"}]}`, h.runtimeDirectory)
}

// formatDaemonField returns the member of a plugin's configuration that leads to the daemon.
func (h *host) formatDaemonField(isVeth bool) string {
	if isVeth {
		return fmt.Sprintf(`"runtimeDir": %q`, h.runtimeDirectory)
	}
	return h.formatIPAMField()
}

func (h *host) newPluginCommand(call pluginCall) *exec.Cmd {
	command := exec.Command(filepath.Join(binaryDirectory, "ringlet-ipam"))
	if call.mainPlugin != "" {
		command = exec.Command(filepath.Join(pluginDirectory, call.mainPlugin))
	}
	if call.command != "DEL" {
		call.namespacePath = cmp.Or(call.namespacePath, filepath.Join(h.runtimeDirectory, "absent"))
	}
	command.Env = []string{
		"CNI_COMMAND=" + call.command, "CNI_CONTAINERID=" + call.containerID, "CNI_IFNAME=" + cmp.Or(call.interfaceName, "eth0"), "CNI_ARGS=" + call.arguments,
		"CNI_NETNS=" + call.namespacePath, "CNI_PATH=" + pluginDirectory, "PATH=" + systemPath,
	}
	command.Stdin = strings.NewReader(fmt.Sprintf(`{"cniVersion": %q, "name": %q, "type": %q, %s %s}`,
		cmp.Or(call.version, "1.0.0"), cmp.Or(call.network, "pods"), call.mainPlugin, call.fields, cmp.Or(call.ipamField, h.formatDaemonField(call.mainPlugin == vethPlugin))))
	return command
}

func (h *host) callPlugin(call pluginCall) (result pluginResult) {
	h.t.Helper()
	output, err := h.newPluginCommand(call).Output()
	if len(output) > 0 {
		require.NoError(h.t, json.Unmarshal(output, &result), "%s", output)
	}
	require.Equal(h.t, err != nil, result.Code != 0, "exit status %v with output %s", err, output)
	return result
}

// addContainer runs ADD and returns the address, without its prefix length.
func (h *host) addContainer(call pluginCall) string {
	h.t.Helper()
	call.command = "ADD"
	result := h.callPlugin(call)
	require.Len(h.t, result.IPs, 1, result.Msg)
	address, _, _ := strings.Cut(result.IPs[0].Address, "/")
	return address
}

func (h *host) deleteContainer(call pluginCall) {
	h.t.Helper()
	call.command = "DEL"
	require.Zero(h.t, h.callPlugin(call))
}

// fillBlock allocates count addresses.
func (h *host) fillBlock(count int) {
	for index := range count {
		h.addContainer(pluginCall{containerID: fmt.Sprint("filler", index)})
	}
}

// writeBridgeNetwork configures the network pods for a runtime.
func (h *host) writeBridgeNetwork() {
	h.writeNetwork("pods", `"type": "bridge", "bridge": "pods0", "isGateway": true`)
}

func (h *host) writeNetwork(name, fields string) {
	writeFile(h.t, "/etc/cni/net.d/"+name+".conflist",
		fmt.Sprintf(`{"cniVersion": "1.0.0", "name": %q, "plugins": [{%s, %s}]}`, name, fields, h.formatDaemonField(fields == vethNetwork)))
}
