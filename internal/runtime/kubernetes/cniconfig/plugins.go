package cniconfig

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
	"time"

	"ringlet/internal/runtime/kubernetes/nodefs"
)

const pluginTimeout = 5 * time.Second

var (
	// PluginNames lists Ringlet's plugins, which are in the image.
	PluginNames = []string{"ringlet-ipam", "ringlet-veth"}
	// chainedPluginNames are the standard plugins whose ADD needs the result of an earlier one.
	chainedPluginNames = []string{"bandwidth", "firewall", "portmap", "sbr", "tuning", "vrf"}
	// inertPluginNames are the standard plugins whose DEL of an unknown container only parses its configuration.
	inertPluginNames = []string{"bandwidth", "portmap", "tuning"}
	// isolatedPluginNames are the standard plugins that change only the network namespaces of their call.
	isolatedPluginNames = []string{"bandwidth", "sbr", "tuning", "vrf"}
)

// PluginCall is the input that a plugin gets when a pod starts.
type PluginCall struct {
	Executable, CNIVersion string
	// Config is the entry of the network configuration that causes the call.
	Config []byte
	// ChainedCalls are those of the following entries that a dry run can make with this call's result.
	ChainedCalls []PluginCall
	// isDelegated means that another plugin makes the call, instead of the runtime.
	isDelegated bool
}

// ListPluginCalls returns the calls that c causes under runtime: those of PluginNames, and those of other plugins.
func (c Config) ListPluginCalls(runtime string) (ownCalls, otherCalls []PluginCall, _ error) {
	if c.Path == "" {
		return nil, nil, nil
	}
	entries, err := c.splitEntries(runtime)
	if err != nil {
		return nil, nil, fmt.Errorf("cni.config: %w", err)
	}
	// An entry may need what an unknown plugin before it has done.
	isChainKnown := false
	for index, entry := range entries {
		var fields struct {
			Type, CNIVersion string
			IPAM             struct{ Type string }
		}
		if err := json.Unmarshal(entry, &fields); err != nil {
			return nil, nil, fmt.Errorf("cni.config: %w", err)
		}
		if index == 0 && slices.Contains(chainedPluginNames, fields.Type) {
			return nil, nil, fmt.Errorf("cni.config starts with the plugin %q, which creates no interface; "+
				"list ringlet-veth before it, since Helm replaces the default list", fields.Type)
		}
		calls := []PluginCall{{Executable: fields.Type, CNIVersion: fields.CNIVersion, Config: entry}}
		isChainKnown = (index == 0 && fields.Type == "ringlet-veth") || (isChainKnown && slices.Contains(chainedPluginNames, fields.Type))
		if isChainKnown && slices.Contains(isolatedPluginNames, fields.Type) {
			ownCalls[0].ChainedCalls = append(ownCalls[0].ChainedCalls, calls[0])
		}
		if fields.IPAM.Type != "" {
			calls = append(calls, PluginCall{Executable: fields.IPAM.Type, CNIVersion: fields.CNIVersion, Config: entry, isDelegated: true})
		}
		for _, call := range calls {
			if slices.Contains(PluginNames, call.Executable) {
				ownCalls = append(ownCalls, call)
			} else {
				otherCalls = append(otherCalls, call)
			}
		}
	}
	return ownCalls, otherCalls, nil
}

// CheckNodePlugins returns an error if the mount at pluginDirectory lacks a plugin that c needs beside PluginNames,
// or that plugin refuses its cniVersion or its configuration.
func (c Config) CheckNodePlugins(
	ctx context.Context, runtime string, mounts *nodefs.Mounts, pluginDirectory string,
) error {
	_, calls, err := c.ListPluginCalls(runtime)
	directory, runOnNode := mounts.Locate(pluginDirectory)
	for _, call := range calls {
		if err := runOnNode(func() error { return call.checkPlugin(ctx, directory) }); err != nil {
			return err
		}
	}
	return err
}

func (c PluginCall) checkPlugin(ctx context.Context, directory string) error {
	if _, err := exec.LookPath(filepath.Join(directory, c.Executable)); err != nil {
		return fmt.Errorf("cni.config needs the plugin %q in the node's cni.pluginDirectory: %w", c.Executable, err)
	}
	query := func(operation string, config []byte) (supportedVersions []string, errorMessage string) {
		ctx, cancel := context.WithTimeout(ctx, pluginTimeout)
		defer cancel()
		command := c.NewCommand(ctx, directory, operation, config)
		command.WaitDelay = time.Second
		output, _ := command.Output() // A failure is in the output.
		var reply struct {
			SupportedVersions []string
			Msg               string
		}
		_ = json.Unmarshal(output, &reply) // A plugin without a reply passes.
		return reply.SupportedVersions, reply.Msg
	}
	supported, _ := query("VERSION", fmt.Appendf(nil, `{"cniVersion": %q}`, c.CNIVersion))
	if len(supported) > 0 && !slices.Contains(supported, c.CNIVersion) {
		return fmt.Errorf("cni.config calls the node's plugin %q with cniVersion %q, but it supports only %s",
			c.Executable, c.CNIVersion, strings.Join(supported, ", "))
	}
	if !c.isDelegated && slices.Contains(inertPluginNames, c.Executable) {
		if _, message := query("DEL", c.Config); message != "" {
			return fmt.Errorf("the node's plugin %q refuses its entry of cni.config: %s", c.Executable, message)
		}
	}
	return nil
}

// NewCommand returns a call of the plugin in directory, for the container "dry-run".
func (c PluginCall) NewCommand(ctx context.Context, directory, operation string, config []byte) *exec.Cmd {
	command := exec.CommandContext(ctx, filepath.Join(directory, c.Executable))
	command.Stdin = bytes.NewReader(config)
	command.Env = append(os.Environ(),
		"CNI_COMMAND="+operation, "CNI_CONTAINERID=dry-run", "CNI_IFNAME=eth0", "CNI_PATH="+directory)
	return command
}
