package kubernetes

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// pluginCall is the input that a container runtime gives to one of pluginNames.
type pluginCall struct {
	executable string
	config     []byte
}

// nodePlugin is another plugin than pluginNames, and the cniVersion with which it is called.
type nodePlugin struct {
	executable, cniVersion string
	// config is nil unless the runtime itself calls the plugin.
	config []byte
}

const latestCNIVersion = "1.1.0"

// chainedPluginNames are the standard plugins whose ADD needs the result of an earlier one.
var chainedPluginNames = []string{"bandwidth", "firewall", "portmap", "sbr", "tuning", "vrf"}

// classifyRuntime reports whether runtime is containerd, and whether it is known to have latestCNIVersion.
func classifyRuntime(runtime string) (isContainerd, hasLatestCNI bool) {
	version, isContainerd := strings.CutPrefix(runtime, "containerd://")
	return isContainerd, isContainerd && !strings.HasPrefix(strings.TrimPrefix(version, "v"), "1.")
}

// isOutdatedCRIO reports whether runtime is a release of CRI-O that is older than latestCNIVersion.
func isOutdatedCRIO(runtime string) bool {
	var minorVersion int
	_, err := fmt.Sscanf(runtime, "cri-o://1.%d", &minorVersion)
	return err == nil && minorVersion < 30
}

// readInstalledCNIVersion returns "" if the node lacks a valid network configuration.
func (o *options) readInstalledCNIVersion() string {
	var installed struct{ CNIVersion string }
	if contents, err := os.ReadFile(o.networkConfigFile); err != nil || json.Unmarshal(contents, &installed) != nil {
		return ""
	}
	return installed.CNIVersion
}

// negotiateCNIVersion returns the network configuration, with the cniVersion that runtime selects from its cniVersions.
func (o *options) negotiateCNIVersion(runtime string) string {
	var fields map[string]any
	if _, hasLatestCNI := classifyRuntime(runtime); !hasLatestCNI || filepath.Ext(o.networkConfigFile) != ".conflist" || json.Unmarshal([]byte(o.networkConfig), &fields) != nil {
		return o.networkConfig
	}
	offered, _ := fields["cniVersions"].([]any)
	for _, element := range offered {
		selected, _ := fields["cniVersion"].(string)
		if version, _ := element.(string); version > selected && version <= latestCNIVersion {
			fields["cniVersion"] = version
		}
	}
	encoded, _ := json.Marshal(fields) // Decoded JSON always encodes.
	return string(encoded)
}

// checkRuntimeSupport returns an error if runtime, which is NAME://VERSION, cannot use the
// network configuration. The dry run cannot tell, because it calls the plugins itself.
func (o *options) checkRuntimeSupport(runtime string) error {
	if o.networkConfigFile == "" {
		return nil
	}
	var fields struct{ CNIVersion string }
	if err := json.Unmarshal([]byte(o.networkConfig), &fields); err != nil {
		return fmt.Errorf("cni.config: %w", err)
	}
	isContainerd, hasLatestCNI := classifyRuntime(runtime)
	switch {
	case !slices.Contains([]string{".conflist", ".conf", ".json"}, filepath.Ext(o.networkConfigFile)):
		return fmt.Errorf("cni.configFile %q must end with .conflist, .conf or .json", filepath.Base(o.networkConfigFile))
	// A result before 0.3.0 names no interface.
	case isContainerd && slices.Contains([]string{"", "0.1.0", "0.2.0"}, fields.CNIVersion),
		isContainerd && !hasLatestCNI && fields.CNIVersion == latestCNIVersion,
		// A vendor may have added the version, so a node that has it already keeps it.
		isOutdatedCRIO(runtime) && fields.CNIVersion == latestCNIVersion && o.readInstalledCNIVersion() != latestCNIVersion:
		return fmt.Errorf("the runtime %s cannot use the cniVersion %q of cni.config; set 1.0.0", runtime, fields.CNIVersion)
	}
	return nil
}

// listPluginCalls returns the calls of Ringlet's plugins that the network configuration
// causes, and the other plugins that it needs.
func (o *options) listPluginCalls() (calls []pluginCall, nodePlugins []nodePlugin, _ error) {
	if o.networkConfigFile == "" {
		return nil, nil, nil
	}
	entries, err := splitNetworkConfig([]byte(o.networkConfig), filepath.Ext(o.networkConfigFile) == ".conflist")
	if err != nil {
		return nil, nil, fmt.Errorf("cni.config: %w", err)
	}
	for index, entry := range entries {
		var fields struct {
			Type, CNIVersion string
			IPAM             struct{ Type string }
			Capabilities     map[string]bool
		}
		if err := json.Unmarshal(entry, &fields); err != nil {
			return nil, nil, fmt.Errorf("cni.config: %w", err)
		}
		if index == 0 && slices.Contains(chainedPluginNames, fields.Type) {
			return nil, nil, fmt.Errorf("cni.config starts with the plugin %q, which creates no interface; list ringlet-veth before it, since Helm replaces the default list", fields.Type)
		}
		plugins := []nodePlugin{{fields.Type, fields.CNIVersion, entry}}
		if fields.IPAM.Type != "" {
			plugins = append(plugins, nodePlugin{fields.IPAM.Type, fields.CNIVersion, nil})
		}
		if fields.Type == "ringlet-veth" && fields.Capabilities["portMappings"] {
			// ringlet-veth never calls portmap with a later version.
			plugins = append(plugins, nodePlugin{"portmap", min(fields.CNIVersion, "1.0.0"), nil})
		}
		for _, plugin := range plugins {
			if executable := plugin.executable; slices.Contains(pluginNames, executable) {
				calls = append(calls, pluginCall{executable, entry})
			} else {
				nodePlugins = append(nodePlugins, plugin)
			}
		}
	}
	return calls, nodePlugins, nil
}

// splitNetworkConfig returns the configuration of each plugin, as a container runtime derives it.
func splitNetworkConfig(config []byte, isList bool) (entries [][]byte, _ error) {
	if !isList {
		return [][]byte{config}, nil
	}
	var list struct {
		CNIVersion, Name string
		Plugins          []map[string]any
		// A runtime may refuse the whole file if one of these has another type.
		CNIVersions                                     []string
		DisableCheck, DisableGC, LoadOnlyInlinedPlugins bool
	}
	if err := json.Unmarshal(config, &list); err != nil {
		return nil, err
	}
	if len(list.Plugins) == 0 || slices.ContainsFunc(list.Plugins, func(plugin map[string]any) bool { return plugin == nil }) {
		return nil, errors.New(`"plugins" must list one or more objects`)
	}
	for _, plugin := range list.Plugins {
		plugin["cniVersion"], plugin["name"] = list.CNIVersion, list.Name
		entry, _ := json.Marshal(plugin) // Decoded JSON always encodes.
		entries = append(entries, entry)
	}
	return entries, nil
}
