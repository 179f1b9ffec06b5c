package kubernetes

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// inertPluginNames are the standard plugins whose DEL of an unknown container parses its configuration, and changes nothing.
var inertPluginNames = []string{"bandwidth", "portmap", "tuning"}

// checkPluginVersions returns an error if the node lacks a plugin, or that refuses its cniVersion or its configuration.
func (a *agent) checkPluginVersions(ctx context.Context) error {
	negotiated := *a.options
	negotiated.networkConfig = a.options.negotiateCNIVersion(a.settings.Runtime)
	_, nodePlugins, err := negotiated.listPluginCalls()
	for _, plugin := range nodePlugins {
		directory, run := a.locateNodePlugins()
		if err := run(func() error {
			_, err := exec.LookPath(filepath.Join(directory, plugin.executable))
			return err
		}); err != nil {
			return fmt.Errorf("cni.config needs the plugin %q in the node's cni.pluginDirectory: %w", plugin.executable, err)
		}
		supported := a.callNodePlugin(ctx, plugin.executable, "VERSION", fmt.Appendf(nil, `{"cniVersion": %q}`, plugin.cniVersion)).SupportedVersions
		if len(supported) > 0 && !slices.Contains(supported, plugin.cniVersion) {
			return fmt.Errorf("cni.config calls the node's plugin %q with cniVersion %q, but it supports only %s",
				plugin.executable, plugin.cniVersion, strings.Join(supported, ", "))
		}
		if plugin.config != nil && slices.Contains(inertPluginNames, plugin.executable) {
			if message := a.callNodePlugin(ctx, plugin.executable, "DEL", plugin.config).Msg; message != "" {
				return fmt.Errorf("the node's plugin %q refuses its entry of cni.config: %s", plugin.executable, message)
			}
		}
	}
	return err
}

// locateNodePlugins returns the plugin directory as the calls of run see it. Only on the
// node does a symbolic link resolve, and does a dynamically linked plugin have its libraries.
func (a *agent) locateNodePlugins() (directory string, run func(call func() error) error) {
	if mount := a.directories.findMount(a.options.pluginDirectory); mount != nil {
		return mount.NodePath, a.directories.runOnNode
	}
	return a.options.pluginDirectory, func(call func() error) error { return call() }
}

// pluginReply has the fields of a reply to VERSION, and of an error.
type pluginReply struct {
	SupportedVersions []string
	Msg               string
}

// callNodePlugin returns zero if the plugin prints no reply.
func (a *agent) callNodePlugin(ctx context.Context, executable, operation string, config []byte) (reply pluginReply) {
	ctx, cancel := context.WithTimeout(ctx, apiTimeout)
	defer cancel()
	directory, run := a.locateNodePlugins()
	command := exec.CommandContext(ctx, filepath.Join(directory, executable))
	command.Env = append(os.Environ(), "CNI_COMMAND="+operation, "CNI_CONTAINERID=dry-run", "CNI_IFNAME=eth0", "CNI_PATH="+directory)
	command.Stdin, command.WaitDelay = bytes.NewReader(config), checkInterval
	_ = run(func() error {
		output, _ := command.Output() // A failure is in the output.
		return json.Unmarshal(output, &reply)
	})
	return reply
}
