package cniconfig

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"ringlet/internal/runtime/kubernetes/nodefs"
)

// Result has the fields of a file in cni.ResultDirectory that the agent reads.
type Result struct {
	ContainerID, IfName string
	Config              []byte
	CNIArgs             [][2]string
}

// GetArgument returns a value of CNI_ARGS, or "".
func (r Result) GetArgument(name string) string {
	if index := slices.IndexFunc(r.CNIArgs, func(pair [2]string) bool { return pair[0] == name }); index >= 0 {
		return r.CNIArgs[index][1]
	}
	return ""
}

// ForeignSandbox is that of a pod which the runtime has attached through another allocator's network configuration.
type ForeignSandbox struct {
	ID, PodName string
	StartTime   time.Time
}

// ListForeignSandboxes omits a pod that a meta-plugin has attached, since that may have selected the network.
func ListForeignSandboxes(resultDirectory string) []ForeignSandbox {
	entries, _ := os.ReadDir(resultDirectory) // It exists after the first attachment.
	foreignByID, isIntendedByID := map[string]ForeignSandbox{}, map[string]bool{}
	for _, entry := range entries {
		result := nodefs.LoadJSON[Result](filepath.Join(resultDirectory, entry.Name()))
		info, err := entry.Info()
		switch {
		case ringletPattern.Match(result.Config) || metaPluginPattern.Match(result.Config):
			isIntendedByID[result.ContainerID] = true
		case err == nil && result.IfName == "eth0" && result.GetArgument("K8S_POD_UID") != "":
			name := result.GetArgument("K8S_POD_NAMESPACE") + "/" + result.GetArgument("K8S_POD_NAME")
			foreignByID[result.ContainerID] = ForeignSandbox{result.ContainerID, name, info.ModTime()}
		}
	}
	maps.DeleteFunc(foreignByID, func(id string, _ ForeignSandbox) bool { return isIntendedByID[id] })
	return slices.SortedFunc(maps.Values(foreignByID), func(left, right ForeignSandbox) int { return cmp.Compare(left.ID, right.ID) })
}
