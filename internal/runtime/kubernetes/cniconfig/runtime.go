package cniconfig

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// In this file, runtime is a Node's containerRuntimeVersion, which is NAME://VERSION.

const latestCNIVersion, fallbackCNIVersion = "1.1.0", "1.0.0"

// classifyRuntime reports whether runtime is containerd, and whether it is known to have latestCNIVersion.
func classifyRuntime(runtime string) (isContainerd, hasLatestCNI bool) {
	version, isContainerd := strings.CutPrefix(runtime, "containerd://")
	return isContainerd, isContainerd && !strings.HasPrefix(strings.TrimPrefix(version, "v"), "1.")
}

// formatFile returns what the node's file contains. It offers latestCNIVersion only through cniVersions, since a
// runtime that lacks the former ignores the latter. No interface of a runtime tells which versions it has.
func (c Config) formatFile() string {
	var fields map[string]json.RawMessage
	var versions struct {
		CNIVersion  string
		CNIVersions []string
	}
	err := errors.Join(json.Unmarshal([]byte(c.Contents), &fields), json.Unmarshal([]byte(c.Contents), &versions))
	if err != nil || versions.CNIVersion != latestCNIVersion || filepath.Ext(c.Path) != ".conflist" {
		return c.Contents
	}
	// Strings and decoded JSON always encode.
	fields["cniVersion"], _ = json.Marshal(fallbackCNIVersion)
	fields["cniVersions"], _ = json.Marshal(append(versions.CNIVersions, latestCNIVersion))
	contents, _ := json.Marshal(fields)
	return string(contents)
}

// CheckRuntimeSupport returns an error if runtime cannot use c. A dry run cannot tell, because it calls the plugins.
func (c Config) CheckRuntimeSupport(runtime string) error {
	if c.Path == "" {
		return nil
	}
	var fields struct{ CNIVersion string }
	if err := json.Unmarshal([]byte(c.Contents), &fields); err != nil {
		return fmt.Errorf("cni.config: %w", err)
	}
	isContainerd, hasLatestCNI := classifyRuntime(runtime)
	isLatest := fields.CNIVersion == latestCNIVersion
	switch {
	case !hasConfigExtension(c.Path):
		return fmt.Errorf("cni.configFile %q must end with .conflist, .conf or .json", filepath.Base(c.Path))
	// A result before 0.3.0 names no interface.
	case isContainerd && slices.Contains([]string{"", "0.1.0", "0.2.0"}, fields.CNIVersion),
		isLatest && isContainerd && !hasLatestCNI:
		return fmt.Errorf("the runtime %s cannot use the cniVersion %q of cni.config; set 1.0.0",
			runtime, fields.CNIVersion)
	// Only a list can offer several versions.
	case isLatest && !isContainerd && runtime != "" && filepath.Ext(c.Path) != ".conflist":
		return fmt.Errorf("the runtime %s may lack the cniVersion %q of cni.config; set 1.0.0, or use a list of plugins "+
			"in a cni.configFile that ends with .conflist", runtime, fields.CNIVersion)
	}
	return nil
}

// splitEntries returns the configuration of each plugin, as runtime derives it.
func (c Config) splitEntries(runtime string) (entries [][]byte, _ error) {
	if filepath.Ext(c.Path) != ".conflist" {
		return [][]byte{[]byte(c.Contents)}, nil
	}
	var list struct {
		CNIVersion, Name string
		CNIVersions      []string
		Plugins          []map[string]any
		// A runtime may refuse the whole file if one of these has another type.
		DisableCheck, DisableGC, LoadOnlyInlinedPlugins bool
	}
	if err := json.Unmarshal([]byte(c.Contents), &list); err != nil {
		return nil, err
	}
	_, hasLatestCNI := classifyRuntime(runtime)
	for _, version := range list.CNIVersions {
		if hasLatestCNI && version > list.CNIVersion && version <= latestCNIVersion {
			list.CNIVersion = version
		}
	}
	isNull := func(plugin map[string]any) bool { return plugin == nil }
	if len(list.Plugins) == 0 || slices.ContainsFunc(list.Plugins, isNull) {
		return nil, errors.New(`"plugins" must list one or more objects`)
	}
	for _, plugin := range list.Plugins {
		plugin["cniVersion"], plugin["name"] = list.CNIVersion, list.Name
		entry, _ := json.Marshal(plugin) // Decoded JSON always encodes.
		entries = append(entries, entry)
	}
	return entries, nil
}
