package kubernetes

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// checkPluginVersions returns an error if a plugin of the node reports that it lacks the cniVersion with which it would be called.
func (a *agent) checkPluginVersions(ctx context.Context) error {
	negotiated := *a.options
	negotiated.networkConfig = a.options.negotiateCNIVersion(a.settings.Runtime)
	_, nodePlugins, err := negotiated.listPluginCalls()
	for _, plugin := range nodePlugins {
		if supported := a.listPluginVersions(ctx, plugin); len(supported) > 0 && !slices.Contains(supported, plugin.cniVersion) {
			return fmt.Errorf("cni.config calls the node's plugin %q with cniVersion %q, but it supports only %s",
				plugin.executable, plugin.cniVersion, strings.Join(supported, ", "))
		}
	}
	return err
}

// listPluginVersions returns nil if the plugin does not answer VERSION, which the runtime does not need either.
func (a *agent) listPluginVersions(ctx context.Context, plugin nodePlugin) []string {
	ctx, cancel := context.WithTimeout(ctx, apiTimeout)
	defer cancel()
	// A dynamically linked plugin needs the node's libraries.
	directory, run := a.options.pluginDirectory, func(call func() error) error { return call() }
	if mount := a.directories.findMount(directory); mount != nil {
		directory, run = mount.NodePath, a.directories.runOnNode
	}
	command := exec.CommandContext(ctx, filepath.Join(directory, plugin.executable))
	command.Env, command.WaitDelay = append(os.Environ(), "CNI_COMMAND=VERSION"), checkInterval
	command.Stdin = strings.NewReader(fmt.Sprintf(`{"cniVersion": %q}`, plugin.cniVersion))
	var reply struct{ SupportedVersions []string }
	_ = run(func() error {
		output, _ := command.Output() // A failed plugin lists no versions.
		return json.Unmarshal(output, &reply)
	})
	return reply.SupportedVersions
}
